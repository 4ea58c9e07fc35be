#include "app/decoder/ogg_chain.h"

#include <cstdint>

namespace cuckoo::decoder {

std::string_view get_first_ogg_link(std::string_view bytes) {
  constexpr std::string_view kPageStart("OggS\0", 5);
  constexpr size_t kPageHeaderBytes = 27;
  constexpr uint8_t kFirstPageFlag = 2;
  if (!bytes.starts_with(kPageStart)) return bytes;
  bool has_later_page = false;
  // A tag can lie between two links.
  for (size_t offset = 0; (offset = bytes.find(kPageStart, offset)) != std::string_view::npos &&
                          offset + kPageHeaderBytes <= bytes.size();) {
    const bool is_first_page = (bytes[offset + kPageStart.size()] & kFirstPageFlag) != 0;
    if (is_first_page && has_later_page) return bytes.substr(0, offset);
    has_later_page |= !is_first_page;
    offset += kPageHeaderBytes;
    for (const char size : bytes.substr(offset, static_cast<uint8_t>(bytes[offset - 1])))
      offset += 1 + static_cast<uint8_t>(size);
  }
  return bytes;
}

}  // namespace cuckoo::decoder
