#if defined(CUCKOO_CELT_PVQ_ENCODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_PVQ_ENCODER_INL_H
#undef CUCKOO_CELT_PVQ_ENCODER_INL_H
#else
#define CUCKOO_CELT_PVQ_ENCODER_INL_H
#endif

#include <span>

#include "audio/celt/codeword_counts-inl.h"
#include "audio/celt/shuffle-inl.h"
#include "audio/celt/vector_queues-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

/// Quantizes kGroupCount groups of kLanes vectors. Each pass over the elements has long dependency
/// chains, so a second group runs in the latency of the first.
template <int kGroupCount>
class PulseSearch {
 public:
  /// One element of every vector.
  struct Row {
    FloatLanes inputs[kGroupCount];
    FloatLanes magnitudes[kGroupCount];
    FloatLanes rounded_pulses[kGroupCount];
  };
  using ScoreRow = IntLanes[kGroupCount];
  /// Separate storage lets the compiler keep the search's members in registers.
  struct Workspace {
    Row rows[kMaxBandWidth];
    /// At most `dimension` pulses are missing, and each appends its element's next score.
    ScoreRow scores[2 * kMaxBandWidth + 2];
  };

  HWY_INLINE PulseSearch(int dimension, const IntLanes* keys, Workspace& workspace)
      : dimension_(dimension), keys_(keys), rows_(workspace.rows), scores_(workspace.scores) {}

  /// `bins` is BatchBins::base.
  HWY_INLINE void load_inputs(const float* bins) {
#pragma GCC unroll 1
    for (int group = 0; group < kGroupCount; ++group) {
      LaneOffsets offsets(VectorKey<IntLanes>{keys_[group]}.get_first_bin());
      for (ptrdiff_t offset = 0; offset < dimension_; offset += kTileSize) {
        Tile tile;
        load_tile(bins + offset, offsets, tile);
        for (int i = 0; i < kTileSize; ++i) rows_[offset + i].inputs[group] = tile[i];
      }
    }
  }

  /// Projects onto the pyramid, rounding down, and scores each element for the missing pulses.
  HWY_INLINE void round_down() {
    FloatLanes scales[kGroupCount];
    // The bias gives a direction to a vector of zeros.
    for (int group = 0; group < kGroupCount; ++group)
      scales[group] = rows_[0].magnitudes[group] = get_magnitude(rows_[0].inputs[group]) + 1e-20F;
    for (Row& row : get_rows().subspan(1)) {
      for (int group = 0; group < kGroupCount; ++group)
        scales[group] += row.magnitudes[group] = get_magnitude(row.inputs[group]);
    }

    FloatLanes missing[kGroupCount];
    FloatLanes input_energies[kGroupCount]{};
    FloatLanes rounding_energies[kGroupCount]{};
    for (int group = 0; group < kGroupCount; ++group) {
      missing[group] = to_floats(get_pulse_count(group));
      scales[group] = (missing[group] + 0.9F) / scales[group];
    }
    for (Row& row : get_rows()) {
      for (int group = 0; group < kGroupCount; ++group) {
        const FloatLanes magnitude = row.magnitudes[group] * scales[group];
        const FloatLanes pulses = as_floats(as_ints(hn::Floor(to_highway(magnitude))));
        const FloatLanes fraction = magnitude - pulses;
        row.rounded_pulses[group] = pulses;
        missing[group] -= pulses;
        input_energies[group] += magnitude * magnitude;
        rounding_energies[group] += fraction * (1 - fraction);
      }
    }
    for (int group = 0; group < kGroupCount; ++group) {
      missing_[group] = to_ints(missing[group]);
      // What one pulse will stand for: the input's norm over the codeword's expected norm.
      scales[group] /= compute_square_root(input_energies[group] /
                                           (input_energies[group] + rounding_energies[group]));
    }
    score_elements(scales);
  }

  /// Gives the missing pulses to the highest scores, two in each pass.
  HWY_INLINE void find_thresholds() {
    for (IntLanes& threshold : thresholds_) threshold = broadcast_int(kMaxScore);
    const int max_missing =
        get_max_lane(to_highway(get_max(missing_[0], missing_[kGroupCount - 1])));
    for (int added = 0; added < max_missing; added += 2) {
      // The two smallest distances below the threshold. That of any other score wraps around.
      UintLanes limits[kGroupCount];
      UintLanes nearest[kGroupCount];
      UintLanes second[kGroupCount];
      for (int group = 0; group < kGroupCount; ++group) {
        limits[group] = as_uints(thresholds_[group]) - 1;
        nearest[group] = limits[group] - as_uints(scores_[0][group]);
        second[group] = ~UintLanes{};
      }
      ScoreRow* end = scores_ + dimension_ + added;
      for (ScoreRow* scores = scores_ + 1; scores != end; ++scores) {
        for (int group = 0; group < kGroupCount; ++group) {
          const UintLanes distance = limits[group] - as_uints((*scores)[group]);
          second[group] = get_min(second[group], get_max(nearest[group], distance));
          nearest[group] = get_min(nearest[group], distance);
        }
      }
      for (int group = 0; group < kGroupCount; ++group) {
        const UintLanes distances[] = {nearest[group],
                                       get_min(second[group], nearest[group] + kPulseScore)};
        for (int i = 0; i < 2; ++i) {
          thresholds_[group] = missing_[group] > added + i ? as_ints(limits[group] - distances[i])
                                                           : thresholds_[group];
          end[i][group] = thresholds_[group] - kPulseScore;
        }
      }
    }
  }

