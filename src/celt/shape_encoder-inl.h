#if defined(CUCKOO_CELT_SHAPE_ENCODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_SHAPE_ENCODER_INL_H
#undef CUCKOO_CELT_SHAPE_ENCODER_INL_H
#else
#define CUCKOO_CELT_SHAPE_ENCODER_INL_H
#endif

#include <span>

#include "celt/pvq_encoder-inl.h"
#include "celt/range_encoder-inl.h"
#include "celt/shape_traversal-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

// Each codebook depends on the bits used before it, which depend slightly on the earlier codewords.
// That would serialize the searches. But the used bits depend only on which codewords have the
// symbol 0, so the encoder plans the shapes as if none did, searches across the whole batch, and
// writes the planned symbols. In the rare case that the used bits then differ, it plans again.

/// What the encoder needs to know about the spectra of kLanes frames.
struct AnalyzedSpectra {
  /// VectorKeys with only the frame index.
  IntLanes frame_keys;
  /// The sums of squared bins.
  PerBand<FloatLanes> powers;
  PerBand<FloatLanes> energies;
  /// At the middle bin of each partition, its split angle as a fraction of 90 degrees.
  std::array<FloatLanes, kBinCount> angles;

  [[nodiscard]] HWY_INLINE IntLanes quantize_angle(IntLanes middle_bin, IntLanes step_count,
                                                   LaneMask active) const {
    const FloatLanes angle = as_floats(gather_rows(angles.data(), middle_bin) & active);
    return to_ints(angle * to_floats(step_count) + 0.5F);
  }
};

/// The symbols of each round of a traversal.
struct ShapePlan {
  struct Round {
    /// -1 in lanes without an angle.
    IntLanes angle_step;
    IntLanes angle_step_count;
    /// A VectorKey, or 0 in lanes without a codeword, and the round's index.
    std::array<IntLanes, 2> fields;
    Codebook codebook;
    std::array<uint32_t, kLanes> indices;
    /// The coder position after the angle in the high 16 bits, and after the codeword in the low.
    IntLanes used_eighths;
  };

  int round_count;
  std::array<Round, kMaxTraversalRounds> rounds;
};

/// The Processor of VectorQueues that searches for the planned codewords of a batch.
struct PlanSearcher {
  const Tables& tables;
  const float* const* frame_bins;
  /// One for every kLanes frames.
  ShapePlan* plans;

  HWY_INLINE void process_groups(int dimension, int vector_count,
                                 const VectorGroups<2>& groups) const {
    const auto& [keys, round_indices] = groups;
    for (int group = 0; group * kLanes < vector_count; ++group) {
      const IntLanes indices = search_codewords(tables, frame_bins, dimension, keys[group]);
      for (int lane = 0; lane < std::min(kLanes, vector_count - group * kLanes); ++lane) {
        const unsigned frame_index = VectorKey<int>{keys[group][lane]}.get_frame_index();
        plans[frame_index / kLanes]
            .rounds[round_indices[group][lane]]
            .indices[frame_index % kLanes] = indices[lane];
      }
    }
  }
};
using SearchQueues = VectorQueues<2, PlanSearcher>;

/// The Coder of a ShapeTraversal that fills a plan. With kIsCorrection it replaces a searched plan,
/// and searches at once for each codeword that changes, so that its coder positions are exact.
template <bool kIsCorrection>
struct ShapePlanner {
  const PlanSearcher& searcher;
  const AnalyzedSpectra& spectra;
  ShapePlan& plan;
  int searched_round_count;
  RangePositions positions;

  [[nodiscard]] HWY_INLINE IntLanes get_used_eighths() const {
    return positions.get_used_eighths();
  }

  HWY_INLINE IntLanes code_angle(IntLanes middle_bin, IntLanes step_count, LaneMask,
                                 LaneMask active) {
    const IntLanes step = spectra.quantize_angle(middle_bin, step_count, active);
    skip_symbol(get_triangular_interval(step, step_count), get_triangular_total(step_count),
                active);
    ShapePlan::Round& round = plan.rounds[plan.round_count];
    round.angle_step = step | ~active;
    round.angle_step_count = step_count;
    round.used_eighths = get_used_eighths() << 16;
    return step;
  }

  HWY_INLINE void code_vector(const CodedVector& vector, LaneMask active) {
    const LaneMask has_codeword = active & (vector.codebook.get_pulse_count() > 0);
    const IntLanes keys = (vector.key | spectra.frame_keys) & has_codeword;
    const IntLanes raw_bit_count = vector.codebook.get_raw_bit_count() & active;
    const IntLanes symbol = kIsCorrection
                                ? as_ints(correct_indices(keys) >> as_uints(raw_bit_count))
                                : broadcast_int(1);
    skip_symbol({symbol, broadcast_int(1)}, vector.codebook.get_symbol_count(), has_codeword);
    positions.raw_bits += raw_bit_count;
    ShapePlan::Round& round = plan.rounds[plan.round_count];
    round.fields = {keys, broadcast_int(plan.round_count++)};
    round.codebook = vector.codebook;
    round.used_eighths |= get_used_eighths();
  }

  HWY_INLINE void skip_symbol(const SymbolInterval& symbol, IntLanes total, LaneMask active) {
    const UintLanes step = positions.divide_range(total);
    positions.range = active ? positions.get_subrange(symbol, total, step) : positions.range;
    positions.normalize_range();
  }

  HWY_INLINE UintLanes correct_indices(IntLanes keys) {
    ShapePlan::Round& round = plan.rounds[plan.round_count];
    const IntLanes searched_keys =
        plan.round_count < searched_round_count ? round.fields[0] : kZeroLanes;
    for (int lane = 0; lane < kLanes; ++lane) {
      if (keys[lane] == 0 || keys[lane] == searched_keys[lane]) continue;
      const int dimension =
          searcher.tables.dimensions[VectorKey<int>{keys[lane]}.get_dimension_index()];
      round.indices[lane] = search_codewords(searcher.tables, searcher.frame_bins, dimension,
                                             broadcast_int(keys[lane]))[0];
    }
    return __builtin_bit_cast(UintLanes, round.indices);
  }
};

/// Returns false, and leaves `encoders` unusable, if a coder position differs from the plan's.
static HWY_NOINLINE bool write_planned_shapes(const ShapePlan& plan, RangeEncoders& encoders) {
  for (const ShapePlan::Round& round : std::span(plan.rounds).first(plan.round_count)) {
    encoders.write_symbol(
        get_triangular_interval(get_max(round.angle_step, 0), round.angle_step_count),
        get_triangular_total(round.angle_step_count), round.angle_step >= 0);
    const IntLanes angle_end_eighths = encoders.get_positions().get_used_eighths();
    const LaneMask has_codeword = round.fields[0] != 0;
    const IntLanes indices = as_ints(round.indices) & has_codeword;
    const IntLanes raw_bit_count = round.codebook.get_raw_bit_count() & has_codeword;
    encoders.write_symbol({as_ints(as_uints(indices) >> as_uints(raw_bit_count)), broadcast_int(1)},
                          round.codebook.get_symbol_count(), has_codeword);
    encoders.store_output();  // The round's angle shifts by up to 16 bits, and its codeword by 8.
    encoders.write_raw_bits(indices, raw_bit_count);
    if (is_any_set((angle_end_eighths << 16 | encoders.get_positions().get_used_eighths()) !=
                   round.used_eighths))
      return false;
  }
  return true;
}

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
