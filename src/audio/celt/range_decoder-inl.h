#if defined(CUCKOO_CELT_RANGE_DECODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_RANGE_DECODER_INL_H
#undef CUCKOO_CELT_RANGE_DECODER_INL_H
#else
#define CUCKOO_CELT_RANGE_DECODER_INL_H
#endif

#include "audio/celt/frame_header.h"
#include "audio/celt/range_coding-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

/// The range decoders of kLanes frames, which resume from their decoder_state.
class RangeDecoders {
 public:
  HWY_INLINE void load_frame(int lane, const OpenedFrame& frame) {
    const int size = frame.payload_size;
    for (int i = 0; i < size + 2 * kPaddingBytes; i += kCopiedBytes)
      std::memcpy(&reversed_bytes_[lane * kLaneStride + i], &frame.reversed_bytes[i], kCopiedBytes);
    sizes_[lane] = size;
    values_[lane] = frame.decoder_state.value;
    positions_.range[lane] = frame.decoder_state.range;
    positions_.shifted_bits[lane] = frame.decoder_state.shifted_bits;
    positions_.raw_bits[lane] = frame.decoder_state.raw_bits;
  }

  [[nodiscard]] HWY_INLINE RangeDecoder::State get_state(size_t lane) const {
    return {positions_.range[lane], values_[lane], positions_.shifted_bits[lane],
            positions_.raw_bits[lane]};
  }
  [[nodiscard]] const RangePositions& get_positions() const { return positions_; }
  [[nodiscard]] HWY_INLINE IntLanes get_total_eighths() const { return 64 * sizes_; }
  [[nodiscard]] HWY_INLINE IntLanes get_used_eighths() const {
    return positions_.get_used_eighths();
  }
  [[nodiscard]] HWY_INLINE IntLanes get_remaining_bits() const {
    return 8 * sizes_ - positions_.get_used_bits();
  }

  /// Returns a value in the next symbol's interval.
  [[nodiscard]] HWY_INLINE IntLanes peek_symbol(const DividedRange& division) const {
    const auto& [total, step] = division;
    const IntLanes nearest = to_ints(to_floats(as_ints(values_)) / to_floats(as_ints(step)) + 0.5F);
    const IntLanes quotient = nearest + (as_ints(values_ - as_uints(nearest) * step) >> 31);
    return get_max(total - 1 - quotient, 0);
  }

  /// Loads the input for the next symbols, which may shift the range by 24 bits in total.
  HWY_INLINE void load_input() {
    // The first 31 bits were loaded at the start, so the next bit is the last one of a byte.
    const IntLanes word =
        load_words(get_max(sizes_ - 7 - (positions_.shifted_bits >> 3), -kPaddingBytes));
    input_ = as_uints(~word & 0x1FFFFFF);
    input_end_ = positions_.shifted_bits + kMaxBufferedBits;
  }

  /// Requires load_input().
  HWY_INLINE void consume_symbol(const SymbolInterval& symbol, const DividedRange& division,
                                 LaneMask active) {
    values_ -= division.step * as_uints((division.total - symbol.low - symbol.width) & active);
    positions_.range = active ? positions_.get_subrange(symbol, division) : positions_.range;
    normalize_range();
  }

  /// The same for a symbol of width 1. The new range does not wait for `value`.
  HWY_INLINE void consume_value(IntLanes value, const DividedRange& division, LaneMask active) {
    const auto& [total, step] = division;
    const UintLanes above_first = step * as_uints(total - 1);
    const UintLanes range = values_ >= above_first ? positions_.range - above_first : step;
    positions_.range = active ? range : positions_.range;
    values_ -= step * as_uints((total - 1 - value) & active);
    normalize_range();
  }

  /// Reads a flag that is set with probability 2^-log_probability. Inactive lanes return unset.
  /// Requires an earlier load_input(), and a log_probability of at most 7.
  HWY_INLINE LaneMask read_flag(IntLanes log_probability, LaneMask active) {
    const UintLanes set_width = positions_.range >> as_uints(log_probability) & as_uints(active);
    const LaneMask is_set = values_ < set_width;
    values_ = is_set ? values_ : values_ - set_width;
    positions_.range = is_set ? set_width : positions_.range - set_width;
    // A flag shifts by at most 8 bits. Few do, so the input lasts for many.
    if (is_any_set(positions_.shifted_bits == input_end_)) load_input();
    normalize_range<8>();
    return is_set;
  }

  /// The total of `cumulative` is a power of 2.
  template <size_t kSize>
  HWY_INLINE IntLanes read_symbol(const std::array<uint8_t, kSize>& cumulative, LaneMask active,
                                  int inactive_symbol) {
    const DividedRange division = positions_.divide_range_by_power_of_2(cumulative.back());
    const IntLanes value = peek_symbol(division);
    IntLanes symbol{};
    for (size_t i = 1; i < kSize; ++i) symbol += (value >= int{cumulative[i]}) & 1;
    load_input();
    consume_symbol(get_symbol_interval(symbol, cumulative), division, active);
    return active ? symbol : inactive_symbol;
  }

  /// Loads the next 25 raw bits.
  HWY_INLINE void load_raw_bits() {
    raw_word_ = load_words(get_min(positions_.raw_bits >> 3, sizes_)) >> (positions_.raw_bits & 7);
  }

  /// Requires load_raw_bits().
  HWY_INLINE IntLanes read_raw_bits(IntLanes bit_count) {
    const IntLanes value = raw_word_ & ((1 << bit_count) - 1);
    raw_word_ >>= bit_count;
    positions_.raw_bits += bit_count;
    return value;
  }

 private:
  static constexpr int kPaddingBytes = OpenedFrame::kPaddingBytes;
  static constexpr int kLaneStride = sizeof(OpenedFrame::reversed_bytes);
  static constexpr int kCopiedBytes = 64;

  [[nodiscard]] HWY_INLINE IntLanes load_words(IntLanes offsets_from_end) const {
    return gather_words(&reversed_bytes_[kPaddingBytes],
                        get_lane_indices() * kLaneStride + offsets_from_end);
  }

  template <int kMaxShift = 16>
  HWY_INLINE void normalize_range() {
    const UintLanes shift = as_uints(positions_.normalize_range<kMaxShift>());
    values_ = values_ << shift | input_ >> (25 - shift);
    input_ = input_ << shift & 0x1FFFFFF;
  }

  RangePositions positions_;
  /// The distance from the coded value to the top of the range, minus one.
  UintLanes values_{};
  /// The inverted next bits, from bit 24 down.
  UintLanes input_{};
  /// The shifted_bits at which input_ is exhausted.
  IntLanes input_end_{};
  IntLanes raw_word_{};
  IntLanes sizes_{};
  /// Those of each OpenedFrame.
  alignas(64) std::array<uint8_t, kLanes * kLaneStride> reversed_bytes_;
};

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
