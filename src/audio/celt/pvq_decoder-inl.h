#if defined(CUCKOO_CELT_PVQ_DECODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_PVQ_DECODER_INL_H
#undef CUCKOO_CELT_PVQ_DECODER_INL_H
#else
#define CUCKOO_CELT_PVQ_DECODER_INL_H
#endif

#include "audio/celt/codeword_counts-inl.h"
#include "audio/celt/shuffle-inl.h"
#include "audio/celt/vector_queues-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

struct Rotation {
  FloatLanes cosine;
  FloatLanes sine;
};

/// `factors` is f_r of RFC 6716, section 4.3.4.3.
HWY_INLINE Rotation compute_spreading_rotation(int dimension, IntLanes pulses, IntLanes factors) {
  const FloatLanes gain =
      static_cast<float>(dimension) / to_floats(dimension + multiply_shorts(factors, pulses));
  const FloatLanes angle = gain * gain * 0.78539816F;
  // The Taylor series are accurate to 4e-7, since the angle is at most 45 degrees.
  const FloatLanes square = angle * angle;
  const FloatLanes sine = 1 + square * (-1.0F / 6 + square * (1.0F / 120 - square * (1.0F / 5040)));
  const FloatLanes cosine = 1.0F / 24 + square * (-1.0F / 720 + square * (1.0F / 40320));
  return {1 - 0.5F * square + square * square * cosine, angle * sine};
}

/// Decodes kGroupCount groups of codewords (RFC 6716, sections 4.3.4.2 and 4.3.4.3). Each element
/// depends on the one before it, so a second group runs in the latency of the first.
template <int kGroupCount>
class GroupDecoder {
 public:
  /// One element of every vector.
  using Row = FloatLanes[kGroupCount];

  /// `rows` is scratch space for `dimension` rows.
  HWY_INLINE GroupDecoder(int dimension, const VectorGroups<4>& groups, int first_group, Row* rows)
      : dimension_(dimension),
        keys_(groups[0] + first_group),
        indices_(groups[1] + first_group),
        layouts_(groups[2] + first_group),
        norms_(groups[3] + first_group),
        rows_(rows) {}

  /// Converts the codeword indices to integer vectors.
  HWY_INLINE void expand_indices(const Tables& tables) {
    IntLanes max_pulses{};
    for (int group = 0; group < kGroupCount; ++group) {
      squared_norms_[group] = FloatLanes{};
      pulses_left_[group] = get_pulses(group);
      max_pulses = get_max(max_pulses, pulses_left_[group]);
    }
    select_count_rows(tables, get_max_lane(to_highway(max_pulses)), *this);
    if (dimension_ >= 3) extract_row(PolynomialCounts<3>(), dimension_ - 3);
    extract_row(PolynomialCounts<2>(), dimension_ - 2);
    extract_row(PolynomialCounts<1>(), dimension_ - 1);
  }

  /// Extracts all but the last kMaxPolynomialDimension elements.
  template <int kPulseLimit>
  HWY_INLINE void visit_counts(const CountRow<kPulseLimit>* count_rows) {
    using Counts = TabulatedCounts<kPulseLimit>;
    // An index past the end of its codebook saturates, as in libopus.
    const Counts counts{count_rows[dimension_]};
    for (int group = 0; group < kGroupCount; ++group) {
      const IntLanes pulses = pulses_left_[group];
      suffix_indices_[group] = get_min(
          as_uints(indices_[group]), counts.get_count(pulses) + counts.get_next_count(pulses) - 1);
    }
    for (int left = dimension_; left > kMaxPolynomialDimension; --left)
      extract_row(Counts{count_rows[left]}, dimension_ - left);
  }

  /// Applies the spreading rotation to the lanes that have one.
  HWY_INLINE void spread_pulses() {
    IntLanes block_counts[kGroupCount];
    IntLanes all_counts{};
    for (int group = 0; group < kGroupCount; ++group) {
      all_counts |= block_counts[group] =
          layouts_[group] & 0xFF & (2 * get_pulses(group) < dimension_) & (layouts_[group] > 0xFF);
    }
    unsigned pending_counts = combine_bits(all_counts);
    if (pending_counts == 0) return;

    Rotations rotations;
    for (int group = 0; group < kGroupCount; ++group)
      rotations[group] =
          compute_spreading_rotation(dimension_, get_pulses(group), layouts_[group] >> 8);
    for (; pending_counts != 0; pending_counts &= pending_counts - 1) {
      const int log_block_count = std::countr_zero(pending_counts);
      Rotations adjacent;
      Rotations strided;
      for (int group = 0; group < kGroupCount; ++group) {
        const LaneMask mask = block_counts[group] == 1 << log_block_count;
        const auto& [cosine, sine] = rotations[group];
        adjacent[group] = {mask ? cosine : 1, mask ? sine : 0};
        strided[group] = {mask ? sine : 1, mask ? cosine : 0};
      }
      spread_blocks(log_block_count, adjacent, strided);
    }
  }

  /// Scales the vectors and writes them to their spectra. `bins` is BatchBins::base.
  HWY_INLINE void store_vectors(float* bins) const {
    Row scales;
    for (int group = 0; group < kGroupCount; ++group)
      scales[group] = as_floats(norms_[group]) / compute_square_root(squared_norms_[group]);
#pragma GCC unroll 1
    for (int group = 0; group < kGroupCount; ++group) {
      LaneOffsets offsets(VectorKey<IntLanes>{keys_[group]}.get_first_bin());
      if (dimension_ < kTileSize) {
        for (int i = 0; i < dimension_; ++i)
          hn::ScatterIndex(to_highway(rows_[i][group] * scales[group]), kFloats, bins + i,
                           to_highway(VectorKey<IntLanes>{keys_[group]}.get_first_bin()));
        continue;
      }
      // The last tile may overlap the one before it.
      for (int end = kTileSize; end < dimension_ + kTileSize; end += kTileSize) {
        const ptrdiff_t offset = std::min(end, dimension_) - kTileSize;
        Tile tile;
        for (int i = 0; i < kTileSize; ++i) tile[i] = rows_[offset + i][group] * scales[group];
        store_tile(tile, bins + offset, offsets);
      }
    }
  }

