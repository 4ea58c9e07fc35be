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

/// Returns the most by which the second difference exceeds five times its RMS over the surrounding
/// 20 ms. A step of height h gives 0.77 h, while vowels and sibilants give almost nothing.
float measure_discontinuity(std::span<const float> samples);

/// Returns the largest change within 2 ms of the amplitude of a tone of `frequency_hz` below 2 kHz.
float measure_envelope_step(std::span<const float> samples, double frequency_hz);

/// Returns the signal-to-noise ratio over the samples that both have.
double measure_snr_db(std::span<const float> reference, std::span<const float> signal);

std::vector<float> synthesize_tone(double frequency_hz, size_t sample_count, float amplitude);

}  // namespace cuckoo::audio
