#if defined(CUCKOO_CELT_SHAPE_TRAVERSAL_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_SHAPE_TRAVERSAL_INL_H
#undef CUCKOO_CELT_SHAPE_TRAVERSAL_INL_H
#else
#define CUCKOO_CELT_SHAPE_TRAVERSAL_INL_H
#endif

#include "audio/celt/allocation-inl.h"
#include "audio/celt/split_angle-inl.h"
#include "audio/celt/vector_queues-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

/// A band, or a part of one that results from halving it (RFC 6716, section 4.3.4.4).
struct Partition {
  /// An index into Tables::levels. A half has the next one.
  IntLanes level;
  IntLanes first_bin;
  IntLanes budget_eighths;
  /// The half that is coded second adds to its budget what the frame has left above this.
  IntLanes inheritance_threshold_eighths;
  /// The partition's norm, relative to that of its band.
  FloatLanes gain;

  HWY_INLINE void assign_lanes(LaneMask mask, const Partition& source) {
    level = mask ? source.level : level;
    first_bin = mask ? source.first_bin : first_bin;
    budget_eighths = mask ? source.budget_eighths : budget_eighths;
    inheritance_threshold_eighths =
        mask ? source.inheritance_threshold_eighths : inheritance_threshold_eighths;
    gain = mask ? source.gain : gain;
  }
};

/// An entry of a Tables::CodebookRow.
struct Codebook {
  IntLanes bits;

  [[nodiscard]] HWY_INLINE IntLanes get_pulse_count() const { return bits & 0xFF; }
  [[nodiscard]] HWY_INLINE IntLanes get_cost_eighths() const {
    return bits >> kCodebookCostShift & 0x1FF;
  }
  [[nodiscard]] HWY_INLINE IntLanes get_raw_bit_count() const {
    return bits >> kCodebookRawBitsShift & 0x1F;
  }
  [[nodiscard]] HWY_INLINE IntLanes get_symbol_count() const {
    return bits >> kCodebookSymbolsShift;
  }
};

/// A partition that is coded as one codeword.
struct CodedVector {
  /// A VectorKey without a frame index.
  IntLanes key;
  /// The number of time blocks that the vector spans.
  IntLanes block_count;
  FloatLanes gain;
  /// A vector without pulses has no symbol.
  Codebook codebook;
};

/// A band has at most 31 symbols, and each round codes at least one.
inline constexpr int kMaxTraversalRounds = kBandCount * (2 << kMaxSplitDepth);

/// Visits the split angles and codewords of kLanes frames in bitstream order and tracks their
/// budgets, which depend on the bits used so far. In each round, every lane codes at most one angle
/// and one codeword, so lanes can be in different bands. `Coder` reads, writes or plans symbols:
///   IntLanes get_used_eighths();
///   // Returns the angle's step. middle_bin starts the upper half.
///   IntLanes code_angle(IntLanes middle_bin, IntLanes step_count, LaneMask is_split_in_time,
///                       LaneMask active);
///   void code_vector(const CodedVector&, LaneMask active);
template <typename Coder>
class ShapeTraversal {
 public:
  /// `block_counts` is null if every band has one block. The shapes must end before the coder
  /// position total_eighths.
  HWY_INLINE ShapeTraversal(const Tables& tables, const Allocation& allocation,
                            const PerBand<IntLanes>* block_counts, IntLanes total_eighths,
                            const Coder& coder, LaneMask active)
      : tables_(tables),
        allocation_(allocation),
        block_counts_(block_counts),
        coder_(coder),
        total_eighths_(total_eighths),
        active_(active),
        used_eighths_(coder.get_used_eighths()),
        scheduled_eighths_(used_eighths_ + allocation.excess_eighths) {
    start_band(active);
  }

  /// A round is one long dependency chain, so a second traversal runs in the latency of the first.
  template <typename... Traversals>
  static HWY_INLINE void code_bands(Traversals&&... traversals) {
    while (is_any_set((traversals.active_ | ...))) {
      (traversals.code_angle(), ...);
      ((traversals.angle_ = dequantize_angle(traversals.step_, traversals.step_count_)), ...);
      (traversals.split_partition(), ...);
      (traversals.select_codebook(), ...);
      (traversals.limit_codebook(), ...);
      (traversals.code_partition(), ...);
      (traversals.finish_round(), ...);
    }
  }

