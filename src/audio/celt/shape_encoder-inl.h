#if defined(CUCKOO_CELT_SHAPE_ENCODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_SHAPE_ENCODER_INL_H
#undef CUCKOO_CELT_SHAPE_ENCODER_INL_H
#else
#define CUCKOO_CELT_SHAPE_ENCODER_INL_H
#endif

#include <span>

#include "audio/celt/pvq_encoder-inl.h"
#include "audio/celt/range_encoder-inl.h"
#include "audio/celt/shape_traversal-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

// Each codebook depends on the bits used before it, which depend slightly on the earlier codewords.
// That would serialize the searches. The encoder therefore traverses the shapes twice: it plans
// them with placeholder codewords, searches across the whole batch, and then writes them.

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

/// The codewords of each round of a traversal.
struct ShapePlan {
  struct Round {
    /// A VectorKey, or 0 in lanes without a codeword, and the round's index.
    std::array<IntLanes, 2> fields;
    std::array<uint32_t, kLanes> indices;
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

/// The Coder of a ShapeTraversal that only advances the coder position, and fills the plan's keys.
struct ShapePlanner {
  const AnalyzedSpectra& spectra;

  ShapePlan& plan;
  RangePositions positions;

  [[nodiscard]] HWY_INLINE IntLanes get_used_eighths() const {
    return positions.get_used_eighths();
  }

  HWY_INLINE IntLanes code_angle(IntLanes middle_bin, IntLanes step_count, LaneMask,
                                 LaneMask active) {
    const IntLanes step = spectra.quantize_angle(middle_bin, step_count, active);
    skip_symbol(get_triangular_interval(step, step_count).width, get_triangular_total(step_count),
                active);
    return step;
  }

  HWY_INLINE void code_vector(const CodedVector& vector, LaneMask active) {
    const IntLanes key =
        (vector.key | spectra.frame_keys) & active & (vector.codebook.get_pulse_count() > 0);
    plan.rounds[plan.round_count].fields = {key, broadcast_int(plan.round_count)};
    ++plan.round_count;
    skip_symbol(broadcast_int(1), vector.codebook.get_symbol_count(), key != 0);
    positions.raw_bits += vector.codebook.get_raw_bit_count() & active;
  }

  HWY_INLINE void skip_symbol(IntLanes width, IntLanes total, LaneMask active) {
    const FloatLanes step = to_floats(as_ints(positions.range - 1)) / to_floats(total);
    positions.range = active ? as_uints(to_ints(step) * width) : positions.range;
    positions.normalize_range();
  }
};

/// The Coder of a ShapeTraversal that writes the symbols.
struct ShapeWriter {
  const PlanSearcher& searcher;
  const AnalyzedSpectra& spectra;
  const ShapePlan& plan;
  RangeEncoders& encoders;
  int round_index = 0;

  [[nodiscard]] HWY_INLINE IntLanes get_used_eighths() const {
    return encoders.get_positions().get_used_eighths();
  }

  HWY_INLINE IntLanes code_angle(IntLanes middle_bin, IntLanes step_count, LaneMask,
                                 LaneMask active) {
    const IntLanes step = spectra.quantize_angle(middle_bin, step_count, active);
    encoders.write_symbol(get_triangular_interval(step, step_count),
                          get_triangular_total(step_count), active);
    return step;
  }

  HWY_INLINE void code_vector(const CodedVector& vector, LaneMask active) {
    const IntLanes key =
        (vector.key | spectra.frame_keys) & active & (vector.codebook.get_pulse_count() > 0);
    const ShapePlan::Round& round = plan.rounds[std::min(round_index++, plan.round_count - 1)];
    UintLanes indices = __builtin_bit_cast(UintLanes, round.indices);
    if (const LaneMask differs = (key != 0) & (key != round.fields[0]); is_any_set(differs))
        [[unlikely]] {
      for (int lane = 0; lane < kLanes; ++lane) {
        if (differs[lane]) indices[lane] = find_index(searcher, plan, lane, {key[lane]});
      }
    }
    const IntLanes raw_bit_count = vector.codebook.get_raw_bit_count() & active;
    encoders.write_symbol({as_ints(indices >> as_uints(raw_bit_count)), broadcast_int(1)},
                          vector.codebook.get_symbol_count(), key != 0);
    encoders.store_output();  // The round's angle shifts by up to 16 bits, and its codeword by 8.
    encoders.write_raw_bits(as_ints(indices), raw_bit_count);
  }

  /// Takes a codeword from another round of the plan, or else searches for it now.
  static HWY_NOINLINE uint32_t find_index(const PlanSearcher& searcher, const ShapePlan& plan,
                                          int lane, VectorKey<int> key) {
    for (int i = 0; i < plan.round_count; ++i) {
      if (plan.rounds[i].fields[0][lane] == key.bits) return plan.rounds[i].indices[lane];
    }
    return search_codewords(searcher.tables, searcher.frame_bins,
                            searcher.tables.dimensions[key.get_dimension_index()],
                            broadcast_int(key.bits))[0];
  }
};

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
