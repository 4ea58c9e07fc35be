#pragma once

#include <span>

#include "coordinator/export/true_peak.h"

namespace cuckoo::exporting {

/// -1 dBTP.
inline constexpr float kMixCeiling = 0.891F;

/// The gain at a sample depends on only this many samples before it and after it, so any part of a
/// take can be limited by itself. Over the same spans the gain can rise from 0 or fall from 1.
inline constexpr int kReleaseSamples = 48'000;
inline constexpr int kAttackSamples = 960;

/// The gain is linear within each step.
inline constexpr int kLimiterStepSamples = 120;

struct LimiterSettings {
  float ceiling = kMixCeiling;
  int release_samples = kReleaseSamples;
  int attack_samples = kAttackSamples;
  /// See find_true_peak().
  float max_overshoot = kMaxOvershoot;
};

/// Scales `channels`, each the same whole number of steps, by one piecewise linear gain such that
/// their true peak is at most the ceiling. The gain is exactly 1 away from such peaks.
void limit_peaks(std::span<const std::span<float>> channels, const LimiterSettings& settings);
inline void limit_peaks(std::span<float> samples) { limit_peaks({&samples, 1}, {}); }

}  // namespace cuckoo::exporting
