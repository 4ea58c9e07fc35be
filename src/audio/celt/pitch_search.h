#pragma once

#include <span>

#include "audio/celt/mode.h"

namespace cuckoo::celt {

/// The samples that one frame determines by itself.
inline constexpr int kPitchSearchSamples = kFrameSamples - kOverlapSamples;

struct Pitch {
  /// About 100 to 640. For a voice above 480 Hz it is a multiple of the true period.
  int period_samples;
  /// The amplitude of the latest samples relative to those one period earlier.
  float amplitude_ratio;
  /// The share of the latest samples' power that the period predicts: 0 to about 1.
  float periodicity;
};

/// Finds the period that best predicts the end of `samples`, which are pre-emphasized.
Pitch find_pitch(std::span<const float, kPitchSearchSamples> samples);

}  // namespace cuckoo::celt
