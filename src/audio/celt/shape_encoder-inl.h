#if defined(CUCKOO_CELT_SHAPE_ENCODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_SHAPE_ENCODER_INL_H
#undef CUCKOO_CELT_SHAPE_ENCODER_INL_H
#else
#define CUCKOO_CELT_SHAPE_ENCODER_INL_H
#endif

#include <span>

#include "audio/celt/allocation_policy-inl.h"
#include "audio/celt/pvq_encoder-inl.h"
#include "audio/celt/range_encoder-inl.h"
#include "audio/celt/shape_traversal-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

// Each codebook depends on the bits used before it, which depend slightly on the earlier codewords.
// That would serialize the searches. The encoder therefore traverses the shapes twice: it plans
// them with placeholder codewords, searches across the whole batch, and then writes them. The
// second traversal uses the plan's symbols behind a branch that verifies them, so that its range
// coder does not wait for the budgets.

/// The sums of squared bins of a band's partitions. Element 1 is the band, and the lower and upper
/// halves of element i are 2i and 2i + 1.
using PowerTree = std::array<FloatLanes, 2 * kSlotsPerBand>;

/// Returns the split angle as a fraction of 90 degrees. `emphasis` is from get_split_emphasis().
HWY_INLINE FloatLanes compute_split_angle(FloatLanes lower_power, FloatLanes upper_power,
                                          float emphasis) {
  // The tangent of the angle's distance from 45 degrees, then a polynomial for the arctangent.
  const FloatLanes lower_norm = compute_square_root(lower_power);
  const FloatLanes upper_norm = compute_square_root(upper_power);
  FloatLanes tangent = (upper_norm - lower_norm) / (upper_norm + lower_norm);
  tangent *= 1 + emphasis * (1 - tangent * tangent);
  FloatLanes series = FloatLanes{} - 0.024819F;
  for (const float coefficient : {0.093114F, -0.204467F, 0.636120F})
    series = series * (tangent * tangent) + coefficient;
  return 0.5F + tangent * series;
}

/// What the encoder needs to know about the spectra of kLanes frames.
struct AnalyzedSpectra {
  /// From BatchBins::get_frame_key().
  IntLanes frame_keys;
  /// The sums of squared bins.
  PerBand<FloatLanes> powers;
  PerBand<FloatLanes> energies;
  PerBand<PowerTree> power_trees;

  [[nodiscard]] HWY_INLINE IntLanes quantize_angle(const TreeNode& node, const Partition& partition,
                                                   IntLanes step_count) const {
    const IntLanes first_bin = VectorKey<IntLanes>{partition.key}.get_first_bin();
    const FloatLanes* halves = &power_trees[node.band][2 << node.depth];
    FloatLanes lower = halves[0];
    FloatLanes upper = halves[1];
    IntLanes offset = first_bin - kBandStart[node.band];
    for (int i = 2; i < 2 << node.depth; i += 2) {
      offset -= node.level->dimension;
      lower = offset == 0 ? halves[i] : lower;
      upper = offset == 0 ? halves[i + 1] : upper;
    }
    const FloatLanes angle = compute_split_angle(lower, upper, get_split_emphasis(node.band));
    return to_ints(angle * to_floats(step_count) + 0.5F);
  }

  /// Returns the VectorKey of a codeword, or 0 in lanes without one.
  [[nodiscard]] HWY_INLINE IntLanes get_key(const Partition& partition, Codebook codebook) const {
    return (partition.key + frame_keys + codebook.get_pulse_count()) &
           (codebook.get_pulse_count() > 0);
  }
};

/// The split angles and codewords of a traversal.
struct ShapePlan {
  struct Round {
    /// A VectorKey, or 0 in lanes without a codeword, and the byte offset of each lane of `indices`
    /// from the batch's first plan.
    std::array<IntLanes, 2> fields;
    std::array<uint32_t, kLanes> indices;
    Codebook codebook;
  };
  /// `key` and step_count determine the other fields.
  struct Split {
    IntLanes key;
    IntLanes step_count;
    IntLanes step;
    IntLanes log_tangent;
  };

  /// The first round and the first split stand for those that the plan lacks.
  void clear() {
    rounds[0] = {.codebook = {broadcast_int(kEmptyCodebook)}};
    splits[0].key = kAllLanes;
    splits[0].step_count = kZeroLanes;
    round_count = split_count = 1;
    slot_rounds = slot_splits = {};
  }

