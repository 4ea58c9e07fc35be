#if defined(CUCKOO_CELT_PVQ_DECODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_PVQ_DECODER_INL_H
#undef CUCKOO_CELT_PVQ_DECODER_INL_H
#else
#define CUCKOO_CELT_PVQ_DECODER_INL_H
#endif

#include "celt/frame_parser.h"
#include "celt/shuffle-inl.h"
#include "celt/vector_queues-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

// Throughout, rows[i] holds element i of kLanes vectors.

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

/// Extracts the elements of integer vectors from their codeword indices, first to last.
struct IndexExpander {
  Uints index;
  Ints pulses;
  int max_pulses;
  Floats squared_norm = hn::Zero(kFloats);

  /// `counts` is the row of positive_counts for the number of elements left. That number is
  /// kElementsLeft, unless it is above 3, where the row has no simple inverse.
  template <int kElementsLeft>
  HWY_INLINE Floats extract_element(const uint32_t* counts) {
    // Codewords are ordered by the sign of this element, then by the pulses left after it.
    const Ints one = hn::Set(kInts, 1);
    const Uints first_negative = look_up_lanes(counts, hn::Add(pulses, one), max_pulses + 1);
    const auto is_positive = hn::RebindMask(kInts, hn::Lt(index, first_negative));
    index = hn::Min(index, hn::Sub(index, first_negative));

    Ints pulses_left = hn::Zero(kInts);
    if constexpr (kElementsLeft > 3) {
      pulses_left = count_pulses_left(counts, index, max_pulses);
    } else if constexpr (kElementsLeft == 3) {  // 2 counts[k] = (2k - 1)^2 + 1
      const Floats root =
          hn::Sqrt(hn::ConvertTo(kFloats, hn::BitCast(kInts, hn::Add(index, index))));
      pulses_left = hn::ShiftRight<1>(hn::Add(hn::ConvertTo(kInts, root), one));
    } else if constexpr (kElementsLeft == 2) {  // counts[k] = 2k - 1
      pulses_left = hn::ShiftRight<1>(hn::Add(hn::BitCast(kInts, index), one));
    }
    index = hn::Sub(index, look_up_lanes(counts, pulses_left, max_pulses));

    const Floats element = hn::ConvertTo(
        kFloats,
        hn::IfThenElse(is_positive, hn::Sub(pulses, pulses_left), hn::Sub(pulses_left, pulses)));
    squared_norm = hn::MulAdd(element, element, squared_norm);
    pulses = pulses_left;
    return element;
  }

  /// Returns the squared norms.
  HWY_INLINE Floats extract_rows(const Tables& tables, int dimension, Floats* rows) {
    const auto& counts = tables.positive_counts;
    // An index past the end of its codebook saturates, as in libopus.
    const Uints codebook_size =
        hn::Add(look_up_lanes(counts[dimension].data(), pulses, max_pulses),
                look_up_lanes(counts[dimension].data(), hn::Add(pulses, hn::Set(kInts, 1)),
                              max_pulses + 1));
    index = hn::Min(index, hn::Sub(codebook_size, hn::Set(kUints, 1)));
    for (int left = dimension; left > 3; --left) *rows++ = extract_element<4>(counts[left].data());
    if (dimension >= 3) *rows++ = extract_element<3>(counts[3].data());
    rows[0] = extract_element<2>(counts[2].data());
    rows[1] = extract_element<1>(counts[1].data());
    return squared_norm;
  }
};

/// Converts codeword indices to integer vectors. Returns their squared norms.
HWY_INLINE Floats expand_indices(const Tables& tables, int dimension, Uints index, Ints pulses,
                                 Floats* rows) {
  // Long vectors have few pulses. A constant bound lets the compiler unroll their inner loops.
  const int max_pulses = get_max_lane(pulses);
  if (max_pulses <= 6) return IndexExpander{index, pulses, 6}.extract_rows(tables, dimension, rows);
  if (max_pulses <= 12)
    return IndexExpander{index, pulses, 12}.extract_rows(tables, dimension, rows);
  return IndexExpander{index, pulses, (max_pulses + 1) & ~1}.extract_rows(tables, dimension, rows);
}

HWY_INLINE void rotate_pair(Floats& lower, Floats& upper, Floats cosine, Floats sine) {
  const Floats rotated_upper = hn::MulAdd(sine, lower, hn::Mul(cosine, upper));
  lower = hn::NegMulAdd(sine, upper, hn::Mul(cosine, lower));
  upper = rotated_upper;
}

/// Rotates all pairs of rows that are `stride` apart, upward and then downward.
HWY_INLINE void rotate_rows(Floats* rows, int row_count, int stride, Floats cosine, Floats sine) {
  for (int i = 0; i + stride < row_count; ++i) rotate_pair(rows[i], rows[i + stride], cosine, sine);
  for (int i = row_count - 2 * stride - 1; i >= 0; --i) {
    rotate_pair(rows[i], rows[i + stride], cosine, sine);
  }
}

