#pragma once

#include <string_view>

namespace cuckoo::decoder {

/// Returns the first link of a chained Ogg file (RFC 3533, section 4), which is a complete file by
/// itself. Returns all of any other file.
std::string_view get_first_ogg_link(std::string_view bytes);

}  // namespace cuckoo::decoder
