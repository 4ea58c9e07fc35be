#include "celt/pvq_encoder.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "celt/pvq_encoder.cpp"
#include <hwy/foreach_target.h>

#include "celt/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {
namespace {

/// Quantizes kLanes vectors at once. Element i of each array holds element i of all of them.
class PulseSearch {
 public:
  HWY_INLINE void load_vectors(const float* const* inputs, int dimension) {
    dimension_ = dimension;
    for (int offset = 0; offset < dimension; offset += kLanes) {
      Floats square[kLanes];
      for (int lane = 0; lane < kLanes; ++lane)
        square[lane] = hn::LoadU(kFloats, inputs[lane] + offset);
      transpose_square(square);
      for (int i = 0; i < kLanes; ++i) inputs_[offset + i] = square[i];
    }
  }

  /// Projects onto the pyramid, rounding down, then adds the missing pulses one at a time.
  HWY_INLINE void place_pulses(Floats pulse_count) {
    const Floats zero = hn::Zero(kFloats);
    const Floats one = broadcast_float(1);
    // The bias gives a direction to a vector of zeros.
    inputs_[0] = hn::CopySign(hn::Add(hn::Abs(inputs_[0]), broadcast_float(1e-20F)), inputs_[0]);
    Floats sum = zero;
    for (int i = 0; i < dimension_; ++i) sum = hn::Add(sum, hn::Abs(inputs_[i]));
    const Floats scale = hn::Div(hn::Add(pulse_count, broadcast_float(0.9F)), sum);

    Floats missing = pulse_count;
    Floats correlation = zero;
    Floats energy = zero;
    for (int i = 0; i < dimension_; ++i) {
      magnitudes_[i] = hn::Mul(hn::Abs(inputs_[i]), scale);
      pulses_[i] = hn::Floor(magnitudes_[i]);
      missing = hn::Sub(missing, pulses_[i]);
      correlation = hn::MulAdd(pulses_[i], magnitudes_[i], correlation);
      energy = hn::MulAdd(pulses_[i], pulses_[i], energy);
    }

    for (int round = get_max_lane(hn::ConvertTo(kInts, missing)); round > 0; --round) {
      const Ints best =
          find_best_element(hn::Div(correlation, hn::Add(energy, broadcast_float(0.75F))));
      const Ints target =
          hn::IfThenElse(hn::RebindMask(kInts, hn::Gt(missing, zero)), best, hn::Set(kInts, -1));
      Floats magnitude = zero;
      Floats old_pulses = zero;
      Ints position = hn::Zero(kInts);
      for (int i = 0; i < dimension_; ++i) {
        const auto is_target = hn::RebindMask(kFloats, hn::Eq(target, position));
        magnitude = hn::IfThenElse(is_target, magnitudes_[i], magnitude);
        old_pulses = hn::IfThenElse(is_target, pulses_[i], old_pulses);
        pulses_[i] = hn::Add(pulses_[i], hn::IfThenElseZero(is_target, one));
        position = hn::Add(position, hn::Set(kInts, 1));
      }
      correlation = hn::Add(correlation, magnitude);
      energy = hn::Add(hn::Add(energy, one), hn::Add(old_pulses, old_pulses));
      missing = hn::Sub(missing, one);
    }
  }

  [[nodiscard]] HWY_INLINE Uints compute_indices(const Tables& tables, int max_pulses) const {
    Uints index = hn::Zero(kUints);
    Ints suffix_pulses = hn::Zero(kInts);
    for (int i = dimension_ - 1; i >= 0; --i) {
      const uint32_t* counts = tables.positive_counts[dimension_ - i].data();
      index = hn::Add(index, look_up_lanes(counts, suffix_pulses, max_pulses));
      suffix_pulses = hn::Add(suffix_pulses, hn::ConvertTo(kInts, pulses_[i]));
      const auto is_negative =
          hn::And(hn::Lt(inputs_[i], hn::Zero(kFloats)), hn::Gt(pulses_[i], hn::Zero(kFloats)));
      const Uints first_negative =
          look_up_lanes(counts, hn::Add(suffix_pulses, hn::Set(kInts, 1)), max_pulses + 1);
      index =
          hn::Add(index, hn::IfThenElseZero(hn::RebindMask(kUints, is_negative), first_negative));
    }
    return index;
  }

 private:
  /// To first order, a pulse raises the cosine to the input in proportion to the element's
  /// residual, magnitude - step * pulses. The low byte of each score carries the element's index.
  [[nodiscard]] HWY_INLINE Ints find_best_element(Floats step) const {
    const Ints index_mask = hn::Set(kInts, 0xFF);
    Floats best = broadcast_float(-1e30F);
    Ints position = hn::Zero(kInts);
    for (int i = 0; i < dimension_; ++i) {
      const Ints residual = hn::BitCast(
          kInts, hn::NegMulAdd(step, pulses_[i], hn::Add(magnitudes_[i], broadcast_float(4))));
      best =
          hn::Max(best, hn::BitCast(kFloats, hn::OrAnd(position, residual, hn::Not(index_mask))));
      position = hn::Add(position, hn::Set(kInts, 1));
    }
    return hn::And(hn::BitCast(kInts, best), index_mask);
  }

  Floats inputs_[kMaxBandWidth];
  Floats magnitudes_[kMaxBandWidth];
  Floats pulses_[kMaxBandWidth];
  int dimension_;
};

void quantize_vectors(const Tables& tables, int dimension, VectorGroup& group) {
  for (int lane = group.size; lane < kMaxLanes; ++lane) {
    group.inputs[lane] = group.inputs[0];
    group.pulse_counts[lane] = 0;
  }
  for (int first = 0; first < group.size; first += kLanes) {
    const Ints pulse_counts = hn::Load(kInts, &group.pulse_counts[first]);
    PulseSearch search;
    search.load_vectors(&group.inputs[first], dimension);
    search.place_pulses(hn::ConvertTo(kFloats, pulse_counts));
    HWY_ALIGN uint32_t indices[kLanes];
    hn::Store(search.compute_indices(tables, get_max_lane(pulse_counts)), kUints, indices);
    for (int lane = 0; lane < std::min(kLanes, group.size - first); ++lane) {
      *group.index_outputs[first + lane] = indices[lane];
    }
  }
  group.size = 0;
}

}  // namespace
}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace cuckoo::celt {

HWY_EXPORT(quantize_vectors);
void quantize_vectors(const Tables& tables, int dimension, VectorGroup& group) {
  HWY_DYNAMIC_DISPATCH(quantize_vectors)(tables, dimension, group);
}

}  // namespace cuckoo::celt
#endif