 private:
  [[nodiscard]] HWY_INLINE IntLanes get_level_entry(const LaneTable& table) const {
    return look_up_entries(table, current_.level);
  }
  [[nodiscard]] HWY_INLINE LaneMask needs_split() const {
    return current_.budget_eighths > get_level_entry(tables_.levels.max_unsplit_eighths);
  }
  [[nodiscard]] HWY_INLINE IntLanes get_depth() const { return current_.level - band_level_; }
  [[nodiscard]] HWY_INLINE IntLanes get_block_count() const {
    return block_counts_ ? get_max(band_block_count_ >> get_depth(), 1) : broadcast_int(1);
  }

  HWY_INLINE void start_band(LaneMask active) {
    const IntLanes band = get_min(next_band_, kBandCount - 1);
    const IntLanes allocated = select_rows<kBandCount>(allocation_.shape_eighths.data(), band);
    // The balance of the earlier bands is spread over the next three.
    const IntLanes divisor = get_min(get_max(allocation_.coded_band_count - band, 1), 3);
    const IntLanes share =
        to_ints(to_floats(scheduled_eighths_ - used_eighths_) * (1.000001F / to_floats(divisor)));
    const IntLanes available = total_eighths_ - used_eighths_;
    const IntLanes budget = get_max(get_min(allocated + share, get_min(available, 16383)), 0);

    band_level_ = active ? look_up_entries(tables_.band_levels, band) : band_level_;
    if (block_counts_)
      band_block_count_ =
          active ? select_rows<kBandCount>(block_counts_->data(), band) : band_block_count_;
    current_.assign_lanes(active, {band_level_, look_up_entries(tables_.band_starts, band), budget,
                                   kZeroLanes, FloatLanes{} + 1});
    remaining_eighths_ = active ? available - 1 : remaining_eighths_;
    scheduled_eighths_ += allocated & active;
    next_band_ += active & 1;
  }

  /// How much more budget the upper half gets than the lower one.
  [[nodiscard]] HWY_INLINE IntLanes compute_budget_difference(IntLanes half_dimension,
                                                              IntLanes log_tangent) const {
    const IntLanes difference = ((half_dimension - 1) * log_tangent + 128) >> 8;
    if (!block_counts_) return difference;
    // If the halves are consecutive in time, temporal masking favors the quieter one.
    const IntLanes masked = log_tangent > 0
                                ? difference - (difference >> (2 + get_depth()))
                                : get_min(difference + (half_dimension >> get_depth()), 0);
    return get_block_count() > 1 ? masked : difference;
  }

  HWY_INLINE void code_angle() {
    is_split_ = active_ & needs_split();
    const IntLanes share = divide_by_reciprocal(
        current_.budget_eighths, as_floats(get_level_entry(tables_.levels.share_factor_bits)));
    step_count_ = compute_step_count(share + get_level_entry(tables_.levels.angle_offset_eighths));
    const IntLanes middle_bin =
        current_.first_bin + (get_level_entry(tables_.levels.dimensions) >> 1);
    step_ = coder_.code_angle(middle_bin, step_count_, get_block_count() > 1, is_split_);
  }

  /// Continues with the half that has the larger budget, and defers the other.
  HWY_INLINE void split_partition() {
    const LaneMask active = is_split_;
    const IntLanes dimension = get_level_entry(tables_.levels.dimensions);
    const IntLanes lower_bin = current_.first_bin;
    const IntLanes upper_bin = lower_bin + (dimension >> 1);
    const IntLanes angle_cost = coder_.get_used_eighths() - used_eighths_;
    remaining_eighths_ -= angle_cost;

    const IntLanes budget = current_.budget_eighths - angle_cost;
    const IntLanes difference = compute_budget_difference(dimension >> 1, angle_.log_tangent);
    const IntLanes lower_budget = get_min(get_max(budget - difference, 0) >> 1, budget);
    const IntLanes first_budget = get_max(lower_budget, budget - lower_budget);
    const LaneMask is_lower_first = first_budget == lower_budget;
    const FloatLanes lower_gain = current_.gain * 0x1p-15F * to_floats(angle_.cosine_q15);
    const FloatLanes upper_gain = current_.gain * 0x1p-15F * to_floats(angle_.sine_q15);
    // A half with a gain of 0 inherits nothing.
    const IntLanes threshold =
        remaining_eighths_ - ((first_budget - 24) & (step_ != 0) & (step_ != step_count_));

    for (int i = kMaxSplitDepth - 1; i > 0; --i) stack_[i].assign_lanes(active, stack_[i - 1]);
    stack_size_ += active & 1;
    const IntLanes level = current_.level + 1;
    stack_[0].assign_lanes(
        active, {level, is_lower_first ? upper_bin : lower_bin, budget - first_budget, threshold,
                 is_lower_first ? upper_gain : lower_gain});
    current_.assign_lanes(active, {level, is_lower_first ? lower_bin : upper_bin, first_budget,
                                   kZeroLanes, is_lower_first ? lower_gain : upper_gain});
  }

