#if defined(CUCKOO_CELT_RANGE_ENCODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_RANGE_ENCODER_INL_H
#undef CUCKOO_CELT_RANGE_ENCODER_INL_H
#else
#define CUCKOO_CELT_RANGE_ENCODER_INL_H
#endif

#include "audio/celt/range_coding-inl.h"
#include "base/check.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

/// The size of an encoded frame without its TOC byte.
inline constexpr int kEncodedFrameBytes = kNominalPayloadBytes - 1;
inline constexpr int kEncodedFrameEighths = 64 * kEncodedFrameBytes;

/// The range encoders of kLanes frames (RFC 6716, section 5.1). They store the bits that leave the
/// lower bound by byte position, and propagate all carries once, at the end.
class RangeEncoders {
 public:
  using Bytes = std::array<IntLanes, kEncodedFrameBytes + 1>;

  [[nodiscard]] const RangePositions& get_positions() const { return positions_; }
  [[nodiscard]] HWY_INLINE IntLanes get_remaining_bits() const {
    return 8 * kEncodedFrameBytes - positions_.get_used_bits();
  }

  /// Stores the output of the last symbols, which may have shifted the range by 24 bits in total.
  HWY_INLINE void store_output() {
    stored_output_ =
        (stored_output_ & (positions_.shifted_bits == stored_position_)) + as_ints(output_);
    stored_position_ = positions_.shifted_bits;
    output_ = UintLanes{};
    scatter_rows(stored_output_, outputs_.data(), stored_position_ >> 3);
  }

  /// store_output() must follow.
  HWY_INLINE void write_symbol(const SymbolInterval& symbol, const DividedRange& division,
                               LaneMask active) {
    low_ += (positions_.range - division.step * as_uints(division.total - symbol.low)) &
            as_uints(active & (symbol.low != 0));
    positions_.range = active ? positions_.get_subrange(symbol, division) : positions_.range;
    normalize_range();
  }

  /// The total of `cumulative` is a power of 2.
  template <size_t kSize>
  HWY_INLINE void write_symbol(IntLanes symbol, const std::array<uint8_t, kSize>& cumulative) {
    write_symbol(get_symbol_interval(symbol, cumulative),
                 positions_.divide_range_by_power_of_2(cumulative.back()), kAllLanes);
    store_output();
  }

  /// Writes a flag that is set with probability 2^-log_probability.
  HWY_INLINE void write_flag(LaneMask is_set, IntLanes log_probability,
                             LaneMask active = kAllLanes) {
    const UintLanes set_width = positions_.range >> as_uints(log_probability) & as_uints(active);
    low_ += (positions_.range - set_width) & as_uints(is_set & active);
    positions_.range = (is_set & active) != 0 ? set_width : positions_.range - set_width;
    if (positions_.needs_normalization()) {
      normalize_range();
      store_output();
    }
  }

  /// Makes the frames end `byte_count` bytes earlier. Must precede all raw bits.
  HWY_INLINE void drop_last_bytes(IntLanes byte_count) { positions_.raw_bits = 8 * byte_count; }

  /// Writes the low bit_count bits of `value`. Requires bit_count <= 24.
  HWY_INLINE void write_raw_bits(IntLanes value, IntLanes bit_count) {
    const IntLanes bit_offset = positions_.raw_bits & 7;
    raw_word_ |= (value & ((1 << bit_count) - 1)) << bit_offset;
    scatter_rows(raw_word_, raw_words_.data(), positions_.raw_bits >> 3);
    raw_word_ &= bit_offset + bit_count < 8;
    positions_.raw_bits += bit_count;
  }

  /// Sets the first kEncodedFrameBytes of `bytes`.
  HWY_INLINE void finish_frames(Bytes& bytes) {
    CUCKOO_CHECK(!is_any_set(get_remaining_bits() < 0));
    // Round the lower bound up to range_bits, so that it stays in the range whatever bits follow.
    const IntLanes range_bits = positions_.get_used_bits() - positions_.raw_bits;
    low_ += as_uints(0x7FFFFFFF >> (range_bits - positions_.shifted_bits));
    positions_.shifted_bits += 16;
    shift_lower_bound(UintLanes{} + 16);
    store_output();

    IntLanes sum{};
    IntLanes raw_word{};
    for (int i = kEncodedFrameBytes + 1; i >= kEncodedFrameBytes; --i)
      sum = (sum >> 8) + outputs_[i + 1];
    // The bits of byte i that follow the range coder's last one. A shift by 8 clears the byte.
    IntLanes cleared_bits = 8 * kEncodedFrameBytes - range_bits;
    for (int i = kEncodedFrameBytes - 1; i >= 0; --i, cleared_bits -= 8) {
      sum = (sum >> 8) + outputs_[i + 1];
      raw_word = raw_word >> 8 | raw_words_[kEncodedFrameBytes - 1 - i];
      const UintLanes mask = (UintLanes{} + 0xFF) << as_uints(get_min(get_max(cleared_bits, 0), 8));
      bytes[i] = ((sum & as_ints(mask)) | raw_word) & 0xFF;
    }
  }

 private:
  HWY_INLINE void normalize_range() { shift_lower_bound(as_uints(positions_.normalize_range())); }

  HWY_INLINE void shift_lower_bound(UintLanes shift) {
    output_ = (output_ << shift) + (low_ >> (31 - shift));
    low_ = low_ << shift & 0x7FFFFFFF;
  }

  RangePositions positions_;
  /// The last 31 bits of the lower bound, and a carry.
  UintLanes low_{};
  /// What has left low_ since store_output().
  UintLanes output_{};
  IntLanes stored_output_{};
  IntLanes stored_position_{};
  /// The raw bits that start at the current byte position.
  IntLanes raw_word_{};
  /// Row i is a big-endian number that ends in byte i - 1.
  std::array<IntLanes, kEncodedFrameBytes + 3> outputs_{};
  Bytes raw_words_{};
};

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
