#pragma once

#include <endian.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/bytes.h"

namespace cuckoo::celt {

/// The range decoder of RFC 6716, section 4.1, for the start of one frame. RangeDecoders continues
/// from its state, in vectors.
class RangeDecoder {
 public:
  struct State {
    uint32_t range;
    /// The distance from the coded value to the top of the range, minus one.
    uint32_t value;
    /// The sum of all normalization shifts after the first 31 bits.
    int shifted_bits;
    /// Bits read verbatim, backward from the end of the frame.
    int raw_bits;
  };

  explicit RangeDecoder(ByteSpan payload)
      : payload_(payload), state_{128, 127 - get_byte(0) / 2, -24, 0} {
    normalize_range();
  }

  [[nodiscard]] const State& get_state() const { return state_; }
  [[nodiscard]] int get_remaining_bits() const {
    return 8 * static_cast<int>(payload_.size()) - state_.shifted_bits - state_.raw_bits - 1 -
           std::countl_zero(state_.range);
  }

  /// Sets the number of equally likely values of the next symbol, and returns the range of one.
  uint32_t divide_range(uint32_t total) {
    total_ = total;
    return step_ = state_.range / total;
  }

  /// Requires divide_range().
  void consume_symbol(uint32_t low, uint32_t high) {
    const uint32_t above = step_ * (total_ - high);
    state_.value -= above;
    // The first symbol also gets the remainder of the division.
    const uint32_t remainder = state_.range - step_ * total_;
    state_.range = step_ * (high - low) + (remainder & -static_cast<uint32_t>(low == 0));
    normalize_range();
  }

  /// Reads a flag that is set with probability 2^-log_probability.
  bool read_flag(int log_probability) {
    const uint32_t set_width = state_.range >> log_probability;
    const bool is_set = state_.value < set_width;
    state_.value -= is_set ? 0 : set_width;
    state_.range = is_set ? set_width : state_.range - set_width;
    normalize_range();
    return is_set;
  }

  /// Continues the search for the next symbol after `symbol`. Requires divide_range().
  template <typename Frequency, size_t kSize>
  int finish_symbol(const std::array<Frequency, kSize>& cumulative, size_t symbol) {
    while (step_ * (total_ - cumulative[symbol + 1]) > state_.value) ++symbol;
    consume_symbol(cumulative[symbol], cumulative[symbol + 1]);
    return static_cast<int>(symbol);
  }

  template <size_t kSize>
  int read_symbol(const std::array<uint8_t, kSize>& cumulative) {
    divide_range(cumulative.back());
    return finish_symbol(cumulative, 0);
  }

  uint32_t read_raw_bits(int bit_count) {
    uint32_t value = 0;
    for (int i = 0; i < bit_count; ++i, ++state_.raw_bits) {
      value |= (get_byte(payload_.size() - 1 - state_.raw_bits / 8) >> state_.raw_bits % 8 & 1)
               << i;
    }
    return value;
  }

 private:
  [[nodiscard]] uint32_t get_byte(size_t index) const {
    return index < payload_.size() ? payload_[index] : 0;
  }

  /// Returns four bytes in big-endian order.
  [[nodiscard]] uint32_t get_word(size_t index) const {
    uint32_t word = 0;
    if (index + sizeof word <= payload_.size()) [[likely]] {
      std::memcpy(&word, &payload_[index], sizeof word);
      return be32toh(word);
    }
    for (size_t i = 0; i < sizeof word; ++i) word = word << 8 | get_byte(index + i);
    return word;
  }

  /// Shifts the range by whole bytes until it exceeds 2^23.
  void normalize_range() {
    // The value has 31 bits, so its next byte starts at the last bit of a payload byte.
    const uint32_t next_bits = ~get_word((state_.shifted_bits + 24) >> 3) << 7;
    const int shift = (std::countl_zero(state_.range - 1) - 1) & 24;
    state_.value = (uint64_t{state_.value} << 32 | next_bits) << shift >> 32;
    state_.range <<= shift;
    state_.shifted_bits += shift;
  }

  ByteSpan payload_;
  State state_;
  uint32_t total_ = 0;
  uint32_t step_ = 0;
};

}  // namespace cuckoo::celt