  [[nodiscard]] HWY_INLINE Codebook look_up_codebook(const Tables::CodebookRow* rows,
                                                     IntLanes eighths) const {
    const IntLanes row = get_level_entry(tables_.levels.dimension_indices);
    return {gather_words(rows, row * static_cast<int>(sizeof(Tables::CodebookRow)) + 4 * eighths)};
  }

  /// Selects the codebook nearest to the current partition's budget.
  HWY_INLINE void select_codebook() {
    is_coded_ = active_ & ~needs_split();
    codebook_ = look_up_codebook(tables_.nearest_codebooks.data(),
                                 get_min(current_.budget_eighths, kMaxCostEighths));
  }

  /// Replaces a codebook that the frame cannot afford.
  HWY_INLINE void limit_codebook() {
    const LaneMask is_unaffordable =
        is_coded_ & (codebook_.get_cost_eighths() > remaining_eighths_);
    if (is_any_set(is_unaffordable)) [[unlikely]] {
      const Codebook affordable = look_up_codebook(
          tables_.affordable_codebooks.data(), get_max(remaining_eighths_, 0) & is_unaffordable);
      codebook_.bits = is_unaffordable ? affordable.bits : codebook_.bits;
    }
  }

  /// Codes the current partition unless it needs another split.
  HWY_INLINE void code_partition() {
    remaining_eighths_ -= codebook_.get_cost_eighths() & is_coded_;
    const IntLanes key = VectorKey<IntLanes>::pack_fields(
        current_.first_bin, get_level_entry(tables_.levels.dimension_indices),
        codebook_.get_pulse_count());
    coder_.code_vector({key, get_block_count(), current_.gain, codebook_}, is_coded_);
    used_eighths_ = coder_.get_used_eighths();
  }

  HWY_INLINE void finish_round() {
    const LaneMask is_band_finished = is_coded_ & (stack_size_ == 0);
    active_ &= ~(is_band_finished & (next_band_ == allocation_.coded_band_count));
    resume_second_half(is_coded_ & ~is_band_finished);
    start_band(is_band_finished & active_);
  }

  HWY_INLINE void resume_second_half(LaneMask active) {
    Partition half = stack_[0];
    half.budget_eighths += get_max(remaining_eighths_ - half.inheritance_threshold_eighths, 0);
    current_.assign_lanes(active, half);
    for (int i = 0; i + 1 < kMaxSplitDepth; ++i) stack_[i].assign_lanes(active, stack_[i + 1]);
    stack_size_ -= active & 1;
  }

  const Tables& tables_;
  const Allocation& allocation_;
  const PerBand<IntLanes>* block_counts_;
  Coder coder_;
  IntLanes total_eighths_;
  /// The lanes that have partitions left.
  LaneMask active_;
  /// The coder position after the last codeword.
  IntLanes used_eighths_;
  /// The coder position if every band so far had used exactly its allocation.
  IntLanes scheduled_eighths_;
  IntLanes remaining_eighths_{};
  IntLanes next_band_{};
  IntLanes band_level_{};
  IntLanes band_block_count_{};
  Partition current_{};
  /// The lanes that code an angle in this round, and that angle.
  LaneMask is_split_{};
  IntLanes step_count_{};
  IntLanes step_{};
  SplitAngle angle_{};
  /// The lanes that code a vector in this round, and its codebook.
  LaneMask is_coded_{};
  Codebook codebook_{};
  /// The band's deferred halves, the latest first.
  Partition stack_[kMaxSplitDepth]{};
  IntLanes stack_size_{};
};

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
