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
  /// The lanes that have this partition.
  LaneMask active;
  /// A VectorKey within the frame, without a pulse count.
  IntLanes key;
  IntLanes budget_eighths;
  /// The number of time blocks that the partition spans. Only a decoder tracks it.
  IntLanes block_count;
  /// The partition's norm, relative to that of its band. Only a decoder tracks it.
  FloatLanes gain;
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

/// A band has at most this many codewords.
inline constexpr int kSlotsPerBand = 1 << kMaxSplitDepth;
inline constexpr int kSlotCount = kBandCount * kSlotsPerBand;
/// A traversal visits at most this many leaves, and kBandCount fewer splits.
inline constexpr int kMaxLeafCount = [] {
  int count = 0;
  for (int band = 0; band < kBandCount; ++band) count += 1 << get_max_split_depth(band);
  return count;
}();

/// A node of a band's binary tree of partitions, in which the half that is coded first is the left
/// child.
struct TreeNode {
  int band;
  int depth;
  /// Identifies the leftmost leaf below the node, among the kSlotCount leaves of full trees.
  int slot;
  const PartitionLevel* level;

  /// The slot of the right child, which identifies the node's split.
  [[nodiscard]] int get_split_slot() const { return slot + (kSlotsPerBand / 2 >> depth); }
};

/// The coded form of a SplitAngle.
struct SplitSymbol {
  /// The lanes that split the node.
  LaneMask active;
  IntLanes step_count;
  IntLanes step;
};

/// Visits the split angles and codewords of kLanes frames in bitstream order and tracks their
/// budgets, which depend on the bits used so far. All lanes walk the union of their partition trees
/// together, so the stack and the properties of a level are scalars. A lane that does not split a
/// node codes its codeword at the next leaf. `Coder` reads, writes or plans symbols:
///   static constexpr bool kIsDecoder;
///   IntLanes get_used_eighths();
///   // The phases of a split, in which the coder sets SplitSymbol::step.
///   void start_angle(const TreeNode&, const Partition&, SplitSymbol&);
///   void select_angle(const Partition&, SplitSymbol&);
///   void finish_angle(const Partition&, SplitSymbol&);
///   SplitAngle get_split_angle(const SplitSymbol&);  // An encoder needs only log_tangent.
///   // The phases of a codeword. A codebook without pulses has no symbol.
///   void start_vector(int slot, const Partition&, Codebook);
///   void code_vector(Codebook);
///   void finish_vector(int slot, const Partition&, Codebook);
template <typename Coder>
class ShapeTraversal {
 public:
  /// `block_counts` is null in an encoder, whose bands have one block. The shapes must end before
  /// the coder position total_eighths.
  HWY_INLINE ShapeTraversal(const Allocation& allocation, const PerBand<IntLanes>* block_counts,
                            IntLanes total_eighths, const Coder& coder, LaneMask active)
      : allocation_(allocation),
        block_counts_(block_counts),
        coder_(coder),
        total_eighths_(total_eighths),
        band_count_(allocation.coded_band_count & active),
        used_eighths_(coder.get_used_eighths()),
        scheduled_eighths_(used_eighths_ + allocation.excess_eighths) {}

  /// Each step is one long dependency chain, so a second traversal runs in the latency of the
  /// first. The phases are short, because a CPU's scheduler holds few instructions.
  template <typename... Traversals>
  static HWY_INLINE void code_bands(const Tables& tables, Traversals&&... traversals) {
    for (int band = 0; is_any_set(((traversals.band_count_ > band) | ...)); ++band) {
      TreeNode node{band, 0, band * kSlotsPerBand, tables.levels[band].data()};
      (traversals.start_band(node), ...);
      while (true) {
        for (; is_any_set((traversals.find_splits(node) | ...)); ++node.depth, ++node.level) {
          (traversals.select_step_count(node), ...);
          (traversals.coder_.start_angle(node, traversals.current_, traversals.split_), ...);
          (traversals.coder_.select_angle(traversals.current_, traversals.split_), ...);
          (traversals.coder_.finish_angle(traversals.current_, traversals.split_), ...);
          ((traversals.angle_ = traversals.coder_.get_split_angle(traversals.split_)), ...);
          (traversals.split_partition(node), ...);
        }
        (traversals.select_codebook(tables), ...);
        if (is_any_set((traversals.find_unaffordable_codebooks() | ...))) [[unlikely]]
          (traversals.limit_codebook(tables), ...);
        (traversals.coder_.start_vector(node.slot, traversals.current_, traversals.codebook_), ...);
        (traversals.coder_.code_vector(traversals.codebook_), ...);
        (traversals.finish_partition(node), ...);

        node.slot += kSlotsPerBand >> node.depth;
        if (node.slot % kSlotsPerBand == 0) break;
        node.depth = kMaxSplitDepth - std::countr_zero(static_cast<unsigned>(node.slot));
        node.level = &tables.levels[band][node.depth];
        (traversals.resume_second_half(node), ...);
      }
    }
  }

