#include "coordinator/export/lookahead_limiter.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace cuckoo::exporting {

void limit_peaks(std::span<const std::span<float>> channels, const LimiterSettings& settings) {
  constexpr int kStep = kLimiterStepSamples;
  const float max_rise_per_step = kStep / static_cast<float>(settings.release_samples);
  const float max_fall_per_step = kStep / static_cast<float>(settings.attack_samples);

  // gains[step] applies at the step's first sample, and is low enough for both adjacent steps.
  const size_t step_count = channels.front().size() / kStep;
  std::vector<float> gains(step_count + 1, 1);
  for (size_t step = 0; step < step_count; ++step) {
    float peak = settings.ceiling;
    for (const std::span<float> samples : channels)
      peak = find_true_peak(samples, step * kStep, kStep, peak, settings.max_overshoot);
    const float allowed_gain = settings.ceiling / peak;
    gains[step] = std::min(gains[step], allowed_gain);
    gains[step + 1] = std::min(allowed_gain, gains[step] + max_rise_per_step);
  }
  for (size_t step = step_count; step-- > 0;) {
    const float gain = gains[step] = std::min(gains[step], gains[step + 1] + max_fall_per_step);
    const float slope = (gains[step + 1] - gain) / kStep;
    if (gain == 1 && slope == 0) continue;
    for (const std::span<float> samples : channels) {
      for (int index = 0; index < kStep; ++index)
        samples[step * kStep + index] *= gain + slope * static_cast<float>(index);
    }
  }
}

}  // namespace cuckoo::exporting
