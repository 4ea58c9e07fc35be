#if defined(CUCKOO_CELT_SHAPE_ENCODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_SHAPE_ENCODER_INL_H
#undef CUCKOO_CELT_SHAPE_ENCODER_INL_H
#else
#define CUCKOO_CELT_SHAPE_ENCODER_INL_H
#endif

#include <span>

#include "celt/pvq_encoder.h"
#include "celt/range_encoder-inl.h"
#include "celt/shape_traversal-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

// Each codebook depends on the bits used before it, which depend slightly on the earlier codewords.
// That would serialize the searches. The encoder therefore traverses the shapes twice: it plans
// them with placeholder codewords, searches across the whole batch, and then writes them.

/// The spectra of kLanes frames, and what the encoder needs to know about them.
struct AnalyzedSpectra {
  std::array<const float*, kLanes> bins;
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
    /// A VectorKey, or 0 in lanes without a codeword.
    IntLanes key;
    std::array<uint32_t, kLanes> indices;
  };

  int round_count;
  std::array<Round, kMaxTraversalRounds> rounds;
};

HWY_INLINE void add_search(VectorKey key, const float* bins, uint32_t* index_output,
                           VectorGroup& group) {
  group.add_vector(bins + key.get_first_bin(), key.get_pulse_count(), index_output);
}

/// By index into Tables::dimensions.
using VectorGroups = std::array<VectorGroup, kDimensionCount>;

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
    ShapePlan::Round& round = plan.rounds[plan.round_count++];
    round.key = vector.key & active & (vector.codebook.get_pulse_count() > 0);
    skip_symbol(broadcast_int(1), vector.codebook.get_symbol_count(), round.key != 0);
    positions.raw_bits += vector.codebook.get_raw_bit_count() & active;
  }

  HWY_INLINE void skip_symbol(IntLanes width, IntLanes total, LaneMask active) {
    const FloatLanes step = to_floats(as_ints(positions.range - 1)) / to_floats(total);
    positions.range = active ? as_uints(to_ints(step) * width) : positions.range;
    positions.normalize_range();
  }
};

/// Queues the searches for the plan's codewords, and runs those of each group that fills up.
HWY_INLINE void queue_searches(const Tables& tables, const AnalyzedSpectra& spectra,
                               ShapePlan& plan, VectorGroups& groups) {
  for (ShapePlan::Round& round : std::span(plan.rounds).first(plan.round_count)) {
    for (int lane = 0; lane < kLanes; ++lane) {
      const VectorKey key{round.key[lane]};
      VectorGroup& group = groups[key.get_dimension_index()];
      add_search(key, spectra.bins[lane], &round.indices[lane], group);
      if (group.size == kMaxLanes) [[unlikely]] {
        quantize_vectors(tables, tables.dimensions[key.get_dimension_index()], group);
      }
    }
  }
}

/// The Coder of a ShapeTraversal that writes the symbols.
struct ShapeWriter {
  const Tables& tables;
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
    const IntLanes key = vector.key & active & (vector.codebook.get_pulse_count() > 0);
    const ShapePlan::Round& round = plan.rounds[std::min(round_index++, plan.round_count - 1)];
    UintLanes indices = __builtin_bit_cast(UintLanes, round.indices);
    if (const LaneMask differs = (key != 0) & (key != round.key); is_any_set(differs))
        [[unlikely]] {
      for (int lane = 0; lane < kLanes; ++lane) {
        if (differs[lane])
          indices[lane] = find_index(tables, plan, spectra.bins[lane], lane, {key[lane]});
      }
    }
    const IntLanes raw_bit_count = vector.codebook.get_raw_bit_count() & active;
    encoders.write_symbol({as_ints(indices >> as_uints(raw_bit_count)), broadcast_int(1)},
                          vector.codebook.get_symbol_count(), key != 0);
    encoders.store_output();  // The round's angle shifts by up to 16 bits, and its codeword by 8.
    encoders.write_raw_bits(as_ints(indices), raw_bit_count);
  }

  /// Takes a codeword from another round of the plan, or else searches for it now.
  static HWY_NOINLINE uint32_t find_index(const Tables& tables, const ShapePlan& plan,
                                          const float* bins, int lane, VectorKey key) {
    for (int i = 0; i < plan.round_count; ++i) {
      if (plan.rounds[i].key[lane] == key.bits) return plan.rounds[i].indices[lane];
    }
    uint32_t index = 0;
    VectorGroup group;
    add_search(key, bins, &index, group);
    quantize_vectors(tables, tables.dimensions[key.get_dimension_index()], group);
    return index;
  }
};

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
