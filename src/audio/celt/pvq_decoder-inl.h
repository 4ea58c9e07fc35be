#if defined(CUCKOO_CELT_PVQ_DECODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_PVQ_DECODER_INL_H
#undef CUCKOO_CELT_PVQ_DECODER_INL_H
#else
#define CUCKOO_CELT_PVQ_DECODER_INL_H
#endif

#include "audio/celt/frame_parser.h"
#include "audio/celt/shuffle-inl.h"
#include "audio/celt/vector_queues-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

/// Returns the largest k with counts[k] <= index. max_pulses is an even upper bound.
HWY_INLINE Ints count_pulses_left(const uint32_t* counts, Uints index, int max_pulses) {
  // Two sums halve the dependency chain.
  Ints sums[2] = {hn::Set(kInts, max_pulses), hn::Zero(kInts)};
  for (int k = 1; k <= max_pulses; k += 2) {
    for (int i = 0; i < 2; ++i) {
      const auto is_below = hn::RebindMask(kInts, hn::Lt(index, hn::Set(kUints, counts[k + i])));
      sums[i] = hn::IfThenElse(is_below, hn::Sub(sums[i], hn::Set(kInts, 1)), sums[i]);
    }
  }
  return hn::Add(sums[0], sums[1]);
}

/// count_pulses_left for a max_pulses of 4n + 3. It compares every fourth count, then bisects.
HWY_INLINE Ints bisect_pulses_left(const uint32_t* counts, Uints index, int max_pulses) {
  const UintLanes limit = as_uints(as_ints(index));
  IntLanes pulses{};
  for (int k = 4; k <= max_pulses; k += 4) pulses = counts[k] <= limit ? pulses + 4 : pulses;
  for (const int step : {2, 1}) {
    const Uints count = look_up_lanes(counts, to_highway(pulses + step), max_pulses);
    pulses = as_uints(as_ints(count)) <= limit ? pulses + step : pulses;
  }
  return to_highway(pulses);
}

/// Returns counts[pulses]. Rows 1 to 3 of positive_counts are polynomials.
template <int kElementsLeft>
HWY_INLINE Uints get_positive_count(const uint32_t* counts, Ints pulses, int max_pulses) {
  if (kElementsLeft > 3) return look_up_lanes(counts, pulses, max_pulses);
  const IntLanes k = as_ints(pulses);
  const IntLanes count =
      kElementsLeft == 1
          ? get_min(k, 1)
          : (kElementsLeft == 2 ? get_max(k + k - 1, 0) : 2 * k * (k - 1) + get_min(k, 1));
  return hn::BitCast(kUints, to_highway(count));
}

/// Extracts the elements of integer vectors from their codeword indices, first to last.
struct IndexExpander {
  Uints index;
  Ints pulses;
  Floats squared_norm;

  /// `counts` is the row of positive_counts for the number of elements left. That number is
  /// kElementsLeft, unless it is above 3, where the row has no simple inverse.
  template <int kElementsLeft>
  HWY_INLINE Floats extract_element(const uint32_t* counts, int max_pulses) {
    // Codewords are ordered by the sign of this element, then by the pulses left after it.
    const Ints one = hn::Set(kInts, 1);
    const Uints first_negative =
        get_positive_count<kElementsLeft>(counts, hn::Add(pulses, one), max_pulses + 1);
    const auto is_positive = hn::RebindMask(kInts, hn::Lt(index, first_negative));
    index = hn::Min(index, hn::Sub(index, first_negative));

    Ints pulses_left = hn::Zero(kInts);
    if constexpr (kElementsLeft > 3) {
      pulses_left = max_pulses <= 12 ? count_pulses_left(counts, index, max_pulses)
                                     : bisect_pulses_left(counts, index, max_pulses | 3);
    } else if constexpr (kElementsLeft == 3) {  // 2 counts[k] = (2k - 1)^2 + 1
      const Floats root =
          hn::Sqrt(hn::ConvertTo(kFloats, hn::BitCast(kInts, hn::Add(index, index))));
      pulses_left = hn::ShiftRight<1>(hn::Add(hn::ConvertTo(kInts, root), one));
    } else if constexpr (kElementsLeft == 2) {  // counts[k] = 2k - 1
      pulses_left = hn::ShiftRight<1>(hn::Add(hn::BitCast(kInts, index), one));
    }
    index = hn::Sub(index, get_positive_count<kElementsLeft>(counts, pulses_left, max_pulses));

    const Floats element = hn::ConvertTo(
        kFloats,
        hn::IfThenElse(is_positive, hn::Sub(pulses, pulses_left), hn::Sub(pulses_left, pulses)));
    squared_norm = hn::MulAdd(element, element, squared_norm);
    pulses = pulses_left;
    return element;
  }

