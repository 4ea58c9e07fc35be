#include "audio/celt/vector_math.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "audio/celt/vector_math.cpp"
#include <hwy/foreach_target.h>

#include "audio/celt/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {
namespace {

/// Every band's width is a multiple of this vector's.
constexpr hn::CappedTag<float, 8> kBandFloats;
constexpr int kBandLanes = hn::MaxLanes(kBandFloats);

void scale_samples(std::span<const float> input, float gain, float* output) {
  size_t i = 0;
#pragma GCC unroll 4
  for (; i + kLanes <= input.size(); i += kLanes) {
    hn::StoreU(hn::Mul(hn::LoadU(kFloats, &input[i]), broadcast_float(gain)), kFloats, output + i);
  }
  for (; i < input.size(); ++i) output[i] = gain * input[i];
}

void add_samples(std::span<const float> left, const float* right, float right_gain, float* output) {
#pragma GCC unroll 5
  for (size_t i = 0; i < left.size(); i += kLanes)
    store_floats(load_floats(&left[i]) + right_gain * load_floats(right + i), output + i);
}

void cross_correlate(std::span<const float> pattern, const float* signal, std::span<float> output) {
  constexpr size_t kSumCount = 4;  // Independent sums hide the latency of the additions.
  for (size_t lag = 0; lag < output.size(); lag += kLanes) {
    Floats sums[kSumCount];
    for (Floats& sum : sums) sum = hn::Zero(kFloats);
    for (size_t first = 0; first < pattern.size(); first += kSumCount) {
      for (size_t i = 0; i < kSumCount; ++i) {
        sums[i] = hn::MulAdd(broadcast_float(pattern[first + i]),
                             hn::LoadU(kFloats, signal + lag + first + i), sums[i]);
      }
    }
    hn::StoreU(hn::Add(hn::Add(sums[0], sums[1]), hn::Add(sums[2], sums[3])), kFloats,
               &output[lag]);
  }
}

float sum_weighted_magnitudes(const Spectrum& spectrum, const Spectrum& weights) {
  constexpr int kSumCount = 5;  // Independent sums hide the latency of the additions.
  static_assert(kBinCount % (kSumCount * kLanes) == 0);
  FloatLanes sums[kSumCount]{};
#pragma GCC unroll 1
  for (size_t bin = 0; bin < kBinCount;) {
    for (FloatLanes& sum : sums) {
      sum += get_magnitude(load_floats(&spectrum.bins[bin])) * load_floats(&weights.bins[bin]);
      bin += kLanes;
    }
  }
  return sum_lanes(to_highway(sums[0] + sums[1] + (sums[2] + sums[3]) + sums[4]));
}

float sum_squares(std::span<const float> samples) {
  Floats sums = hn::Zero(kFloats);
  size_t i = 0;
  for (; i + kLanes <= samples.size(); i += kLanes) {
    const Floats values = hn::LoadU(kFloats, &samples[i]);
    sums = hn::MulAdd(values, values, sums);
  }
  float remainder = 0;
  for (; i < samples.size(); ++i) remainder += samples[i] * samples[i];
  return sum_lanes(sums) + remainder;
}

/// 1 / (1 - a) equals (1 + a) / (1 - a^2). Each stage applies one such numerator, until the delay
/// of the denominator is a whole vector.
template <int kDelay>
struct DeemphasisStage {
  FloatLanes previous_input{};
  DeemphasisStage<2 * kDelay> next;

  HWY_INLINE FloatLanes filter_samples(FloatLanes input, float weight) {
    const FloatLanes delayed = delay_samples(input, std::make_integer_sequence<int, kLanes>());
    previous_input = input;
    return next.filter_samples(input + weight * delayed, weight * weight);
  }

  template <int... kIndices>
  [[nodiscard]] HWY_INLINE FloatLanes delay_samples(FloatLanes input,
                                                    std::integer_sequence<int, kIndices...>) const {
    return __builtin_shufflevector(previous_input, input, (kIndices + kLanes - kDelay)...);
  }
};

template <>
struct DeemphasisStage<kLanes> {
  FloatLanes output{};