 private:
  using Rotations = Rotation[kGroupCount];

  [[nodiscard]] HWY_INLINE IntLanes get_pulses(int group) const {
    return get_max(VectorKey<IntLanes>{keys_[group]}.get_pulse_count(), 1);
  }

  /// Codewords are ordered by the sign of their first element, then by the pulses left after it.
  /// `counts` is the row for the number of elements from row_index on.
  template <typename Counts>
  HWY_INLINE void extract_row(const Counts& counts, int row_index) {
    UintLanes negative_indices[kGroupCount];
    for (int group = 0; group < kGroupCount; ++group) {
      UintLanes& index = suffix_indices_[group];
      negative_indices[group] = index - counts.get_next_count(pulses_left_[group]);
      index = get_min(index, negative_indices[group]);
    }
    IntLanes pulses_left[kGroupCount];
    counts.find_pulses(suffix_indices_, pulses_left);
    for (int group = 0; group < kGroupCount; ++group) {
      const auto is_negative_element =
          hn::Eq(to_highway(suffix_indices_[group]), to_highway(negative_indices[group]));
      suffix_indices_[group] -= counts.get_count(pulses_left[group]);
      const FloatLanes magnitude = to_floats(pulses_left_[group] - pulses_left[group]);
      squared_norms_[group] += magnitude * magnitude;
      pulses_left_[group] = pulses_left[group];
      rows_[row_index][group] =
          as_floats(as_ints(hn::IfThenElse(hn::RebindMask(kFloats, is_negative_element),
                                           to_highway(-magnitude), to_highway(magnitude))));
    }
  }

  HWY_INLINE void spread_blocks(int log_block_count, const Rotations& adjacent,
                                const Rotations& strided) {
    const int block_count = 1 << log_block_count;
    const int block_size = dimension_ >> log_block_count;
    int stride = 1;  // sqrt(block_size), rounded.
    while (stride * (stride + 1) * block_count + block_count / 4 < dimension_) ++stride;
    for (int block = 0; block < block_count; ++block) {
      Row* rows = rows_ + block * block_size;
      if (block_size >= 8) rotate_rows(rows, block_size, stride, strided);
      rotate_rows(rows, block_size, 1, adjacent);
    }
  }

  /// Rotates all pairs of rows that are `stride` apart, upward and then downward.
  static HWY_INLINE void rotate_rows(Row* rows, int row_count, int stride,
                                     const Rotations& rotations) {
    int pair_count = (row_count - 1) / stride;
    for (int first = 0; first < stride; ++first) {
      pair_count -= first + pair_count * stride >= row_count;
      rotate_chain<1>(rows + first, stride, pair_count, rotations);
      if (pair_count > 1)
        rotate_chain<-1>(rows + first + (pair_count - 1) * stride, stride, pair_count - 1,
                         rotations);
    }
  }

  /// The row that consecutive pairs share stays in registers.
  template <int kDirection>
  static HWY_INLINE void rotate_chain(Row* row, int stride, int pair_count,
                                      const Rotations& rotations) {
    Row shared;
    for (int group = 0; group < kGroupCount; ++group) shared[group] = (*row)[group];
    for (; pair_count > 0; --pair_count, row += kDirection * stride) {
      for (int group = 0; group < kGroupCount; ++group) {
        const FloatLanes cosine = rotations[group].cosine;
        const FloatLanes sine = kDirection * rotations[group].sine;
        const FloatLanes next = row[kDirection * stride][group];
        (*row)[group] = cosine * shared[group] - sine * next;
        shared[group] = sine * shared[group] + cosine * next;
      }
    }
    for (int group = 0; group < kGroupCount; ++group) (*row)[group] = shared[group];
  }

  const int dimension_;
  const IntLanes* keys_;
  const IntLanes* indices_;
  /// The number of time blocks in the low byte, and above it f_r, which is 0 for no spreading.
  const IntLanes* layouts_;
  const IntLanes* norms_;
  /// The codeword of the elements that are not extracted yet.
  UintLanes suffix_indices_[kGroupCount];
  IntLanes pulses_left_[kGroupCount];
  Row squared_norms_;
  /// Separate storage lets the compiler keep the other members in registers.
  Row* rows_;
};

/// The Processor of VectorQueues that writes the vector of each codeword to its frame's spectrum.
struct CodewordDecoder {
  const Tables& tables;
  /// BatchBins::base.
  float* bins;

  HWY_INLINE void process_groups(int dimension, int vector_count,
                                 const VectorGroups<4>& groups) const {
    int group = 0;
    for (; (group + 1) * kLanes < vector_count; group += 2)
      decode_groups<2>(dimension, groups, group);
    if (group * kLanes < vector_count) decode_groups<1>(dimension, groups, group);
  }

  template <int kGroupCount>
  HWY_NOINLINE void decode_groups(int dimension, const VectorGroups<4>& groups,
                                  int first_group) const {
    FloatLanes rows[kMaxBandWidth][kGroupCount];
    GroupDecoder<kGroupCount> decoder(dimension, groups, first_group, rows);
    decoder.expand_indices(tables);
    decoder.spread_pulses();
    decoder.store_vectors(bins);
  }
};

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