/// rotate_rows for a stride of 1, with the row that consecutive pairs share in a register.
HWY_INLINE void rotate_adjacent_rows(Floats* rows, int row_count, Floats cosine, Floats sine) {
  Floats shared = rows[0];
  for (int i = 0; i + 1 < row_count; ++i) {
    Floats upper = rows[i + 1];
    rotate_pair(shared, upper, cosine, sine);
    rows[i] = shared;
    shared = upper;
  }
  rows[row_count - 1] = shared;
  if (row_count < 3) return;
  shared = rows[row_count - 2];
  for (int i = row_count - 3; i >= 0; --i) {
    Floats lower = rows[i];
    rotate_pair(shared, lower, cosine, hn::Neg(sine));
    rows[i + 1] = shared;
    shared = lower;
  }
  rows[0] = shared;
}

/// Applies the spreading rotation to the lanes that have one.
HWY_INLINE void spread_pulses(int dimension, Ints pulses, Ints factors, Ints block_counts,
                              Floats* rows) {
  auto is_pending = hn::And(hn::Lt(hn::Add(pulses, pulses), hn::Set(kInts, dimension)),
                            hn::Gt(factors, hn::Zero(kInts)));
  if (hn::AllFalse(kInts, is_pending)) return;

  const Floats one = broadcast_float(1);
  const Floats size = broadcast_float(static_cast<float>(dimension));
  const Floats gain =
      hn::Div(size, hn::Add(size, hn::ConvertTo(kFloats, hn::Mul(factors, pulses))));
  const Floats angle = hn::Mul(hn::Mul(gain, gain), broadcast_float(0.78539816F));
  // The Taylor series is accurate to 4e-7, since the angle is at most 45 degrees.
  Floats series = one;
  for (const float divisor : {42.0F, 20.0F, 6.0F}) {
    series =
        hn::NegMulAdd(hn::Mul(hn::Mul(angle, angle), broadcast_float(1 / divisor)), series, one);
  }
  const Floats sine = hn::Mul(angle, series);
  const Floats cosine = hn::Sqrt(hn::NegMulAdd(sine, sine, one));

  for (int block_count = 1; !hn::AllFalse(kInts, is_pending); block_count *= 2) {
    const auto has_count = hn::And(is_pending, hn::Eq(block_counts, hn::Set(kInts, block_count)));
    if (hn::AllFalse(kInts, has_count)) continue;
    is_pending = hn::AndNot(has_count, is_pending);
    const auto mask = hn::RebindMask(kFloats, has_count);
    const int block_size = dimension / block_count;
    int stride = 1;  // sqrt(block_size), rounded.
    while (stride * (stride + 1) * block_count + block_count / 4 < dimension) ++stride;
    for (int block = 0; block < block_count; ++block) {
      Floats* block_rows = rows + block * block_size;
      if (block_size >= 8) {
        rotate_rows(block_rows, block_size, stride, hn::IfThenElse(mask, sine, one),
                    hn::IfThenElseZero(mask, cosine));
      }
      rotate_adjacent_rows(block_rows, block_size, hn::IfThenElse(mask, cosine, one),
                           hn::IfThenElseZero(mask, sine));
    }
  }
}

/// The Processor of VectorQueues that writes the scaled and spread vector of each codeword (RFC
/// 6716, sections 4.3.4.2 and 4.3.4.3) to its frame's spectrum.
struct CodewordDecoder {
  const Tables& tables;
  const ParseJob* jobs;

  /// `layouts` has the number of time blocks in its low byte, and above it f_r of section 4.3.4.3,
  /// which is 0 for no spreading.
  HWY_NOINLINE void process_group(int dimension, int lane_count,
                                  const std::array<IntLanes, 4>& fields) const {
    const auto& [keys, indices, layouts, norms] = fields;
    Floats rows[kMaxBandWidth + kLanes];
    for (int i = 0; i < kLanes; ++i) rows[dimension + i] = hn::Zero(kFloats);
    float discarded[kMaxBandWidth];
    float* outputs[kLanes];
    for (int lane = 0; lane < kLanes; ++lane) {
      const VectorKey<int> key{keys[lane]};
      outputs[lane] = &jobs[key.get_frame_index()].spectrum->bins[key.get_first_bin()];
    }
    std::fill(outputs + lane_count, outputs + kLanes, &discarded[0]);

    const Ints pulses = to_highway(get_max(VectorKey<IntLanes>{keys}.get_pulse_count(), 1));
    const Floats squared_norm =
        expand_indices(tables, dimension, hn::BitCast(kUints, to_highway(indices)), pulses, rows);
    const Floats scale = hn::Div(to_highway(as_floats(norms)), hn::Sqrt(squared_norm));
    spread_pulses(dimension, pulses, to_highway(layouts >> 8), to_highway(layouts & 0xFF), rows);

    for (int offset = 0; offset < dimension; offset += kLanes) {
      Floats square[kLanes];
      for (int i = 0; i < kLanes; ++i) square[i] = hn::Mul(rows[offset + i], scale);
      transpose_square(square);
      for (int lane = 0; lane < kLanes; ++lane)
        store_first_lanes(square[lane], dimension - offset, outputs[lane] + offset);
    }
  }
};

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
