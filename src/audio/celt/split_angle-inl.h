#if defined(CUCKOO_CELT_SPLIT_ANGLE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_SPLIT_ANGLE_INL_H
#undef CUCKOO_CELT_SPLIT_ANGLE_INL_H
#else
#define CUCKOO_CELT_SPLIT_ANGLE_INL_H
#endif

#include "audio/celt/range_coding-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

// A vector with too many bits for one codebook is halved, and an angle of 0 to 90 degrees divides
// its norm between the halves (RFC 6716, section 4.3.4.4). The allocation depends on all of the
// arithmetic here, so its rounding is normative.

/// The even number of steps in 90 degrees: about 2^(resolution_eighths / 8).
HWY_INLINE IntLanes compute_step_count(IntLanes resolution_eighths) {
  alignas(64) static constexpr std::array<uint32_t, kMaxLanes> kPowersQ14 = {
      16384, 17866, 19483, 21247, 23170, 25267, 27554, 30048};
  const IntLanes eighths = get_min(resolution_eighths, 64);
  return ((look_up_entries<8>(kPowersQ14.data(), eighths & 7) >> (14 - (eighths >> 3))) + 1) & ~1;
}

/// Halves in frequency have an angle with a triangular distribution.
HWY_INLINE IntLanes get_triangular_total(IntLanes step_count) {
  const IntLanes peak_width = (step_count >> 1) + 1;
  return multiply_shorts(peak_width, peak_width);
}

HWY_INLINE SymbolInterval get_triangular_interval(IntLanes step, IntLanes step_count) {
  const IntLanes distance = get_min(step, step_count - step);
  const IntLanes width = distance + 1;
  const IntLanes outside = multiply_shorts(width, distance) >> 1;
  return {distance == step ? outside : get_triangular_total(step_count) - width - outside, width};
}

/// Returns the step whose triangular interval contains `value`.
HWY_INLINE IntLanes find_triangular_step(IntLanes value, IntLanes step_count) {
  const IntLanes outside = get_min(value, get_triangular_total(step_count) - 1 - value);
  const IntLanes distance =
      to_ints(compute_square_root(to_floats(get_max(outside, 0)) * 2 + 0.25F) - 0.5F);
  return outside == value ? distance : step_count - distance;
}

/// Returns (left * right + 2^14) >> 15 in the low 16 bits of each lane, and reads only those bits,
/// as signed numbers. The high bits are 0 if those of `left` are.
HWY_INLINE IntLanes multiply_q15(IntLanes left, IntLanes right) {
#if HWY_TARGET == HWY_SCALAR || HWY_TARGET == HWY_EMU128  // Their MulFixedPoint15 overflows.
  for (int lane = 0; lane < kLanes; ++lane)
    left[lane] = static_cast<int16_t>(left[lane]) * static_cast<int16_t>(right[lane]);
  return (left + (1 << 14)) >> 15 & 0xFFFF;
#else
  const hn::Repartition<int16_t, FloatTag> halves;
  return as_ints(hn::MulFixedPoint15(hn::BitCast(halves, to_highway(left)),
                                     hn::BitCast(halves, to_highway(right))));
#endif
}

/// `angle` is in 1/16384 of 90 degrees.
HWY_INLINE IntLanes compute_cosine_q15(IntLanes angle) {
  const IntLanes square = multiply_q15(2 * angle, 2 * angle);
  IntLanes sum{};
  for (const int coefficient : {-626, 8277, -7651}) sum = multiply_q15(square, sum + coefficient);
  // At 90 degrees, `square` overflows 16 bits.
  return ((1 << 15) - square + sum) & 0xFFFF & (angle != 16384);
}

/// log2(value) in 1/2048, plus a constant.
HWY_INLINE IntLanes compute_log_q11(IntLanes value) {
  const IntLanes bits = as_ints(to_floats(value));
  const IntLanes mantissa = (bits >> 9 & 0x3FFF) | 0x4000;
  return (bits >> 23 << 11) +
         multiply_q15(mantissa, multiply_q15(mantissa, broadcast_int(-2597)) + 7932);
}

struct SplitAngle {
  /// The gains of the lower and the upper half.
  IntLanes cosine_q15;
  IntLanes sine_q15;
  /// log2 of the tangent in 1/2048. At 0 and 90 degrees it is large enough to give one half the
  /// whole budget.
  IntLanes log_tangent;
};

HWY_INLINE SplitAngle dequantize_angle(IntLanes step, IntLanes step_count) {
  constexpr int kInfinity = 1 << 24;
  const IntLanes angle = divide_by_reciprocal(step << 14, 1 / to_floats(step_count));
  const IntLanes cosine = compute_cosine_q15(angle);
  const IntLanes sine = compute_cosine_q15(16384 - angle);
  const IntLanes offset = step == 0 ? -kInfinity : (step == step_count) & kInfinity;
  return {cosine, sine, compute_log_q11(sine) - compute_log_q11(cosine) + offset};
}

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
