#include "platform/browser/quic_frames.h"

#include <algorithm>
#include <array>

namespace cuckoo::platform {
namespace {

constexpr uint8_t kPingFrameType = 0x01;
constexpr uint8_t kNewConnectionIdFrameType = 0x18;
constexpr uint8_t kDatagramFrameType = 0x30;

/// By frame type, the fields after it (RFC 9000, section 19). i: an integer. b: an integer length
/// and that many bytes. r: the rest of the packet. a: ACK's range count and ranges. c: a connection
/// id with its length. 8: eight bytes.
constexpr std::array<std::string_view, 0x1F> kFrameLayouts{
    "",      "",   "iia", "iiaiii", "iii", "ii",  "ib",  "b",    // PADDING to NEW_TOKEN.
    "ir",    "ir", "ib",  "ib",     "iir", "iir", "iib", "iib",  // STREAM.
    "i",     "ii", "i",   "i",      "i",   "ii",  "i",   "i",    // Flow control.
    "iic88", "i",  "8",   "8",      "iib", "ib",  ""};

bool skip_bytes(ByteSpan& bytes, std::optional<uint64_t> count) {
  if (!count || *count > bytes.size()) return false;
  bytes = bytes.subspan(*count);
  return true;
}

bool skip_field(ByteSpan& bytes, char field) {
  if (field == 'r') return skip_bytes(bytes, bytes.size());
  if (field == '8') return skip_bytes(bytes, 8);
  if (field == 'c') return !bytes.empty() && skip_bytes(bytes, 1 + bytes[0]);
  const std::optional<uint64_t> value = consume_quic_integer(bytes);
  if (field == 'b') return skip_bytes(bytes, value);
  if (field == 'i' || !value) return value.has_value();
  for (uint64_t index = 0; index < 1 + 2 * *value; ++index) {
    if (!consume_quic_integer(bytes)) return false;
  }
  return true;
}

std::optional<std::string_view> find_frame_layout(uint8_t type) {
  if (type < kFrameLayouts.size()) return kFrameLayouts[type];
  if (type == kDatagramFrameType) return "r";
  if (type == kDatagramFrameType + 1) return "b";
  return std::nullopt;
}

}  // namespace

std::optional<uint64_t> consume_quic_integer(ByteSpan& bytes) {
  if (bytes.empty()) return std::nullopt;
  const size_t size = size_t{1} << (bytes[0] >> 6);
  if (bytes.size() < size) return std::nullopt;
  uint64_t value = bytes[0] & 0x3F;
  for (const uint8_t byte : bytes.subspan(1, size - 1)) value = value << 8 | byte;
  bytes = bytes.subspan(size);
  return value;
}

bool remove_connection_id_frames(MutableByteSpan frames) {
  while (!frames.empty()) {
    const std::optional<std::string_view> layout = find_frame_layout(frames[0]);
    ByteSpan remaining = frames.subspan(1);
    if (!layout ||
        !std::ranges::all_of(*layout, [&](char field) { return skip_field(remaining, field); }))
      return false;
    if (frames[0] == kNewConnectionIdFrameType) {
      std::ranges::fill(frames.first(frames.size() - remaining.size()), 0);
      frames[0] = kPingFrameType;
    }
    frames = frames.last(remaining.size());
  }
  return true;
}

}  // namespace cuckoo::platform
