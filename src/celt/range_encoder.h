#pragma once

#include <boost/endian/conversion.hpp>
#include <span>

#include "celt/range_coding.h"
#include "common/check.h"
#include "common/frame.h"

namespace cuckoo::celt {

/// The size of an encoded frame without its TOC byte.
inline constexpr int kEncodedFrameBytes = kNominalPayloadBytes - 1;

/// The range encoder of RFC 6716, section 5.1, for frames of kEncodedFrameBytes. It sums the
/// increments of the lower bound per byte position and propagates all carries once, at the end.
class RangeEncoder {
 public:
  /// Separate from the encoder so that the compiler can keep the encoder in registers.
  struct Buffer {
    std::array<uint32_t, kEncodedFrameBytes + 9> increments;
    std::array<uint8_t, kEncodedFrameBytes + 9> raw_bytes;
  };

  RangeEncoder() = default;
  /// A copy of an encoder is a checkpoint: writing to it discards what was written after it.
  explicit RangeEncoder(Buffer& buffer) : buffer_(&buffer) {}

  [[nodiscard]] uint32_t get_range() const { return position_.range; }
  [[nodiscard]] const RangePosition& get_position() const { return position_; }
  [[nodiscard]] static int get_total_eighths() { return 64 * kEncodedFrameBytes; }
  [[nodiscard]] int get_used_eighths() const { return position_.get_used_eighths(); }
  [[nodiscard]] int get_remaining_bits() const {
    return 8 * kEncodedFrameBytes - position_.get_used_bits();
  }

  void write_symbol(const SymbolInterval& symbol, const SymbolTotal& total) {
    const uint32_t step = total.divide_range(position_.range);
    const uint32_t remainder = position_.range - step * total.count;
    // The first symbol also gets the remainder of the division.
    const uint32_t extra_width = remainder & -static_cast<uint32_t>(symbol.low == 0);
    increment_ += step * symbol.low + remainder - extra_width;
    position_.range = step * symbol.width + extra_width;
    normalize_range();
  }

  template <size_t kSize>
  void write_symbol(int symbol, const std::array<uint8_t, kSize>& cumulative) {
    const uint32_t low = cumulative[symbol];
    write_symbol({low, cumulative[symbol + 1] - low}, SymbolTotal(cumulative.back()));
  }

  /// Writes a flag that is set with probability 2^-log_probability.
  void write_flag(bool is_set, int log_probability) {
    const uint32_t set_width = position_.range >> log_probability;
    increment_ += is_set ? position_.range - set_width : 0;
    position_.range = is_set ? set_width : position_.range - set_width;
    if (position_.range <= 1U << 23) normalize_range();
  }

  /// Writes the low bit_count bits of `value`. Requires bit_count <= 24.
  void write_raw_bits(uint32_t value, int bit_count) {
    const int pending_count = position_.raw_bits & 7;
    pending_raw_bits_ |= (value & ((1U << bit_count) - 1)) << pending_count;
    boost::endian::store_little_u32(&buffer_->raw_bytes[position_.raw_bits >> 3],
                                    pending_raw_bits_);
    pending_raw_bits_ >>= (pending_count + bit_count) & ~7;
    position_.raw_bits += bit_count;
  }

  void finish_frame(std::span<uint8_t, kEncodedFrameBytes> output) {
    CUCKOO_CHECK(get_remaining_bits() >= 0);
    // Round the lower bound up, so that it stays in the range whatever bits follow it.
    const uint32_t free_bits_mask = 0x3FFFFFFFU >> __builtin_clz(position_.range);
    const int last = position_.shifted_bits >> 3;
    buffer_->increments[last] = increment_ + free_bits_mask;

    // Twice the increment at byte i is a big-endian number in bytes i to i + 3.
    std::array<uint8_t, kEncodedFrameBytes + 4> bytes{};
    uint64_t sum = 0;
    for (int i = last + 3; i >= 0; --i) {
      if (i >= 3) sum += uint64_t{buffer_->increments[i - 3]} * 2;
      bytes[i] = i <= last + 1 ? static_cast<uint8_t>(sum) : 0;
      sum >>= 8;
    }
    bytes[last] &= ~(free_bits_mask >> 23);
    bytes[last + 1] &= ~(free_bits_mask >> 15);
    const int raw_byte_count = (position_.raw_bits + 7) >> 3;
    for (int i = 0; i < raw_byte_count; ++i) {
      bytes[kEncodedFrameBytes - 1 - i] |= buffer_->raw_bytes[i];
    }
    std::copy_n(bytes.begin(), output.size(), output.begin());
  }

 private:
  void normalize_range() {
    const int shift = get_normalization_shift(position_.range);
    // A shift passes at most two bytes, since no symbol is less likely than 2^-15.
    buffer_->increments[position_.shifted_bits >> 3] = increment_;
    buffer_->increments[(position_.shifted_bits >> 3) + 1] = 0;
    increment_ &= -static_cast<uint32_t>(shift == 0);
    position_.range <<= shift;
    position_.shifted_bits += shift;
  }

  Buffer* buffer_ = nullptr;
  RangePosition position_;
  /// The increment at the current byte position.
  uint32_t increment_ = 0;
  /// The raw bits of the last, incomplete byte.
  uint32_t pending_raw_bits_ = 0;
};

}  // namespace cuckoo::celt
