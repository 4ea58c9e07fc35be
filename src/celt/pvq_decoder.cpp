#include "celt/pvq_decoder.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "celt/pvq_decoder.cpp"
#include <hwy/foreach_target.h>

#include "celt/simd-inl.h"

// Throughout, rows[i] holds element i of kLanes vectors.
HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {
namespace {

/// Converts codeword indices to integer vectors. Returns their squared norms.
HWY_INLINE Floats expand_indices(const Tables& tables, int dimension, Uints index, Ints pulses,
                                 Floats* rows) {
  const int max_pulses = get_max_lane(pulses);
  const int scan_limit = (max_pulses + 1) & ~1;
  const Ints one = hn::Set(kInts, 1);
  Floats squared_norm = hn::Zero(kFloats);
  for (int i = 0; i < dimension; ++i) {
    const uint32_t* counts = tables.positive_counts[dimension - i].data();
    // Codewords are ordered by the sign of this element, then by the pulses left after it.
    const Uints first_negative = look_up_lanes(counts, hn::Add(pulses, one), max_pulses + 1);
    const auto is_positive = hn::RebindMask(kInts, hn::Lt(index, first_negative));
    index = hn::Min(index, hn::Sub(index, first_negative));

    Ints odd_count = hn::Set(kInts, scan_limit);
    Ints even_count = hn::Zero(kInts);
    for (int k = 1; k <= scan_limit; k += 2) {
      const auto is_below_odd = hn::RebindMask(kInts, hn::Lt(index, hn::Set(kUints, counts[k])));
      const auto is_below_even =
          hn::RebindMask(kInts, hn::Lt(index, hn::Set(kUints, counts[k + 1])));
      odd_count = hn::IfThenElse(is_below_odd, hn::Sub(odd_count, one), odd_count);
      even_count = hn::IfThenElse(is_below_even, hn::Sub(even_count, one), even_count);
    }
    const Ints pulses_left = hn::Add(odd_count, even_count);
    index = hn::Sub(index, look_up_lanes(counts, pulses_left, max_pulses));

    rows[i] = hn::ConvertTo(kFloats, hn::IfThenElse(is_positive, hn::Sub(pulses, pulses_left),
                                                    hn::Sub(pulses_left, pulses)));
    squared_norm = hn::MulAdd(rows[i], rows[i], squared_norm);
    pulses = pulses_left;
  }
  return squared_norm;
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
      rotate_rows(block_rows, block_size, 1, hn::IfThenElse(mask, cosine, one),
                  hn::IfThenElseZero(mask, sine));
    }
  }
}

void decode_codewords(const Tables& tables, int dimension, CodewordGroup& group) {
  Floats rows[kMaxBandWidth + kLanes];
  float discarded[kMaxBandWidth];
  for (int lane = group.size; lane < kMaxLanes; ++lane) {
    group.indices[lane] = 0;
    group.pulse_counts[lane] = 1;
    group.spread_factors[lane] = 0;
    group.outputs[lane] = discarded;
  }
  for (int i = 0; i < kLanes; ++i) rows[dimension + i] = hn::Zero(kFloats);

  for (int first = 0; first < group.size; first += kLanes) {
    const Ints pulses = hn::Load(kInts, &group.pulse_counts[first]);
    const Floats squared_norm =
        expand_indices(tables, dimension, hn::Load(kUints, &group.indices[first]), pulses, rows);
    const Floats scale = hn::Div(hn::Load(kFloats, &group.norms[first]), hn::Sqrt(squared_norm));
    spread_pulses(dimension, pulses, hn::Load(kInts, &group.spread_factors[first]),
                  hn::Load(kInts, &group.block_counts[first]), rows);

    for (int offset = 0; offset < dimension; offset += kLanes) {
      Floats square[kLanes];
      for (int i = 0; i < kLanes; ++i) square[i] = hn::Mul(rows[offset + i], scale);
      transpose_square(square);
      const auto mask = hn::FirstN(kFloats, std::min(dimension - offset, kLanes));
      for (int lane = 0; lane < kLanes; ++lane) {
        hn::BlendedStore(square[lane], mask, kFloats, group.outputs[first + lane] + offset);
      }
    }
  }
  group.size = 0;
}

}  // namespace
}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace cuckoo::celt {

HWY_EXPORT(decode_codewords);
void decode_codewords(const Tables& tables, int dimension, CodewordGroup& group) {
  HWY_DYNAMIC_DISPATCH(decode_codewords)(tables, dimension, group);
}

}  // namespace cuckoo::celt
#endif