 private:
  using Key = VectorKey<int>;

  struct DeferredHalf {
    Partition partition;
    /// The half adds to its budget what the frame has left above this.
    IntLanes inheritance_threshold_eighths;
  };

  HWY_INLINE void start_band(const TreeNode& node) {
    const IntLanes allocated = allocation_.shape_eighths[node.band];
    // The balance of the earlier bands is spread over the next three.
    const IntLanes divisor = get_min(get_max(band_count_ - node.band, 1), 3);
    const IntLanes share =
        to_ints(to_floats(scheduled_eighths_ - used_eighths_) * (1.000001F / to_floats(divisor)));
    const IntLanes available = total_eighths_ - used_eighths_;

    split_.active = current_.active = band_count_ > node.band;
    current_.key =
        broadcast_int(Key::pack_fields(kBandStart[node.band], node.level->dimension_index, 0));
    current_.budget_eighths = get_max(get_min(allocated + share, get_min(available, 16383)), 0);
    if constexpr (Coder::kIsDecoder) {
      current_.block_count = (*block_counts_)[node.band];
      current_.gain = FloatLanes{} + 1;
    }
    remaining_eighths_ = available - 1;
    scheduled_eighths_ += allocated;
  }

  HWY_INLINE LaneMask find_splits(const TreeNode& node) {
    return split_.active &= current_.budget_eighths > node.level->max_unsplit_eighths;
  }

  HWY_INLINE void select_step_count(const TreeNode& node) {
    const IntLanes share = divide_by_reciprocal(current_.budget_eighths, node.level->share_factor);
    split_.step_count = compute_step_count(share + node.level->angle_offset_eighths);
  }

  /// How much more budget the upper half gets than the lower one.
  [[nodiscard]] HWY_INLINE IntLanes compute_budget_difference(const TreeNode& node) const {
    const int half_dimension = node.level[1].dimension;
    const IntLanes difference = ((half_dimension - 1) * angle_.log_tangent + 128) >> 8;
    if constexpr (!Coder::kIsDecoder) return difference;
    // If the halves are consecutive in time, temporal masking favors the quieter one.
    const IntLanes masked = angle_.log_tangent > 0
                                ? difference - (difference >> (2 + node.depth))
                                : get_min(difference + (half_dimension >> node.depth), 0);
    return current_.block_count > 1 ? masked : difference;
  }

