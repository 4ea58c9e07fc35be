#pragma once

#include <string>
#include <string_view>

namespace cuckoo {

bool is_valid_utf8(std::string_view text);

/// Returns `text` without a leading UTF-8 byte order mark.
std::string_view remove_byte_order_mark(std::string_view text);

/// Returns the first 256 bytes of `text` as a JSON string, for logs and error messages. Invalid
/// UTF-8 is replaced. (The debug format of fmt 9.1 aborts on it.)
std::string quote_text(std::string_view text);

}  // namespace cuckoo
