#include "audio/limiter.h"

#include <algorithm>
#include <cmath>

#include "base/frame.h"

namespace cuckoo::audio {

void Limiter::limit_frame(std::span<float> samples) {
  float peak = ceiling_;
  for (const float sample : samples) peak = std::max(peak, std::abs(sample));
  const float frame_count = static_cast<float>(samples.size()) / kFrameSamples;
  const float release = 1 + (kGainReleasePerFrame - 1) * frame_count;
  const float target = std::min(ceiling_ / peak, gain_ * release);
  if (gain_ == 1 && target == 1) return;

  // The shallowest ramp that is low enough at every sample.
  float slope = (target - gain_) / static_cast<float>(samples.size());
  for (size_t i = 0; i < samples.size(); ++i) {
    const float magnitude = std::abs(samples[i]);
    if (magnitude * gain_ > ceiling_) {
      slope = std::min(slope, (ceiling_ / magnitude - gain_) / static_cast<float>(i + 1));
    }
  }
  const float minimum_gain = std::min(gain_, target);
  for (size_t i = 0; i < samples.size(); ++i) {
    samples[i] *= std::max(minimum_gain, gain_ + slope * static_cast<float>(i + 1));
  }
  gain_ = target;
}

}  // namespace cuckoo::audio
