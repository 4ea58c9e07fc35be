#pragma once

#include "protocol/wire.h"

// Like WireWriter and WireReader, but durations, times and lengths are variable-length integers:
// seven bits a byte, lowest first, with the top bit set in all bytes but the last.

namespace cuckoo::protocol {

class CompactWriter : public WireWriter {
 public:
  using WireWriter::WireWriter;

  template <std::unsigned_integral... Values>
  void transfer_varint(Values... values) {
    (append_varint(values), ...);
  }

  /// As a varint of 0, 1, 2, 3, ... for 0, -1, 1, -2, ...
  void transfer_signed(int32_t value) {
    append_varint(static_cast<uint32_t>(value) << 1 ^ static_cast<uint32_t>(value >> 31));
  }
  /// As the signed difference from `base`, modulo 2^32.
  void transfer_offset(uint32_t value, uint32_t base) {
    transfer_signed(static_cast<int32_t>(value - base));
  }
  /// As signed microseconds, saturated.
  void transfer_duration(Duration duration) { transfer_signed(to_wire_microseconds(duration)); }
  /// As microseconds. A negative time becomes 0.
  void transfer_time(RoomTime time) {
    append_varint(std::clamp(time.time_since_epoch(), Duration(), kMaxWireTime) / 1us);
  }

  void transfer_bytes(ByteSpan bytes) {
    append_varint(bytes.size());
    if (!bytes.empty()) append(bytes.data(), bytes.size());
  }

 private:
  void append_varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) transfer(static_cast<uint8_t>(value | 0x80));
    transfer(static_cast<uint8_t>(value));
  }
};

class CompactReader : public WireReader {
 public:
  using WireReader::WireReader;

  template <std::unsigned_integral... Values>
  void transfer_varint(Values&... values) {
    ((values = read_varint<Values>()), ...);
  }

  void transfer_signed(int32_t& value) {
    const auto code = read_varint<uint32_t>();
    value = static_cast<int32_t>(code >> 1 ^ -(code & 1));
  }

  void transfer_offset(uint32_t& value, uint32_t base) {
    int32_t offset = 0;
    transfer_signed(offset);
    value = base + offset;
  }

  void transfer_duration(Duration& duration) {
    int32_t microseconds = 0;
    transfer_signed(microseconds);
    duration = microseconds * 1us;
  }

  void transfer_time(RoomTime& time) {
    const auto microseconds = read_varint<uint64_t>();
    require_that(microseconds <= uint64_t{kMaxWireTime / 1us});
    if (is_valid()) time = RoomTime(static_cast<int64_t>(microseconds) * 1us);
  }

  /// `bytes` points into the input.
  void transfer_bytes(ByteSpan& bytes) { bytes = take_bytes(read_varint<uint16_t>()); }

 private:
  template <typename Value>
  Value read_varint() {
    constexpr size_t kBitCount = std::numeric_limits<Value>::digits;
    const ByteSpan bytes = get_remaining();
    uint64_t value = 0;
    for (size_t index = 0; index * 7 < kBitCount && index < bytes.size(); ++index) {
      const uint8_t byte = bytes[index];
      const size_t shift = index * 7;
      value |= uint64_t{byte & 0x7FU} << shift;
      if (byte >= 0x80) continue;
      take_bytes(index + 1);
      require_that(kBitCount - shift >= 7 || byte >> (kBitCount - shift) == 0);
      return static_cast<Value>(value);
    }
    require_that(false);
    return 0;
  }
};

}  // namespace cuckoo::protocol