  HWY_INLINE FloatLanes filter_samples(FloatLanes input, float weight) {
    // The offset keeps the decay after the end of a signal out of the slow subnormal range.
    return output = (input + 1e-20F) + weight * output;
  }
};

void apply_deemphasis(std::span<float> samples) {
  DeemphasisStage<1> filter;
  for (size_t i = 0; i < samples.size(); i += kLanes) {
    const FloatLanes input = as_floats(as_ints(hn::LoadU(kFloats, &samples[i])));
    hn::StoreU(to_highway(filter.filter_samples(input, kPreemphasis)), kFloats, &samples[i]);
  }
}

float find_output_peak(FoldedSamples samples) {
  // Unaligned loads are cheaper than the shuffles of the first two stages.
  constexpr int kTapCount = std::min(kLanes, 4);
  DeemphasisStage<kTapCount> filter;
  const auto filter_samples = [&](const float* input) HWY_ATTR {
    FloatLanes sum = load_floats(input);
    float weight = kPreemphasis;
    for (int tap = 1; tap < kTapCount; ++tap, weight *= kPreemphasis)
      sum += weight * load_floats(input - tap);
    return to_highway(filter.filter_samples(sum, weight));
  };
  float first_samples[2 * kLanes]{};
  store_floats(load_floats(samples.data()), first_samples + kLanes);
  filter_samples(first_samples + kLanes);
  for (int i = kLanes; i < kDeemphasisWarmupSamples; i += kLanes) filter_samples(&samples[i]);
  Floats peak = hn::Zero(kFloats);
#pragma GCC unroll 4
  for (size_t i = kDeemphasisWarmupSamples; i < kFrameSamples - kDeemphasisWarmupSamples;
       i += kLanes)
    peak = hn::Max(peak, hn::Abs(filter_samples(&samples[i])));
  return hn::GetLane(hn::MaxOfLanes(kFloats, peak));
}

/// `exponent` is within +-126. The relative error is under 3e-7.
HWY_INLINE FloatLanes compute_power_of_2(FloatLanes exponent) {
  const IntLanes whole = to_ints(exponent + 127.5F);
  const FloatLanes fraction = (exponent - to_floats(whole - 127)) * std::numbers::ln2_v<float>;
  FloatLanes series = FloatLanes{} + 1.0F / 720;
  for (const float factorial : {120.0F, 24.0F, 6.0F, 2.0F, 1.0F, 1.0F})
    series = series * fraction + 1 / factorial;
  return series * as_floats(whole << 23);
}

PerBand<float> compute_band_norms(const PerBand<float>& energies) {
  PerBand<float> norms;
#pragma GCC unroll 3
  for (int first = 0; first < kBandCount; first += kLanes) {
    const int band = std::min(first, kBandCount - kLanes);
    // The limits keep squares of coefficients finite and normal.
    const FloatLanes exponent = get_min(
        get_max(load_floats(&energies[band]) + load_floats(&kEnergyOffset[band]), -40.0F), 17.0F);
    store_floats(compute_power_of_2(exponent), &norms[band]);
  }
  return norms;
}

void scale_bands(const PerBand<float>& gains, Spectrum& spectrum) {
#pragma GCC unroll 21
  for (int band = 0; band < kBandCount; ++band) {
    const auto gain = hn::Set(kBandFloats, gains[band]);
    for (int i = kBandStart[band]; i < kBandStart[band + 1]; i += kBandLanes) {
      hn::Store(hn::Mul(hn::Load(kBandFloats, &spectrum.bins[i]), gain), kBandFloats,
                &spectrum.bins[i]);
    }
  }
}

PerBand<float> measure_band_powers(const Spectrum& spectrum) {
  PerBand<float> sums;
#pragma GCC unroll 21
  for (int band = 0; band < kBandCount; ++band) {
    auto sum = hn::Zero(kBandFloats);
    for (int i = kBandStart[band]; i < kBandStart[band + 1]; i += kBandLanes) {
      const auto bins = hn::Load(kBandFloats, &spectrum.bins[i]);
      sum = hn::MulAdd(bins, bins, sum);
    }
    sums[band] = hn::GetLane(hn::SumOfLanes(kBandFloats, sum));
  }
  return sums;
}

}  // namespace
}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace cuckoo::celt {

HWY_EXPORT(scale_samples);
void scale_samples(std::span<const float> input, float gain, float* output) {
  HWY_DYNAMIC_DISPATCH(scale_samples)(input, gain, output);
}

HWY_EXPORT(add_samples);
void add_samples(std::span<const float> left, const float* right, float right_gain, float* output) {
  HWY_DYNAMIC_DISPATCH(add_samples)(left, right, right_gain, output);
}

HWY_EXPORT(cross_correlate);
void cross_correlate(std::span<const float> pattern, const float* signal, std::span<float> output) {
  HWY_DYNAMIC_DISPATCH(cross_correlate)(pattern, signal, output);
}

HWY_EXPORT(find_output_peak);
float find_output_peak(FoldedSamples samples) {
  return HWY_DYNAMIC_DISPATCH(find_output_peak)(samples);
}

HWY_EXPORT(sum_weighted_magnitudes);
float sum_weighted_magnitudes(const Spectrum& spectrum, const Spectrum& weights) {
  return HWY_DYNAMIC_DISPATCH(sum_weighted_magnitudes)(spectrum, weights);
}

HWY_EXPORT(sum_squares);
float sum_squares(std::span<const float> samples) {
  return HWY_DYNAMIC_DISPATCH(sum_squares)(samples);
}

HWY_EXPORT(apply_deemphasis);
void apply_deemphasis(std::span<float> samples) { HWY_DYNAMIC_DISPATCH(apply_deemphasis)(samples); }

HWY_EXPORT(compute_band_norms);
PerBand<float> compute_band_norms(const PerBand<float>& energies) {
  return HWY_DYNAMIC_DISPATCH(compute_band_norms)(energies);
}

HWY_EXPORT(scale_bands);
void scale_bands(const PerBand<float>& gains, Spectrum& spectrum) {
  HWY_DYNAMIC_DISPATCH(scale_bands)(gains, spectrum);
}

HWY_EXPORT(measure_band_powers);
PerBand<float> measure_band_powers(const Spectrum& spectrum) {
  return HWY_DYNAMIC_DISPATCH(measure_band_powers)(spectrum);
}

}  // namespace cuckoo::celt
#endif