  /// An index past the end of its codebook saturates, as in libopus.
  HWY_INLINE void limit_index(const uint32_t* counts, int max_pulses) {
    const Uints codebook_size =
        hn::Add(look_up_lanes(counts, pulses, max_pulses),
                look_up_lanes(counts, hn::Add(pulses, hn::Set(kInts, 1)), max_pulses + 1));
    index = hn::Min(index, hn::Sub(codebook_size, hn::Set(kUints, 1)));
  }
};

struct Rotation {
  FloatLanes cosine;
  FloatLanes sine;
};

/// `factors` is f_r of RFC 6716, section 4.3.4.3.
HWY_INLINE Rotation compute_spreading_rotation(int dimension, IntLanes pulses, IntLanes factors) {
  const FloatLanes gain = static_cast<float>(dimension) / to_floats(dimension + factors * pulses);
  const FloatLanes angle = gain * gain * 0.78539816F;
  // The Taylor series is accurate to 4e-7, since the angle is at most 45 degrees.
  FloatLanes series = FloatLanes{} + 1;
  for (const float divisor : {42.0F, 20.0F, 6.0F})
    series = 1 - angle * angle * (1 / divisor) * series;
  const FloatLanes sine = angle * series;
  return {compute_square_root(1 - sine * sine), sine};
}

/// Decodes kGroupCount groups of codewords (RFC 6716, sections 4.3.4.2 and 4.3.4.3). Each element
/// depends on the one before it, so a second group runs in the latency of the first.
template <int kGroupCount>
class GroupDecoder {
 public:
  HWY_INLINE GroupDecoder(int dimension, const VectorGroups<4>& groups, int first_group)
      : dimension_(dimension),
        keys_(groups[0] + first_group),
        indices_(groups[1] + first_group),
        layouts_(groups[2] + first_group),
        norms_(groups[3] + first_group) {}

  /// Converts the codeword indices to integer vectors.
  HWY_INLINE void expand_indices(const Tables& tables) {
    // Long vectors have few pulses. A constant bound lets the compiler unroll their inner loops.
    const int max_pulses =
        get_max_lane(to_highway(get_max(get_pulses(0), get_pulses(kGroupCount - 1))));
    if (max_pulses <= 6) {
      extract_rows(tables, 6);
    } else if (max_pulses <= 12) {
      extract_rows(tables, 12);
    } else if (max_pulses <= 30) {
      extract_rows(tables, 30);
    } else {
      extract_rows(tables, max_pulses);
    }
  }

