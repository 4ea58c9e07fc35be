#include "audio/celt/vector_math.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "audio/celt/mdct.h"
#include "audio/celt/tables.h"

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

/// De-emphasis is 1 / (1 - a / z), which equals (1 - a z) / |1 - a / z|^2. That denominator has no
/// phase, so it scales the bins, and only two taps remain for the samples.
float find_spectrum_peak(const Spectrum& spectrum) {
  const Spectrum& gains = get_tables().deemphasis_gains;
  Spectrum filtered;
#pragma GCC unroll 5
  for (int bin = 0; bin < kBinCount; bin += kLanes) {
    const FloatLanes gain = load_floats(&gains.bins[bin]);
    store_floats(load_floats(&spectrum.bins[bin]) * gain * gain, &filtered.bins[bin]);
  }
  alignas(64) std::array<float, kFrameSamples> samples;
  transform_to_samples(filtered, samples.data());
  FloatLanes peaks[4]{};  // Independent maxima hide their latency.
  for (int i = kDeemphasisWarmupSamples; i < kFrameSamples - kDeemphasisWarmupSamples;) {
    for (FloatLanes& peak : peaks) {
      peak = get_max(peak, get_magnitude(load_floats(&samples[i]) -
                                         kPreemphasis * load_floats(&samples[i + 1])));
      i += kLanes;
    }
  }
  const FloatLanes peak = get_max(get_max(peaks[0], peaks[1]), get_max(peaks[2], peaks[3]));
  return hn::GetLane(hn::MaxOfLanes(kFloats, to_highway(peak)));
}

void average_band_powers(const PerBand<float>& energies, float weight, PerBand<float>& means) {
  // The last vector may overlap the one before it, so all loads precede the stores.
  constexpr int kVectorCount = (kBandCount + kLanes - 1) / kLanes;
  FloatLanes results[kVectorCount];
  for (int i = 0; i < kVectorCount; ++i) {
    const int band = std::min(i * kLanes, kBandCount - kLanes);
    const FloatLanes norm =
        compute_band_norm(load_floats(&energies[band]) + load_floats(&kEnergyOffset[band]));
    const FloatLanes mean = load_floats(&means[band]);
    results[i] = mean + weight * (norm * norm - mean);
  }
  for (int i = 0; i < kVectorCount; ++i)
    store_floats(results[i], &means[std::min(i * kLanes, kBandCount - kLanes)]);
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

HWY_EXPORT(find_spectrum_peak);
float find_output_peak(const Spectrum& spectrum) {
  return HWY_DYNAMIC_DISPATCH(find_spectrum_peak)(spectrum);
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

HWY_EXPORT(average_band_powers);
void average_band_powers(const PerBand<float>& energies, float weight, PerBand<float>& means) {
  HWY_DYNAMIC_DISPATCH(average_band_powers)(energies, weight, means);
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
