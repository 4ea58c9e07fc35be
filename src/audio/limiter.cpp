#include "audio/limiter.h"

#include <algorithm>
#include <cmath>

#include "base/frame.h"

namespace cuckoo::audio {
namespace {

float find_peak_magnitude(std::span<const float> samples) {
  float peak = 0;
  for (const float sample : samples) peak = std::max(peak, std::abs(sample));
  return peak;
}

float release_gain(float gain, size_t sample_count) {
  const float frame_count = static_cast<float>(sample_count) / kFrameSamples;
  return std::min(1.0F, gain * (1 + (kGainReleasePerFrame - 1) * frame_count));
}

/// Moves from `gain` to `target` on the shallowest ramp that keeps every sample within `ceiling`.
void apply_gain_ramp(float gain, float target, float ceiling, std::span<float> samples) {
  if (gain == 1 && target == 1) return;
  float slope = (target - gain) / static_cast<float>(samples.size());
  for (size_t i = 0; i < samples.size(); ++i) {
    const float magnitude = std::abs(samples[i]);
    if (magnitude * gain > ceiling) {
      slope = std::min(slope, (ceiling / magnitude - gain) / static_cast<float>(i + 1));
    }
  }
  const float minimum_gain = std::min(gain, target);
  for (size_t i = 0; i < samples.size(); ++i) {
    samples[i] *= std::max(minimum_gain, gain + slope * static_cast<float>(i + 1));
  }
}

}  // namespace

void Limiter::limit_frame(std::span<float> samples) {
  const float peak = std::max(ceiling_, find_peak_magnitude(samples));
  const float target = std::min(ceiling_ / peak, release_gain(gain_, samples.size()));
  apply_gain_ramp(gain_, target, ceiling_, samples);
  gain_ = target;
}

void OutputLimiter::limit_block(std::span<float> samples, int channel_count) {
  constexpr float kLevelAfterAttack = 0.85F;
  constexpr float kMaxLevelForRelease = 0.7F;
  constexpr int kHoldSamples = kSampleRate / 4;
  const float peak = find_peak_magnitude(samples);
  const size_t sample_count = samples.size() / channel_count;
  remaining_hold_samples_ =
      gain_ * peak > kMaxLevelForRelease
          ? kHoldSamples
          : std::max(0, remaining_hold_samples_ - static_cast<int>(sample_count));
  float target = remaining_hold_samples_ > 0 ? gain_ : release_gain(gain_, sample_count);
  if (gain_ * peak > kCeiling) target = kLevelAfterAttack / peak;
  apply_gain_ramp(gain_, target, kCeiling, samples);
  gain_ = target;
}

}  // namespace cuckoo::audio
