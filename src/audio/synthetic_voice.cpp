#include "audio/synthetic_voice.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <random>

#include "base/frame.h"

namespace cuckoo::audio {
namespace {

constexpr double kRadiansPerHertz = 2 * std::numbers::pi / kSampleRate;

class Resonator {
 public:
  Resonator(double frequency_hz, double bandwidth_hz)
      : radius_(std::exp(-bandwidth_hz * kRadiansPerHertz / 2)),
        feedback_(2 * radius_ * std::cos(frequency_hz * kRadiansPerHertz)) {}

  double filter_sample(double input) {
    history_ = {input + feedback_ * history_[0] - radius_ * radius_ * history_[1], history_[0]};
    return history_[0];
  }

 private:
  double radius_;
  double feedback_;
  std::array<double, 2> history_{};
};

}  // namespace

std::vector<float> synthesize_voice(uint32_t seed, int frame_count, float peak) {
  std::mt19937 random(seed);
  const size_t note_samples = 14'000 + random() % 10'000;
  std::array formants = {Resonator(600, 130), Resonator(1200, 150), Resonator(2700, 250)};
  std::vector<float> samples(static_cast<size_t>(frame_count) * kFrameSamples);
  double pitch_hz = 0;
  double phase = 0;
  float largest = 0;
  for (size_t i = 0; i < samples.size(); ++i) {
    if (i % note_samples == 0) pitch_hz = 130 * std::exp2(static_cast<double>(random() % 20) / 12);
    const double vibrato = 1 + 0.01 * std::sin(5.5 * kRadiansPerHertz * static_cast<double>(i));
    phase += pitch_hz * vibrato / kSampleRate;
    phase -= std::floor(phase);
    const double noise = static_cast<double>(random()) / std::mt19937::max() - 0.5;
    const double excitation = phase * (2 - 3 * phase) + 0.05 * noise;
    for (Resonator& formant : formants) {
      samples[i] += static_cast<float>(formant.filter_sample(excitation));
    }
    largest = std::max(largest, std::abs(samples[i]));
  }
  for (float& sample : samples) sample *= peak / largest;
  return samples;
}

}  // namespace cuckoo::audio