  int round_count;
  int split_count;
  /// The index of each slot's round, and of the split with that TreeNode::get_split_slot().
  std::array<uint16_t, kSlotCount> slot_rounds;
  std::array<uint16_t, kSlotCount> slot_splits;
  std::array<Round, 1 + kMaxLeafCount> rounds;
  std::array<Split, 1 + kMaxLeafCount - kBandCount> splits;
};

/// The Processor of VectorQueues that searches for the planned codewords of a batch.
struct PlanSearcher {
  const Tables& tables;
  BatchBins<const float> bins;
  /// One for every kLanes frames.
  ShapePlan* plans;

  HWY_INLINE void process_groups(int dimension, int vector_count,
                                 const VectorGroups<2>& groups) const {
    const auto& [keys, result_offsets] = groups;
    IntLanes indices[kMaxGroupCount];
    int group = 0;
    for (; (group + 1) * kLanes < vector_count; group += 2)
      search_codewords<2>(tables, bins.base, dimension, keys + group, indices + group);
    if (group * kLanes < vector_count)
      search_codewords<1>(tables, bins.base, dimension, keys + group, indices + group);
    const auto* results = reinterpret_cast<const uint32_t*>(indices);
    const auto* offsets = reinterpret_cast<const uint32_t*>(result_offsets);
    for (int i = 0; i < vector_count; ++i)
      __builtin_memcpy(reinterpret_cast<char*>(plans) + offsets[i], &results[i], sizeof(uint32_t));
  }
};
using SearchQueues = VectorQueues<2, PlanSearcher>;

/// The Coder of a ShapeTraversal that only advances the coder position, and fills the plan's keys.
struct ShapePlanner {
  static constexpr bool kIsDecoder = false;

  const AnalyzedSpectra& spectra;
  ShapePlan& plan;
  const ShapePlan* first_plan;
  RangePositions positions;

  [[nodiscard]] HWY_INLINE IntLanes get_used_eighths() const {
    return positions.get_used_eighths();
  }

  HWY_INLINE void start_angle(const TreeNode& node, const Partition& partition,
                              SplitSymbol& split) {
    split.step = spectra.quantize_angle(node, partition, split.step_count);
    plan.slot_splits[node.get_split_slot()] = plan.split_count;
  }

  HWY_INLINE void select_angle(const Partition& partition, SplitSymbol& split) {
    ShapePlan::Split& planned = plan.splits[plan.split_count];
    planned.key = partition.key;
    planned.step_count = split.step_count;
    planned.step = split.step;
  }

  HWY_INLINE void finish_angle(const Partition&, SplitSymbol& split) {
    skip_symbol(get_triangular_interval(split.step, split.step_count).width,
                get_triangular_total(split.step_count), split.active);
  }

  HWY_INLINE SplitAngle get_split_angle(const SplitSymbol& split) {
    const SplitAngle angle = dequantize_angle(split.step, split.step_count);
    plan.splits[plan.split_count++].log_tangent = angle.log_tangent;
    return angle;
  }

  HWY_INLINE void start_vector(int, const Partition&, Codebook codebook) {
    skip_symbol(broadcast_int(1), codebook.get_symbol_count(), codebook.get_pulse_count() > 0);
  }

  HWY_INLINE void code_vector(Codebook codebook) {
    positions.raw_bits += codebook.get_raw_bit_count();
  }

  HWY_INLINE void finish_vector(int slot, const Partition& partition, Codebook codebook) {
    ShapePlan::Round& round = plan.rounds[plan.round_count];
    const auto offset = static_cast<int>(reinterpret_cast<const char*>(&round.indices) -
                                         reinterpret_cast<const char*>(first_plan));
    round.fields = {spectra.get_key(partition, codebook), offset + 4 * get_lane_indices()};
    round.codebook = codebook;
    plan.slot_rounds[slot] = plan.round_count++;
  }

  HWY_INLINE void skip_symbol(IntLanes width, IntLanes total, LaneMask active) {
    const FloatLanes step = to_floats(as_ints(positions.range - 1)) / to_floats(total);
    positions.range = active ? as_uints(to_ints(step) * width) : positions.range;
    positions.normalize_range();
  }
};

/// The Coder of a ShapeTraversal that writes the symbols.
struct ShapeWriter {
  static constexpr bool kIsDecoder = false;

