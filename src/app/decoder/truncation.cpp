#include "app/decoder/truncation.h"

#include <ogg/ogg.h>

#include <algorithm>

#include "app/decoder/input_file.h"
#include "app/decoder/libav.h"

namespace cuckoo::decoder {
namespace {

using std::endian;

constexpr std::string_view kOggTag = "OggS";

Error make_structure_error(size_t offset) {
  return make_file_error(fmt::format("it is corrupt at byte {}", offset));
}

Status check_stated_size(std::string_view bytes, uint64_t stated_size) {
  // Some writers count the header in the size.
  constexpr uint64_t kToleranceBytes = 64;
  if (stated_size >= kMinPlaceholderSize || stated_size <= bytes.size() + kToleranceBytes)
    return {};
  return make_file_error(
      fmt::format("it is truncated: it has {} of {} bytes", bytes.size(), stated_size));
}

/// libavformat silently skips a page with a bad checksum, which shifts the audio after it. Other
/// bytes, such as a tag, may follow only the last page, and only if that ends a stream.
Status check_ogg_pages(std::string_view bytes) {
  constexpr size_t kBlockBytes = 1 << 16;
  ogg_sync_state state{};
  ogg_sync_init(&state);
  size_t offset = 0;
  size_t page_end_offset = 0;
  bool is_end_of_stream = false;
  bool has_page_after_damage = false;
  for (size_t start = 0; start < bytes.size(); start += kBlockBytes) {
    const std::string_view block = bytes.substr(start, kBlockBytes);
    std::ranges::copy(block, ogg_sync_buffer(&state, std::ssize(block)));
    ogg_sync_wrote(&state, std::ssize(block));
    ogg_page page{};
    while (const long length = ogg_sync_pageseek(&state, &page)) {
      has_page_after_damage |= length > 0 && offset != page_end_offset;
      offset += std::abs(length);
      if (length < 0 || has_page_after_damage) continue;
      page_end_offset = offset;
      is_end_of_stream = ogg_page_eos(&page) != 0;
    }
  }
  ogg_sync_clear(&state);
  if (has_page_after_damage) return make_structure_error(page_end_offset);
  if (bytes.substr(offset).starts_with(kOggTag))
    return make_file_error("it is truncated within its last page");
  return is_end_of_stream || page_end_offset == bytes.size()
             ? Status()
             : make_structure_error(page_end_offset);
}

Status check_caf_chunks(std::string_view bytes) {
  constexpr size_t kChunkHeaderBytes = 12;
  for (size_t offset = 8; offset + kChunkHeaderBytes <= bytes.size();) {
    const bool is_data = bytes.substr(offset, 4) == "data";
    offset += kChunkHeaderBytes +
              std::min<uint64_t>(read_integer(bytes, offset + 4, 8, endian::big), UINT32_MAX);
    if (is_data) return check_stated_size(bytes, offset);
  }
  return {};
}

/// libavformat takes an invalid box for the end of the file, even if fragments follow it.
Status check_mp4_fragments(std::string_view bytes) {
  constexpr std::string_view kFragmentStart("moof\0\0\0\x10mfhd", 12);
  for (size_t offset = 0; offset + 8 <= bytes.size();) {
    uint64_t size = read_integer(bytes, offset, 4, endian::big);
    if (size == 1) size = read_integer(bytes, offset + 8, 8, endian::big);
    if (size < 8 || size > bytes.size() - offset) {
      const size_t search_offset = size < 8 ? offset : offset + 8;
      return bytes.find(kFragmentStart, search_offset) == std::string_view::npos
                 ? Status()
                 : make_structure_error(offset);
    }
    offset += size;
  }
  return {};
}

/// ASF packets have one size. libavformat silently skips those that lack their first marker.
Status check_asf_packets(std::string_view bytes) {
  constexpr size_t kDataHeaderBytes = 50;
  constexpr std::string_view kPacketMarker("\x82\0\0", 3);
  const std::string_view header = bytes.substr(0, read_integer(bytes, 16, 8, endian::little));
  const size_t properties_offset = header.find("\xA1\xDC\xAB\x8C\x47\xA9\xCF\x11");
  if (properties_offset == std::string_view::npos) return {};
  const std::string_view properties = header.substr(properties_offset);
  const uint64_t packet_size = read_integer(properties, 96, 4, endian::little);
  std::optional<size_t> invalid_offset;
  for (size_t offset = header.size() + kDataHeaderBytes; packet_size != 0 && offset < bytes.size();
       offset += packet_size) {
    if (!bytes.substr(offset).starts_with(kPacketMarker)) {
      invalid_offset = invalid_offset.value_or(offset);
    } else if (invalid_offset) {
      return make_structure_error(*invalid_offset);
    }
  }
  const bool is_streamed = (read_integer(properties, 88, 4, endian::little) & 1) != 0;
  return is_streamed ? Status()
                     : check_stated_size(bytes, read_integer(properties, 40, 8, endian::little));
}

}  // namespace

Status check_truncation(std::string_view bytes) {
  if (bytes.starts_with("RIFF"))
    return check_stated_size(bytes, 8 + read_integer(bytes, 4, 4, endian::little));
  if (bytes.starts_with("RIFX"))
    return check_stated_size(bytes, 8 + read_integer(bytes, 4, 4, endian::big));
  if (bytes.starts_with("riff"))
    return check_stated_size(bytes, read_integer(bytes, 16, 8, endian::little));
  if (bytes.starts_with("caff")) return check_caf_chunks(bytes);
  if (bytes.starts_with("\x30\x26\xB2\x75\x8E\x66\xCF\x11")) return check_asf_packets(bytes);
  if (bytes.substr(0, 8).ends_with("ftyp")) return check_mp4_fragments(bytes);
  return bytes.starts_with(kOggTag) ? check_ogg_pages(bytes) : Status();
}

}  // namespace cuckoo::decoder
