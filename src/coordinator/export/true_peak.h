#pragma once

#include <span>

namespace cuckoo::exporting {

/// Returns the largest magnitude.
float find_peak(std::span<const float> samples);

/// The waveform between two samples depends on this many samples on each side.
inline constexpr int kTruePeakContextSamples = 16;
/// Exceeds the sum of the magnitudes of the interpolation's taps.
inline constexpr float kMaxOvershoot = 2.4F;

/// Returns the largest magnitude of the waveform in samples[first, first + count), oversampled four
/// times as in ITU-R BS.1770, or `minimum` if that is larger. Samples outside `samples` count as 0.
/// A higher `minimum` makes quiet audio faster. A lower `max_overshoot` does too, and misses peaks
/// that exceed the samples near them by more than that factor.
float find_true_peak(std::span<const float> samples, size_t first, size_t count, float minimum = 0,
                     float max_overshoot = kMaxOvershoot);

}  // namespace cuckoo::exporting