  /// Writes the codeword indices (RFC 6716, section 4.3.4.2), which sum over the elements from the
  /// last to the first.
  HWY_INLINE void compute_indices(const Tables& tables, IntLanes* indices) {
    for (IntLanes& threshold : thresholds_) threshold -= kPulseScore;
    add_element(PolynomialCounts<1>(), dimension_ - 1);
    add_element(PolynomialCounts<2>(), dimension_ - 2);
    if (dimension_ >= 3) add_element(PolynomialCounts<3>(), dimension_ - 3);
    select_count_rows(
        tables,
        get_max_lane(to_highway(get_max(get_pulse_count(0), get_pulse_count(kGroupCount - 1)))),
        *this);
    for (int group = 0; group < kGroupCount; ++group) indices[group] = as_ints(indices_[group]);
  }

  /// Adds all but the last kMaxPolynomialDimension elements to the indices.
  template <int kPulseLimit>
  HWY_INLINE void visit_counts(const CountRow<kPulseLimit>* count_rows) {
    for (ptrdiff_t length = kMaxPolynomialDimension + 1; length <= dimension_; ++length)
      add_element(TabulatedCounts<kPulseLimit>{count_rows[length]}, dimension_ - length);
  }

 private:
  // To first order, a pulse raises the cosine to the input in proportion to its element's residual,
  // scale * magnitude - pulses. A score is that in fixed point. Its low byte is the element's
  // index, which breaks ties.
  static constexpr int kPulseScore = 1 << 24;
  static constexpr int kMaxScore = 1 << 30;

  [[nodiscard]] HWY_INLINE std::span<Row> get_rows() const { return {rows_, rows_ + dimension_}; }
  [[nodiscard]] HWY_INLINE IntLanes get_pulse_count(int group) const {
    return VectorKey<IntLanes>{keys_[group]}.get_pulse_count();
  }

  HWY_INLINE void score_elements(const FloatLanes* scales) {
    // The bias puts residuals under 64 into one binade, where a float's low bits are fixed-point.
    constexpr float kBias = 192;
    UintLanes offset = UintLanes{} - (std::bit_cast<uint32_t>(kBias) << 8);
    for (ptrdiff_t i = 0; i < dimension_; ++i, offset += 1) {
      for (int group = 0; group < kGroupCount; ++group) {
        const FloatLanes biased =
            rows_[i].magnitudes[group] * scales[group] + (kBias - rows_[i].rounded_pulses[group]);
        scores_[i][group] = as_ints((as_uints(as_ints(biased)) << 8) + offset);
      }
    }
  }

  template <typename Counts>
  HWY_INLINE void add_element(const Counts& counts, ptrdiff_t row_index) {
    const Row& row = rows_[row_index];
#pragma GCC unroll 2
    for (int group = 0; group < kGroupCount; ++group) {
      const IntLanes pulses = to_ints(row.rounded_pulses[group]) +
                              get_max((scores_[row_index][group] - thresholds_[group]) >> 24, 0);
      indices_[group] += counts.get_count(suffix_pulses_[group]);
      suffix_pulses_[group] += pulses;
      const LaneMask is_negative_element = is_negative(as_ints(row.inputs[group]) & -pulses);
      indices_[group] +=
          counts.get_next_count(suffix_pulses_[group]) & as_uints(is_negative_element);
    }
  }

  const ptrdiff_t dimension_;
  const IntLanes* keys_;
  Row* rows_;
  ScoreRow* scores_;
  IntLanes missing_[kGroupCount];
  /// The lowest score that has got a pulse.
  IntLanes thresholds_[kGroupCount];
  IntLanes suffix_pulses_[kGroupCount]{};
  UintLanes indices_[kGroupCount]{};
};

/// Searches for a codeword in the direction of each vector of kGroupCount groups of `keys`.
template <int kGroupCount>
HWY_NOINLINE void search_codewords(const Tables& tables, const float* bins, int dimension,
                                   const IntLanes* keys, IntLanes* indices) {
  typename PulseSearch<kGroupCount>::Workspace workspace;
  PulseSearch<kGroupCount> search(dimension, keys, workspace);
  search.load_inputs(bins);
  search.round_down();
  search.find_thresholds();
  search.compute_indices(tables, indices);
}

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
