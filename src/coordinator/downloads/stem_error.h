#pragma once

#include "base/result.h"

namespace cuckoo::coordinator {

/// For a failed read of a stem that the request has seen in its take. If a removal has come
/// between, the take may still exist, and only a repeated request can tell.
inline Error convert_stem_error(Error error) {
  if (error.code != ErrorCode::kNotFound) return error;
  return {ErrorCode::kUnavailable, "the take has changed during the request: " + error.message};
}

}  // namespace cuckoo::coordinator
