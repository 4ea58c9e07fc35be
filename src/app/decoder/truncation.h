#pragma once

#include <string_view>

#include "base/result.h"

namespace cuckoo::decoder {

/// Fails if the file `bytes` is truncated, or has a broken structure, in a way that libavformat
/// does not report.
Status check_truncation(std::string_view bytes);

}  // namespace cuckoo::decoder
