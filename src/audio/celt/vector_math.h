#pragma once

#include <span>

#include "audio/celt/mode.h"

/// Array operations, dispatched at run time to the CPU's widest vectors.
namespace cuckoo::celt {

/// output[i] = gain * input[i]. `output` may equal input.data().
void scale_samples(std::span<const float> input, float gain, float* output);

/// output[i] = left[i] + right_gain * right[i]. `output` may be either operand. left.size() is a
/// multiple of kMaxLanes.
void add_samples(std::span<const float> left, const float* right, float right_gain, float* output);

inline void add_spectra(const Spectrum& left, const Spectrum& right, float right_gain,
                        Spectrum& output) {
  add_samples(std::span(left.bins).first(kBinCount), right.bins.data(), right_gain,
              output.bins.data());
}

/// output[lag] is the sum of pattern[i] * signal[lag + i]. Both sizes are multiples of kMaxLanes.
void cross_correlate(std::span<const float> pattern, const float* signal, std::span<float> output);

float sum_squares(std::span<const float> samples);

/// The sum of |spectrum| * weights.
float sum_weighted_magnitudes(const Spectrum& spectrum, const Spectrum& weights);

inline constexpr int kDeemphasisWarmupSamples = 32;

/// Applies the de-emphasis filter in place. The first kDeemphasisWarmupSamples
/// results are invalid. samples.size() is a multiple of kMaxLanes.
void apply_deemphasis(std::span<float> samples);

/// The largest magnitude of `samples` after de-emphasis. It leaves out
/// kDeemphasisWarmupSamples at each end, where the adjacent frames contribute much.
float find_output_peak(FoldedSamples samples);
/// The same for the samples of `spectrum`.
float find_output_peak(const Spectrum& spectrum);

/// Moves `means` by `weight` of the way to the sums of squared bins that `energies` stand for.
void average_band_powers(const PerBand<float>& energies, float weight, PerBand<float>& means);
void scale_bands(const PerBand<float>& gains, Spectrum& spectrum);
/// Each band's sum of squared bins.
PerBand<float> measure_band_powers(const Spectrum& spectrum);

}  // namespace cuckoo::celt
