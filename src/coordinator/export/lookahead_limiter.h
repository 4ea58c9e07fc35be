#pragma once

#include <span>

namespace cuckoo::exporting {

/// -1 dBTP.
inline constexpr float kMixCeiling = 0.891F;

/// The gain at a sample depends on only this many samples before it and after it, so any part of a
/// take can be limited by itself. Over the same spans the gain can rise from 0 or fall from 1.
inline constexpr int kReleaseSamples = 48'000;
inline constexpr int kAttackSamples = 960;

/// Scales `samples`, a whole number of frames, by a piecewise linear gain such that their true peak
/// is at most kMixCeiling. The gain is exactly 1 away from such peaks.
void limit_peaks(std::span<float> samples);

}  // namespace cuckoo::exporting
