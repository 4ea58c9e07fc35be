#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

/// Arithmetic that the range decoder and encoder share (RFC 6716, sections 4.1 and 5.1).
namespace cuckoo::celt {

/// The multiple of 8 by which `range` must be shifted left to exceed 2^23. Requires range > 1.
inline int get_normalization_shift(uint32_t range) { return (__builtin_clz(range - 1) - 1) & ~7; }

/// The three leading fractional bits of log2 of a 16-bit mantissa, as section 4.1.6.2 rounds them.
constexpr int compute_log_fraction(uint32_t mantissa) {
  int fraction = 0;
  for (int bit = 0; bit < 3; ++bit) {
    mantissa = mantissa * mantissa >> 15;
    fraction = 2 * fraction + static_cast<int>(mantissa >> 16);
    mantissa >>= mantissa >> 16;
  }
  return fraction;
}

/// Entry i is the largest mantissa for which compute_log_fraction returns at most i.
inline constexpr std::array<uint32_t, 8> kLogFractionLimits = [] {
  std::array<uint32_t, 8> limits{};
  for (int i = 0; i < 8; ++i) {
    limits[i] = 1U << 15;
    for (uint32_t step = 1U << 14; step > 0; step /= 2) {
      if (compute_log_fraction(limits[i] + step) <= i) limits[i] += step;
    }
  }
  return limits;
}();

/// The part of a range coder's state that is equal in the encoder and the decoder.
struct RangePosition {
  uint32_t range = 1U << 31;
  /// The sum of all normalization shifts.
  int shifted_bits = 0;
  /// Bits stored verbatim, backward from the end of the frame.
  int raw_bits = 0;

  [[nodiscard]] int get_used_bits() const {
    return shifted_bits + raw_bits + 1 + __builtin_clz(range);
  }

  [[nodiscard]] int get_used_eighths() const {
    const uint32_t mantissa = range << __builtin_clz(range) >> 16;
    // The linear approximation of the logarithm is exact or one too low.
    const int estimate = static_cast<int>(mantissa >> 12) - 8;
    return 8 * get_used_bits() - estimate - (mantissa > kLogFractionLimits[estimate]);
  }
};

/// A symbol's interval [low, low + width) among a number of equally likely values.
struct SymbolInterval {
  uint32_t low;
  uint32_t width;
};

/// A number of equally likely values, at least 2, with the reciprocal that replaces dividing by it.
struct SymbolTotal {
  uint64_t reciprocal = 0;
  uint32_t count = 0;

  SymbolTotal() = default;
  explicit constexpr SymbolTotal(uint32_t value_count)
      : reciprocal(~uint64_t{0} / value_count + 1), count(value_count) {}

  [[nodiscard]] uint32_t divide_range(uint32_t range) const {
    return __uint128_t{reciprocal} * range >> 64;
  }
};

/// How an integer in [0, value_count) is coded: a uniform symbol, then its low bits verbatim.
struct UniformCode {
  uint32_t max_value = 0;
  int raw_bit_count = 0;
  SymbolTotal total;

  UniformCode() = default;
  explicit constexpr UniformCode(uint32_t value_count)
      : max_value(value_count - 1),
        raw_bit_count(static_cast<int>(std::bit_width(max_value >> 8))),
        total((max_value >> raw_bit_count) + 1) {}
};

}  // namespace cuckoo::celt
