#pragma once

#include <algorithm>
#include <string_view>

#include "base/result.h"

namespace cuckoo::platform {

/// toml++ limits the nesting of values but not of dotted keys, and recurses once per part of a key.
/// The number of dots in `text` bounds that depth.
inline Status check_toml_depth(std::string_view text) {
  constexpr ptrdiff_t kMaxDotCount = 4096;
  if (std::ranges::count(text, '.') <= kMaxDotCount) return {};
  return Error{ErrorCode::kInvalidArgument,
               "TOML with over " + std::to_string(kMaxDotCount) +
                   " dots is refused, because its keys could be nested too deeply"};
}

}  // namespace cuckoo::platform
