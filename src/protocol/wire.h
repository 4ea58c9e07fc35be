#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <concepts>
#include <cstring>
#include <limits>

#include "base/bytes.h"
#include "base/check.h"
#include "base/time.h"

// WireWriter and WireReader have the same members, so one function template describes a format in
// both directions. Integers are little-endian.

namespace cuckoo::protocol {

static_assert(std::endian::native == std::endian::little);

/// Keeps tick arithmetic in 32 bits.
inline constexpr Duration kMaxWireTime{(int64_t{1} << 56) - 1};

inline int32_t to_wire_microseconds(Duration duration) {
  using Limits = std::numeric_limits<int32_t>;
  return static_cast<int32_t>(std::clamp<int64_t>(duration / 1us, Limits::min(), Limits::max()));
}

class WireWriter {
 public:
  /// `buffer` must hold everything that is written.
  explicit WireWriter(MutableByteSpan buffer) : buffer_(buffer) {}

  /// Integers, or arrays of them.
  template <typename... Values>
  void transfer(const Values&... values) {
    (append(&values, sizeof values), ...);
  }

  /// Up to eight flags in one byte, the first in bit 0.
  template <std::same_as<bool>... Flags>
  void transfer_flags(const Flags&... flags) {
    uint8_t byte = 0;
    int bit = 0;
    ((byte |= static_cast<uint8_t>(flags) << bit++), ...);
    transfer(byte);
  }

  /// As int32 microseconds, saturated.
  void transfer_duration(Duration duration) { transfer(to_wire_microseconds(duration)); }
  /// As int64 nanoseconds.
  void transfer_time(RoomTime time) { transfer(time.time_since_epoch().count()); }
  void transfer_count(uint8_t count, size_t /*limit*/) { transfer(count); }

  /// A uint16 length, then the bytes.
  void transfer_bytes(ByteSpan bytes) {
    transfer(static_cast<uint16_t>(bytes.size()));
    if (!bytes.empty()) append(bytes.data(), bytes.size());
  }

  void pad_to(size_t size) {
    while (size_ < size) transfer(uint8_t{0});
  }
  [[nodiscard]] MutableByteSpan get_written() const { return buffer_.first(size_); }

 protected:
  void append(const void* data, size_t size) {
    CUCKOO_CHECK(size <= buffer_.size() - size_);
    std::memcpy(buffer_.data() + size_, data, size);
    size_ += size;
  }

 private:
  MutableByteSpan buffer_;
  size_t size_ = 0;
};

/// Reading past the end leaves the target unchanged and makes is_valid() false.
class WireReader {
 public:
  explicit WireReader(ByteSpan input) : remaining_(input) {}

  template <typename... Values>
  void transfer(Values&... values) {
    (read_value(values), ...);
  }

  template <std::same_as<bool>... Flags>
  void transfer_flags(Flags&... flags) {
    uint8_t byte = 0;
    transfer(byte);
    int bit = 0;
    ((flags = (byte >> bit++ & 1) != 0), ...);
  }

  void transfer_duration(Duration& duration) {
    int32_t microseconds = 0;
    transfer(microseconds);
    duration = microseconds * 1us;
  }

  void transfer_time(RoomTime& time) {
    int64_t nanoseconds = 0;
    transfer(nanoseconds);
    is_valid_ &= nanoseconds >= 0 && nanoseconds <= kMaxWireTime.count();
    time = RoomTime(Duration(nanoseconds));
  }

  void transfer_count(uint8_t& count, size_t limit) {
    transfer(count);
    is_valid_ &= count <= limit;
    if (!is_valid_) count = 0;
  }

  /// `bytes` points into the input.
  void transfer_bytes(ByteSpan& bytes) {
    uint16_t size = 0;
    transfer(size);
    bytes = take_bytes(size);
  }

  [[nodiscard]] bool is_valid() const { return is_valid_; }
  [[nodiscard]] ByteSpan get_remaining() const { return remaining_; }

 protected:
  void require_that(bool condition) { is_valid_ &= condition; }

  ByteSpan take_bytes(size_t size) {
    is_valid_ &= size <= remaining_.size();
    if (!is_valid_) return {};
    const ByteSpan bytes = remaining_.first(size);
    remaining_ = remaining_.subspan(size);
    return bytes;
  }

 private:
  template <typename Value>
  void read_value(Value& value) {
    const ByteSpan bytes = take_bytes(sizeof value);
    if (is_valid_) std::memcpy(&value, bytes.data(), sizeof value);
  }

  ByteSpan remaining_;
  bool is_valid_ = true;
};

}  // namespace cuckoo::protocol
