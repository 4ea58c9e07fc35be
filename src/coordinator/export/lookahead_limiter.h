#pragma once

#include <span>

namespace cuckoo::exporting {

/// -1 dBFS, which leaves headroom for lossy coding.
inline constexpr float kMixCeiling = 0.891F;

/// The gain at a sample depends on only this many samples before it and after it, so any part of a
/// take can be limited by itself. Over the same spans the gain can rise from 0 or fall from 1.
inline constexpr int kReleaseSamples = 48'000;
inline constexpr int kAttackSamples = 960;

/// Returns the largest magnitude.
float find_peak(std::span<const float> samples);

/// Scales `samples`, a whole number of frames, by a piecewise linear gain such that none exceeds
/// kMixCeiling. The gain is exactly 1 away from such peaks.
void limit_peaks(std::span<float> samples);

}  // namespace cuckoo::exporting