  /// Continues with the half that has the larger budget, and defers the other.
  HWY_INLINE void split_partition(const TreeNode& node) {
    const IntLanes used_eighths = coder_.get_used_eighths();
    const IntLanes angle_cost = used_eighths - used_eighths_;
    used_eighths_ = used_eighths;
    remaining_eighths_ -= angle_cost;

    const IntLanes budget = current_.budget_eighths - angle_cost;
    const IntLanes lower_budget =
        get_min(get_max(budget - compute_budget_difference(node), 0) >> 1, budget);
    const IntLanes second_budget = get_min(lower_budget, budget - lower_budget) & split_.active;
    const LaneMask is_upper_first = budget - lower_budget > lower_budget;
    current_.budget_eighths = budget - second_budget;

    const int half_key = Key::pack_fields(node.level[1].dimension, 0, 0);
    const int level_key = Key::pack_fields(0, node.level[1].dimension_index, 0) -
                          Key::pack_fields(0, node.level->dimension_index, 0);
    const IntLanes first_key = (is_upper_first & half_key) + level_key;
    auto& [second, threshold] = deferred_halves_[node.depth];
    second.active = split_.active;
    second.key = (current_.key + (~is_upper_first & half_key) + level_key) & split_.active;
    second.budget_eighths = second_budget;
    current_.key += first_key & split_.active;
    // A half with a gain of 0 inherits nothing.
    threshold = remaining_eighths_ - ((current_.budget_eighths - 24) &
                                      ~((split_.step == 0) | (split_.step == split_.step_count)));
    if constexpr (Coder::kIsDecoder) {
      second.block_count = get_max(current_.block_count >> 1, 1);
      current_.block_count = split_.active < 0 ? second.block_count : current_.block_count;
      const FloatLanes lower_gain = current_.gain * 0x1p-15F * to_floats(angle_.cosine_q15);
      const FloatLanes upper_gain = current_.gain * 0x1p-15F * to_floats(angle_.sine_q15);
      second.gain = is_upper_first < 0 ? lower_gain : upper_gain;
      current_.gain =
          split_.active < 0 ? (is_upper_first < 0 ? upper_gain : lower_gain) : current_.gain;
    }
  }

  /// A lane of `eighths` that is not active must be 0, which selects no pulses.
  [[nodiscard]] HWY_INLINE Codebook look_up_codebook(const Tables::CodebookRow* rows,
                                                     IntLanes eighths) const {
    const IntLanes row = VectorKey<IntLanes>{current_.key}.get_dimension_index();
    return {gather_words(
        rows, multiply_shorts(row, static_cast<int>(sizeof(Tables::CodebookRow))) + 4 * eighths)};
  }

  /// Selects the codebook nearest to the current partition's budget.
  HWY_INLINE void select_codebook(const Tables& tables) {
    codebook_ =
        look_up_codebook(tables.nearest_codebooks.data(),
                         get_min(current_.budget_eighths, current_.active & kMaxCostEighths));
  }

  [[nodiscard]] HWY_INLINE LaneMask find_unaffordable_codebooks() const {
    return codebook_.get_cost_eighths() > get_max(remaining_eighths_, 0);
  }

  HWY_INLINE void limit_codebook(const Tables& tables) {
    const LaneMask is_unaffordable = find_unaffordable_codebooks();
    const Codebook affordable = look_up_codebook(tables.affordable_codebooks.data(),
                                                 get_max(remaining_eighths_, 0) & is_unaffordable);
    codebook_.bits = is_unaffordable ? affordable.bits : codebook_.bits;
  }

  HWY_INLINE void finish_partition(const TreeNode& node) {
    coder_.finish_vector(node.slot, current_, codebook_);
    remaining_eighths_ -= codebook_.get_cost_eighths();
    used_eighths_ = coder_.get_used_eighths();
  }

  HWY_INLINE void resume_second_half(const TreeNode& node) {
    const auto& [second, threshold] = deferred_halves_[node.depth - 1];
    split_.active = current_.active = second.active;
    current_.key = second.key;
    current_.budget_eighths = second.budget_eighths + get_max(remaining_eighths_ - threshold, 0);
    if constexpr (Coder::kIsDecoder) {
      current_.block_count = second.block_count;
      current_.gain = second.gain;
    }
  }

  const Allocation& allocation_;
  const PerBand<IntLanes>* block_counts_;
  Coder coder_;
  IntLanes total_eighths_;
  /// The number of bands that have a shape.
  IntLanes band_count_;
  /// The coder position after the last symbol.
  IntLanes used_eighths_;
  /// The coder position if every band so far had used exactly its allocation.
  IntLanes scheduled_eighths_;
  IntLanes remaining_eighths_;
  Partition current_;
  SplitSymbol split_;
  SplitAngle angle_;
  Codebook codebook_;
  /// By the depth of their parent.
  DeferredHalf deferred_halves_[kMaxSplitDepth];
};

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
