#pragma once

#include <span>
#include <vector>

// Measurements of audio, for tests and benchmarks.

namespace cuckoo::audio {

struct Match {
  /// How much later than the reference the signal is.
  int offset_samples = 0;
  /// Normalized cross-correlation at that offset.
  double correlation = 0;
};

/// Finds the peak of the cross-correlation within `max_offset_samples` either way.
Match find_best_match(std::span<const float> reference, std::span<const float> signal,
                      int max_offset_samples);

/// Returns the largest magnitude of the second difference. A step of height h adds about h to it,
/// while a 400 Hz tone has 0.003 of its amplitude, so clicks stand out from singing.
float measure_discontinuity(std::span<const float> samples);

/// Returns the signal-to-noise ratio over the samples that both have.
double measure_snr_db(std::span<const float> reference, std::span<const float> signal);

std::vector<float> synthesize_tone(double frequency_hz, size_t sample_count, float amplitude);

}  // namespace cuckoo::audio
