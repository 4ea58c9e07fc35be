#pragma once

#include <string>

#include "base/result.h"

namespace cuckoo::cli {

/// Returns lines of block characters, two modules to a character. Without `uses_color` it suits a
/// dark background.
Result<std::string> format_qr_code(const std::string& text, bool uses_color);

}  // namespace cuckoo::cli
