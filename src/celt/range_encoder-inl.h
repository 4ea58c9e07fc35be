#if defined(CUCKOO_CELT_RANGE_ENCODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_RANGE_ENCODER_INL_H
#undef CUCKOO_CELT_RANGE_ENCODER_INL_H
#else
#define CUCKOO_CELT_RANGE_ENCODER_INL_H
#endif

#include "celt/range_coding-inl.h"
#include "common/check.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

/// The size of an encoded frame without its TOC byte.
inline constexpr int kEncodedFrameBytes = kNominalPayloadBytes - 1;
inline constexpr int kEncodedFrameEighths = 64 * kEncodedFrameBytes;

/// The range encoders of kLanes frames (RFC 6716, section 5.1). They sum the increments of the
/// lower bound per byte position, and propagate all carries once, at the end.
class RangeEncoders {
 public:
  using Bytes = std::array<IntLanes, kEncodedFrameBytes + 1>;

  [[nodiscard]] const RangePositions& get_positions() const { return positions_; }
  [[nodiscard]] HWY_INLINE IntLanes get_remaining_bits() const {
    return 8 * kEncodedFrameBytes - positions_.get_used_bits();
  }

  HWY_INLINE void write_symbol(const SymbolInterval& symbol, IntLanes total, LaneMask active) {
    const UintLanes step = positions_.divide_range(total);
    increment_ += as_ints(positions_.range - step * as_uints(total - symbol.low)) & active &
                  (symbol.low != 0);
    positions_.range = active ? positions_.get_subrange(symbol, total, step) : positions_.range;
    normalize_range();
  }

  template <size_t kSize>
  HWY_INLINE void write_symbol(IntLanes symbol, const std::array<uint8_t, kSize>& cumulative) {
    write_symbol(get_symbol_interval(symbol, cumulative), broadcast_int(cumulative.back()),
                 kAllLanes);
  }

  /// Writes a flag that is set with probability 2^-log_probability.
  HWY_INLINE void write_flag(LaneMask is_set, IntLanes log_probability,
                             LaneMask active = kAllLanes) {
    const UintLanes set_width = positions_.range >> as_uints(log_probability) & as_uints(active);
    increment_ += as_ints(positions_.range - set_width) & is_set & active;
    positions_.range = (is_set & active) != 0 ? set_width : positions_.range - set_width;
    if (positions_.needs_normalization()) normalize_range();
  }

  /// Writes the low bit_count bits of `value`. Requires bit_count <= 24.
  HWY_INLINE void write_raw_bits(IntLanes value, IntLanes bit_count) {
    const IntLanes bit_offset = positions_.raw_bits & 7;
    raw_word_ |= (value & ((1 << bit_count) - 1)) << bit_offset;
    scatter_rows(raw_word_, raw_words_.data(), positions_.raw_bits >> 3);
    raw_word_ &= bit_offset + bit_count < 8;
    positions_.raw_bits += bit_count;
  }

  /// Sets the low byte of the first kEncodedFrameBytes of `bytes`.
  HWY_INLINE void finish_frames(Bytes& bytes) {
    CUCKOO_CHECK(!is_any_set(get_remaining_bits() < 0));
    // Round the lower bound up to range_bits, so that it stays in the range whatever bits follow.
    const IntLanes range_bits = positions_.get_used_bits() - positions_.raw_bits;
    increment_ += 0x7FFFFFFF >> (range_bits - positions_.shifted_bits);
    scatter_rows(increment_, increments_.data(), positions_.shifted_bits >> 3);

    // Twice the increment at byte i is a big-endian number in bytes i to i + 3.
    IntLanes carry{};
    IntLanes raw_word{};
    for (int i = kEncodedFrameBytes + 2; i >= 0; --i) {
      const IntLanes increment = i >= 3 ? increments_[i - 3] : kZeroLanes;
      const IntLanes sum = carry + 2 * (increment & 0x7F);
      carry = (sum >> 8) + (increment >> 7);
      if (i >= kEncodedFrameBytes) continue;
      raw_word = raw_word >> 8 | raw_words_[kEncodedFrameBytes - 1 - i];
      bytes[i] = (sum & -256 >> get_min(get_max(range_bits - 8 * i, 0), 8)) | raw_word;
    }
  }

 private:
  HWY_INLINE void normalize_range() {
    scatter_rows(increment_, increments_.data(), positions_.shifted_bits >> 3);
    increment_ &= positions_.normalize_range() == 0;
  }

  RangePositions positions_;
  /// The increment and the raw bits that start at the current byte positions.
  IntLanes increment_{};
  IntLanes raw_word_{};
  /// The same for all byte positions.
  Bytes increments_{};
  Bytes raw_words_{};
};

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