  /// Applies the spreading rotation to the lanes that have one.
  HWY_INLINE void spread_pulses() {
    IntLanes block_counts[kGroupCount];
    for (int group = 0; group < kGroupCount; ++group)
      block_counts[group] =
          layouts_[group] & 0xFF & (2 * get_pulses(group) < dimension_) & (layouts_[group] > 0xFF);
    unsigned pending_counts = combine_bits(block_counts[0] | block_counts[kGroupCount - 1]);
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

  /// Scales the first vector_count vectors and writes them to their spectra.
  HWY_INLINE void store_vectors(const ParseJob* jobs, int vector_count) const {
#pragma GCC unroll 1
    for (int group = 0; group < kGroupCount; ++group, vector_count -= kLanes) {
      float discarded[kMaxBandWidth];
      float* outputs[kLanes];
      for (int lane = 0; lane < kLanes; ++lane) {
        const VectorKey<int> key{keys_[group][lane]};
        outputs[lane] = &jobs[key.get_frame_index()].spectrum->bins[key.get_first_bin()];
      }
      if (vector_count < kLanes) std::fill(outputs + vector_count, outputs + kLanes, &discarded[0]);
      for (int offset = 0; offset < dimension_; offset += kLanes) {
        FloatLanes square[kLanes];
        for (int i = 0; i < kLanes; ++i)
          square[i] = rows_[std::min(offset + i, dimension_ - 1)][group] * scales_[group];
        transpose_square(square);
        for (int lane = 0; lane < kLanes; ++lane)
          store_first_lanes(to_highway(square[lane]), dimension_ - offset, outputs[lane] + offset);
      }
    }
  }

 private:
  /// One element of every vector.
  using Row = FloatLanes[kGroupCount];
  using Rotations = Rotation[kGroupCount];

  [[nodiscard]] HWY_INLINE IntLanes get_pulses(int group) const {
    return get_max(VectorKey<IntLanes>{keys_[group]}.get_pulse_count(), 1);
  }

  HWY_INLINE void extract_rows(const Tables& tables, int max_pulses) {
    const int dimension = dimension_;
    const auto& counts = tables.positive_counts;
    IndexExpander expanders[kGroupCount];
#pragma GCC unroll 2
    for (int group = 0; group < kGroupCount; ++group) {
      expanders[group] = {hn::BitCast(kUints, to_highway(indices_[group])),
                          to_highway(get_pulses(group)), hn::Zero(kFloats)};
      expanders[group].limit_index(counts[dimension].data(), max_pulses);
    }
    Row* end = rows_ + dimension;
    for (int left = dimension; left > 3; --left)
      extract_row<4>(expanders, counts[left], max_pulses, end[-left]);
    if (dimension >= 3) extract_row<3>(expanders, counts[3], max_pulses, end[-3]);
    extract_row<2>(expanders, counts[2], max_pulses, end[-2]);
    extract_row<1>(expanders, counts[1], max_pulses, end[-1]);
    for (int group = 0; group < kGroupCount; ++group)
      scales_[group] =
          as_floats(norms_[group]) / as_floats(as_ints(hn::Sqrt(expanders[group].squared_norm)));
  }

  template <int kElementsLeft>
  static HWY_INLINE void extract_row(IndexExpander* expanders, const Tables::CountRow& counts,
                                     int max_pulses, Row& row) {
#pragma GCC unroll 2
    for (int group = 0; group < kGroupCount; ++group)
      row[group] = as_floats(
          as_ints(expanders[group].extract_element<kElementsLeft>(counts.data(), max_pulses)));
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
  Row scales_;
  Row rows_[kMaxBandWidth];
};

/// The Processor of VectorQueues that writes the vector of each codeword to its frame's spectrum.
struct CodewordDecoder {
  const Tables& tables;
  const ParseJob* jobs;

  HWY_INLINE void process_groups(int dimension, int vector_count,
                                 const VectorGroups<4>& groups) const {
    int group = 0;
    for (; (group + 1) * kLanes < vector_count; group += 2)
      decode_groups<2>(dimension, vector_count, groups, group);
    if (group * kLanes < vector_count) decode_groups<1>(dimension, vector_count, groups, group);
  }

  template <int kGroupCount>
  HWY_NOINLINE void decode_groups(int dimension, int vector_count, const VectorGroups<4>& groups,
                                  int first_group) const {
    GroupDecoder<kGroupCount> decoder(dimension, groups, first_group);
    decoder.expand_indices(tables);
    decoder.spread_pulses();
    decoder.store_vectors(jobs, vector_count - first_group * kLanes);
  }
};

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
