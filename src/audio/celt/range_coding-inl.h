#if defined(CUCKOO_CELT_RANGE_CODING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_RANGE_CODING_INL_H
#undef CUCKOO_CELT_RANGE_CODING_INL_H
#else
#define CUCKOO_CELT_RANGE_CODING_INL_H
#endif

#include "audio/celt/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

/// Entry i is the largest 16-bit mantissa whose logarithm is rounded to i / 8 (RFC 6716, section
/// 4.1.6.2).
alignas(64) inline constexpr std::array<uint32_t, kMaxLanes> kLogFractionLimits = {
    35733, 38967, 42495, 46340, 50535, 55109, 60097, 65535};

/// The fine energies of this many bands fit in one access of 24 raw bits.
inline constexpr int kBandsPerRawWord = 24 / kMaxFineBits;

/// The coders' buffers suffice for symbols that narrow the range by less than this in total.
inline constexpr int kMaxBufferedBits = 24;
/// One split angle and one codeword narrow the range by less than these.
inline constexpr int kMaxAngleBits = 15;
inline constexpr int kMaxCodewordBits = 9;

/// A symbol's interval [low, low + width) among a number of equally likely values.
struct SymbolInterval {
  IntLanes low;
  IntLanes width;
};

template <size_t kSize>
HWY_INLINE SymbolInterval get_symbol_interval(IntLanes symbol,
                                              const std::array<uint8_t, kSize>& cumulative) {
  alignas(64) std::array<uint32_t, kMaxLanes> table{};
  for (size_t i = 0; i < kSize; ++i) table[i] = cumulative[i];
  const IntLanes low = look_up_entries<kMaxLanes>(table.data(), symbol);
  return {low, look_up_entries<kMaxLanes>(table.data(), symbol + 1) - low};
}

/// A range that is divided among `total` equally likely values.
struct DividedRange {
  IntLanes total;
  /// The range of one value, rounded down.
  UintLanes step;
};

/// The part of the range coders' state that is equal in the encoder and the decoder (RFC 6716,
/// sections 4.1 and 5.1). In all coders, a lane outside the `active` mask does not change.
struct RangePositions {
  UintLanes range = UintLanes{} + (1U << 31);
  /// The sum of all normalization shifts.
  IntLanes shifted_bits{};
  /// Bits stored verbatim, backward from the end of the frame.
  IntLanes raw_bits{};

  [[nodiscard]] HWY_INLINE IntLanes get_used_bits() const {
    return get_biased_bits() - (get_range_float_bits() >> 23);
  }

  [[nodiscard]] HWY_INLINE IntLanes get_used_eighths() const {
    const IntLanes bits = get_range_float_bits();
    // The leading bits of a float are its logarithm in eighths, or one less.
    const IntLanes limit = look_up_entries<8>(kLogFractionLimits.data(), bits >> 20 & 7);
    const IntLanes estimate = 8 * get_biased_bits() - (bits >> 20);
    return estimate + is_negative(limit - ((bits >> 8 & 0x7FFF) | 0x8000));
  }

  /// `total` is 2 to 2^15. The division is a float estimate, then its correction.
  [[nodiscard]] HWY_INLINE DividedRange divide_range(IntLanes total) const {
    const FloatLanes reciprocal = 1 / to_floats(total);
    // The estimate is low on purpose, so that the remainder is positive.
    const UintLanes estimate = as_uints(to_ints(to_floats(as_ints(range - 1024)) * reciprocal));
    const IntLanes remainder = as_ints(range - estimate * as_uints(total));
    // Unlike divide_by_reciprocal, this is one fused operation. It is exact for so small a
    // quotient.
    return {total,
            estimate + as_uints(to_ints(to_floats(remainder) * reciprocal + 0.5F * reciprocal))};
  }
  [[nodiscard]] HWY_INLINE DividedRange divide_range_by_power_of_2(int total) const {
    return {broadcast_int(total), range >> std::countr_zero(static_cast<unsigned>(total))};
  }

  /// The range of `symbol`. The first symbol gets the remainder of the division.
  [[nodiscard]] HWY_INLINE UintLanes get_subrange(const SymbolInterval& symbol,
                                                  const DividedRange& division) const {
    const auto& [total, step] = division;
    return symbol.low == 0 ? range - step * as_uints(total - symbol.width)
                           : step * as_uints(symbol.width);
  }

  [[nodiscard]] HWY_INLINE bool needs_normalization() const {
    return is_any_set(range <= 1U << 23);
  }

  /// Shifts the range by whole bytes until it exceeds 2^23. Returns the shift, which must be at
  /// most kMaxShift.
  template <int kMaxShift = 16>
  HWY_INLINE IntLanes normalize_range() {
    IntLanes shift = is_negative(as_ints(range - ((1U << 23) + 1))) & 8;
    if constexpr (kMaxShift > 8) shift += is_negative(as_ints(range - ((1U << 15) + 1))) & 8;
    range <<= as_uints(shift);
    shifted_bits += shift;
    return shift;
  }

 private:
  /// range / 256 as a float, which holds it exactly. Its exponent field is 150 minus the number of
  /// leading zeros of `range`.
  [[nodiscard]] HWY_INLINE IntLanes get_range_float_bits() const {
    return as_ints(to_floats(as_ints(range >> 8)));
  }
  [[nodiscard]] HWY_INLINE IntLanes get_biased_bits() const {
    return shifted_bits + raw_bits + 1 + 150;
  }
};

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
