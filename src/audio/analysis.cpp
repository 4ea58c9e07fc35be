#include "audio/analysis.h"

#include <cmath>
#include <numbers>

#include "audio/signal.h"

namespace cuckoo::audio {

Match find_best_match(std::span<const float> reference, std::span<const float> signal,
                      int max_offset_samples) {
  const size_t size = std::min(reference.size(), signal.size());
  const auto margin = static_cast<size_t>(max_offset_samples);
  if (size <= 2 * margin) return {};
  const auto window = reference.subspan(margin, size - 2 * margin);
  int best_offset = 0;
  double best_product = 0;
  for (int offset = -max_offset_samples; offset <= max_offset_samples; ++offset) {
    const float product = compute_dot_product(window, signal.subspan(max_offset_samples + offset));
    if (product <= best_product) continue;
    best_product = product;
    best_offset = offset;
  }
  if (best_product == 0) return {};
  const auto matched = signal.subspan(max_offset_samples + best_offset, window.size());
  const double energy_product =
      double{compute_dot_product(window, window)} * compute_dot_product(matched, matched);
  return {best_offset, best_product / std::sqrt(energy_product)};
}

float measure_discontinuity(std::span<const float> samples) {
  std::vector<float> differences;
  for (size_t i = 2; i < samples.size(); ++i) {
    differences.push_back(samples[i] - 2 * samples[i - 1] + samples[i - 2]);
  }
  double energy = 0;
  double largest = 0;
  for (size_t i = 0; i < differences.size(); ++i) {
    energy += std::pow(differences[i], 2);
    if (i < kFrameSamples) continue;
    energy = std::max(0.0, energy - std::pow(differences[i - kFrameSamples], 2));
    const double rms = std::sqrt(energy / kFrameSamples);
    largest = std::max(largest, std::abs(differences[i - kFrameSamples / 2]) - 5 * rms);
  }
  return static_cast<float>(largest);
}

float measure_envelope_step(std::span<const float> samples, double frequency_hz) {
  constexpr size_t kStepSamples = kSampleRate / 500;
  constexpr size_t kRadius = 4;
  const double scale = 2 * std::sin(2 * std::numbers::pi * kRadius * frequency_hz / kSampleRate);
  const auto get_amplitude = [&](size_t index) {
    return std::hypot(samples[index],
                      (samples[index + kRadius] - samples[index - kRadius]) / scale);
  };
  double step = 0;
  for (size_t index = kRadius; index + kStepSamples + kRadius < samples.size(); ++index) {
    step = std::max(step, std::abs(get_amplitude(index + kStepSamples) - get_amplitude(index)));
  }
  return static_cast<float>(step);
}

double measure_snr_db(std::span<const float> reference, std::span<const float> signal) {
  double reference_energy = 0;
  double noise_energy = 0;
  for (size_t i = 0; i < std::min(reference.size(), signal.size()); ++i) {
    reference_energy += reference[i] * reference[i];
    noise_energy += (signal[i] - reference[i]) * (signal[i] - reference[i]);
  }
  return 10 * std::log10(reference_energy / noise_energy);
}

std::vector<float> synthesize_tone(double frequency_hz, size_t sample_count, float amplitude) {
  const double step = 2 * std::numbers::pi * frequency_hz / kSampleRate;
  std::vector<float> samples(sample_count);
  for (size_t i = 0; i < sample_count; ++i) {
    samples[i] = amplitude * static_cast<float>(std::sin(step * static_cast<double>(i)));
  }
  return samples;
}

}  // namespace cuckoo::audio