  const PlanSearcher& searcher;
  const AnalyzedSpectra& spectra;
  const ShapePlan& plan;
  /// Their store_output() must follow the traversal.
  RangeEncoders& encoders;
  /// At most this many bits of the encoders' output are not stored.
  int buffered_bit_count = 0;
  /// Of the current symbol.
  DividedRange division{};
  ShapePlan::Split planned_split{};
  Codebook planned_codebook{};
  UintLanes indices{};

  [[nodiscard]] HWY_INLINE IntLanes get_used_eighths() const {
    return encoders.get_positions().get_used_eighths();
  }

  HWY_INLINE void reserve_output(int bit_count) {
    buffered_bit_count += bit_count;
    if (buffered_bit_count > kMaxBufferedBits) {
      encoders.store_output();
      buffered_bit_count = bit_count;
    }
  }

  HWY_INLINE void start_angle(const TreeNode& node, const Partition& partition,
                              SplitSymbol& split) {
    auto& [key, step_count, step, log_tangent] = planned_split;
    const ShapePlan::Split& planned = plan.splits[plan.slot_splits[node.get_split_slot()]];
    step_count = planned.step_count;
    step = planned.step;
    log_tangent = planned.log_tangent;
    const IntLanes differences = (partition.key ^ planned.key) | (split.step_count ^ step_count);
    if (is_any_set((split.active & differences) != 0)) [[unlikely]] {
      step_count = split.step_count;
      step = spectra.quantize_angle(node, partition, step_count);
      log_tangent = dequantize_angle(step, step_count).log_tangent;
    }
    division = encoders.get_positions().divide_range(get_triangular_total(step_count));
  }

  HWY_INLINE void select_angle(const Partition&, SplitSymbol& split) {
    split.step = planned_split.step;
    reserve_output(kMaxAngleBits);
  }

  HWY_INLINE void finish_angle(const Partition&, SplitSymbol& split) {
    encoders.write_symbol(get_triangular_interval(split.step, planned_split.step_count), division,
                          split.active);
  }

  [[nodiscard]] HWY_INLINE SplitAngle get_split_angle(const SplitSymbol&) const {
    return {kZeroLanes, kZeroLanes, planned_split.log_tangent};
  }

  HWY_INLINE void start_vector(int slot, const Partition& partition, Codebook codebook) {
    const IntLanes key = spectra.get_key(partition, codebook);
    const ShapePlan::Round& round = plan.rounds[plan.slot_rounds[slot]];
    indices = __builtin_bit_cast(UintLanes, round.indices);
    planned_codebook = round.codebook;
    if (const LaneMask differs = key != round.fields[0]; is_any_set(differs)) [[unlikely]] {
      planned_codebook = codebook;
      indices = differs ? as_uints(search_unplanned_codewords(searcher, key & differs)) : indices;
    }
    division = encoders.get_positions().divide_range(planned_codebook.get_symbol_count());
  }

  HWY_INLINE void code_vector(Codebook) {
    reserve_output(kMaxCodewordBits);
    const IntLanes symbol = as_ints(indices >> as_uints(planned_codebook.get_raw_bit_count()));
    encoders.write_symbol({symbol, broadcast_int(1)}, division,
                          planned_codebook.get_pulse_count() > 0);
  }

  HWY_INLINE void finish_vector(int, const Partition&, Codebook) {
    encoders.write_raw_bits(as_ints(indices), planned_codebook.get_raw_bit_count());
  }

  /// Returns the codeword of each lane of `keys` that is not 0.
  static HWY_NOINLINE IntLanes search_unplanned_codewords(const PlanSearcher& searcher,
                                                          IntLanes keys) {
    IntLanes indices{};
    while (is_any_set(keys != 0)) {
      const IntLanes dimension_indices = VectorKey<IntLanes>{keys}.get_dimension_index();
      const int dimension_index = get_max_lane(to_highway(dimension_indices));
      const LaneMask is_searched = (dimension_indices == dimension_index) & (keys != 0);
      const IntLanes searched_keys = keys & is_searched;
      IntLanes results;
      search_codewords<1>(searcher.tables, searcher.bins.base,
                          searcher.tables.dimensions[dimension_index], &searched_keys, &results);
      indices |= results & is_searched;
      keys &= ~is_searched;
    }
    return indices;
  }
};

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
