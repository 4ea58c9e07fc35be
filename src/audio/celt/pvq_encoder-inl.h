#if defined(CUCKOO_CELT_PVQ_ENCODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_PVQ_ENCODER_INL_H
#undef CUCKOO_CELT_PVQ_ENCODER_INL_H
#else
#define CUCKOO_CELT_PVQ_ENCODER_INL_H
#endif

#include "audio/celt/shuffle-inl.h"
#include "audio/celt/vector_queues-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

/// Quantizes kLanes vectors at once. Element i of each array holds element i of all of them.
class PulseSearch {
 public:
  HWY_INLINE PulseSearch(const float* const* inputs, int dimension) : dimension_(dimension) {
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
    Floats input_energy = zero;
    Floats rounding_energy = zero;
    for (int i = 0; i < dimension_; ++i) {
      const Floats magnitude = hn::Mul(hn::Abs(inputs_[i]), scale);
      pulses_[i] = hn::Floor(magnitude);
      const Floats fraction = hn::Sub(magnitude, pulses_[i]);
      missing = hn::Sub(missing, pulses_[i]);
      input_energy = hn::MulAdd(magnitude, magnitude, input_energy);
      rounding_energy = hn::MulAdd(fraction, hn::Sub(one, fraction), rounding_energy);
    }
    // What one pulse will stand for: the input's norm over the codeword's expected norm.
    const Floats step = hn::Sqrt(hn::Div(input_energy, hn::Add(input_energy, rounding_energy)));
    add_missing_pulses(hn::ConvertTo(kInts, missing), hn::Div(scale, step));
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
  /// To first order, a pulse raises the cosine to the input in proportion to its element's
  /// residual, scale * magnitude - pulses. Each round gives one to the largest residual.
  HWY_INLINE void add_missing_pulses(Ints missing, Floats scale) {
    // A score is a fixed-point residual. Its low byte is the element's index, which breaks ties.
    // The bias puts residuals under 64 into one binade, where a float's low bits are fixed-point.
    constexpr float kBias = 192;
    const int dimension = dimension_;
    // At most `dimension` pulses are missing, and each appends its element's next score.
    Ints scores[2 * kMaxBandWidth + 2];
    for (int i = 0; i < dimension; ++i) {
      const Floats biased =
          hn::MulAdd(hn::Abs(inputs_[i]), scale, hn::Sub(broadcast_float(kBias), pulses_[i]));
      const Ints residual =
          hn::Sub(hn::BitCast(kInts, biased), hn::BitCast(kInts, broadcast_float(kBias)));
      scores[i] = hn::Or(hn::ShiftLeft<8>(residual), hn::Set(kInts, i));
    }
    // The lowest score that has got a pulse.
    Ints threshold = hn::Set(kInts, 1 << 30);
    const int round_count = get_max_lane(missing);
    for (int round = 0; round < round_count; ++round) {
      const Ints next = find_next_score(scores, dimension + round, threshold);
      threshold = hn::IfThenElse(hn::Gt(missing, hn::Set(kInts, round)), next, threshold);
      scores[dimension + round] = hn::Sub(threshold, hn::Set(kInts, 1 << 24));
    }
    for (int i = 0; i < dimension; ++i) {
      const Ints added =
          hn::Add(hn::ShiftRight<24>(hn::Sub(scores[i], threshold)), hn::Set(kInts, 1));
      pulses_[i] = hn::Add(pulses_[i], hn::ConvertTo(kFloats, hn::Max(added, hn::Zero(kInts))));
    }
  }

  /// Returns the highest score below `threshold`. The distance of any other one wraps around.
  static HWY_INLINE Ints find_next_score(const Ints* scores, int score_count, Ints threshold) {
    const Ints limit = hn::Sub(threshold, hn::Set(kInts, 1));
    Uints distance = hn::BitCast(kUints, hn::Sub(limit, scores[0]));
    for (int i = score_count % 2; i < score_count; i += 2) {
      distance = hn::Min(distance, hn::Min(hn::BitCast(kUints, hn::Sub(limit, scores[i])),
                                           hn::BitCast(kUints, hn::Sub(limit, scores[i + 1]))));
    }
    return hn::Sub(limit, hn::BitCast(kInts, distance));
  }

  Floats inputs_[kMaxBandWidth];
  Floats pulses_[kMaxBandWidth];
  int dimension_;
};

/// Searches for a codeword in the direction of each vector. Returns their indices (RFC 6716,
/// section 4.3.4.2). frame_bins has the spectrum of each frame index.
static HWY_NOINLINE IntLanes search_codewords(const Tables& tables, const float* const* frame_bins,
                                              int dimension, const IntLanes& keys) {
  const float* inputs[kLanes];
  for (int lane = 0; lane < kLanes; ++lane) {
    const VectorKey<int> key{keys[lane]};
    inputs[lane] = frame_bins[key.get_frame_index()] + key.get_first_bin();
  }
  const Ints pulse_counts = to_highway(VectorKey<IntLanes>{keys}.get_pulse_count());
  PulseSearch search(inputs, dimension);
  search.place_pulses(hn::ConvertTo(kFloats, pulse_counts));
  return as_ints(search.compute_indices(tables, get_max_lane(pulse_counts)));
}

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
