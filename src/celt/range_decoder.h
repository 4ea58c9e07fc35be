#pragma once

#include <boost/endian/conversion.hpp>
#include <cstring>

#include "celt/range_coding.h"
#include "common/bytes.h"
#include "common/frame.h"

namespace cuckoo::celt {

/// A copy of a frame between zero bytes, so that the decoder can load whole words at both ends.
class PaddedPayload {
 public:
  /// Requires payload.size() <= kMaxPayloadBytes.
  void assign_bytes(ByteSpan payload) {
    size_ = static_cast<int>(payload.size());
    std::memset(bytes_.data(), 0, kPaddingBytes);
    std::memcpy(&bytes_[kPaddingBytes], payload.data(), payload.size());
    std::memset(&bytes_[kPaddingBytes + size_], 0, kPaddingBytes);
  }
  [[nodiscard]] const uint8_t* data() const { return &bytes_[kPaddingBytes]; }
  [[nodiscard]] int size() const { return size_; }

 private:
  static constexpr int kPaddingBytes = 8;
  int size_ = 0;
  std::array<uint8_t, kMaxPayloadBytes + 2 * kPaddingBytes> bytes_;
};

/// The range decoder of RFC 6716, section 4.1.
class RangeDecoder {
 public:
  struct State : RangePosition {
    /// The distance from the coded value to the top of the range, minus one.
    uint32_t value = 0;
  };

  explicit RangeDecoder(const PaddedPayload& payload) : RangeDecoder(payload, {}) {
    state_.value = ~boost::endian::load_big_u32(bytes_) >> 1;
  }
  /// Resumes from the get_state() of an earlier decoder of the same payload.
  RangeDecoder(const PaddedPayload& payload, const State& state)
      : bytes_(payload.data()), size_(payload.size()), state_(state) {}

  [[nodiscard]] const State& get_state() const { return state_; }
  [[nodiscard]] int get_total_eighths() const { return 64 * size_; }
  [[nodiscard]] int get_used_eighths() const { return state_.get_used_eighths(); }
  [[nodiscard]] int get_remaining_bits() const { return 8 * size_ - state_.get_used_bits(); }

  /// Returns a value in the next symbol's interval. consume_symbol must follow.
  uint32_t peek_symbol(const SymbolTotal& total) {
    total_ = total.count;
    step_ = total.divide_range(state_.range);
    return total_ - 1 - std::min(state_.value / step_, total_ - 1);
  }

  void consume_symbol(const SymbolInterval& symbol) {
    const uint32_t above = step_ * (total_ - symbol.low - symbol.width);
    // The first symbol also gets the remainder of the division.
    const uint32_t remainder = state_.range - step_ * total_;
    state_.value -= above;
    state_.range = step_ * symbol.width + (remainder & -static_cast<uint32_t>(symbol.low == 0));
    normalize_range();
  }

  /// Reads a flag that is set with probability 2^-log_probability.
  bool read_flag(int log_probability) {
    const uint32_t set_width = state_.range >> log_probability;
    const bool is_set = state_.value < set_width;
    state_.value -= is_set ? 0 : set_width;
    state_.range = is_set ? set_width : state_.range - set_width;
    if (state_.range <= 1U << 23) normalize_range();
    return is_set;
  }

  template <size_t kSize>
  int read_symbol(const std::array<uint8_t, kSize>& cumulative) {
    const uint32_t value = peek_symbol(SymbolTotal(cumulative.back()));
    int symbol = 0;
    for (size_t i = 1; i + 1 < kSize; ++i) symbol += value >= cumulative[i];
    const uint32_t low = cumulative[symbol];
    consume_symbol({low, cumulative[symbol + 1] - low});
    return symbol;
  }

  /// Requires bit_count <= 24.
  uint32_t read_raw_bits(int bit_count) {
    const int end = std::max(size_ - (state_.raw_bits >> 3), 0);
    const uint32_t word = boost::endian::load_big_u32(bytes_ + end - 4) >> (state_.raw_bits & 7);
    state_.raw_bits += bit_count;
    return word & ((1U << bit_count) - 1);
  }

  /// A value that is out of range saturates, as in libopus.
  uint32_t read_uniform(const UniformCode& code) {
    const uint32_t step = code.total.divide_range(state_.range);
    const uint32_t last_symbol = code.total.count - 1;
    uint32_t symbol = 0;
    // With a predicted branch, the new range does not wait for the division.
    if (state_.value < step * last_symbol) [[likely]] {
      symbol = last_symbol - state_.value / step;
      state_.value %= step;
      state_.range = step;
    } else {
      state_.value -= step * last_symbol;
      state_.range -= step * last_symbol;
    }
    normalize_range();
    return std::min(symbol << code.raw_bit_count | read_raw_bits(code.raw_bit_count),
                    code.max_value);
  }

 private:
  void normalize_range() {
    const int shift = get_normalization_shift(state_.range);
    // The first 31 bits were loaded at the start, so the next bit is the last one of a byte.
    const int offset = std::min(3 + (state_.shifted_bits >> 3), size_);
    const uint32_t next_bits = ~boost::endian::load_big_u32(bytes_ + offset) << 7;
    state_.value = (uint64_t{state_.value} << 32 | next_bits) << shift >> 32;
    state_.range <<= shift;
    state_.shifted_bits += shift;
  }

  const uint8_t* bytes_;
  int size_;
  State state_;
  uint32_t total_ = 0;
  uint32_t step_ = 0;
};

}  // namespace cuckoo::celt
