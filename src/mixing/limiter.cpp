#include "mixing/limiter.h"

#include <algorithm>
#include <cmath>

namespace cuckoo::mixing {

void Limiter::limit_frame(std::span<float> samples) {
  float peak = kPeakCeiling;
  for (const float sample : samples) peak = std::max(peak, std::abs(sample));
  const float target = std::min(kPeakCeiling / peak, gain_ * kGainReleasePerFrame);
  if (gain_ == 1 && target == 1) return;

  // The shallowest ramp that is low enough at every sample.
  float slope = (target - gain_) / static_cast<float>(samples.size());
  for (size_t i = 0; i < samples.size(); ++i) {
    const float magnitude = std::abs(samples[i]);
    if (magnitude * gain_ > kPeakCeiling) {
      slope = std::min(slope, (kPeakCeiling / magnitude - gain_) / static_cast<float>(i + 1));
    }
  }
  const float minimum_gain = std::min(gain_, target);
  for (size_t i = 0; i < samples.size(); ++i) {
    samples[i] *= std::max(minimum_gain, gain_ + slope * static_cast<float>(i + 1));
  }
  gain_ = target;
}

}  // namespace cuckoo::mixing
