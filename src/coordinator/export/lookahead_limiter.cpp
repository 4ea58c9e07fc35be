#include "coordinator/export/lookahead_limiter.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "coordinator/export/true_peak.h"

namespace cuckoo::exporting {

void limit_peaks(std::span<float> samples) {
  constexpr int kStepSamples = 120;
  constexpr float kMaxRisePerStep = float{kStepSamples} / kReleaseSamples;
  constexpr float kMaxFallPerStep = float{kStepSamples} / kAttackSamples;

  // gains[step] applies at the step's first sample, and is low enough for both adjacent steps.
  const size_t step_count = samples.size() / kStepSamples;
  std::vector<float> gains(step_count + 1, 1);
  for (size_t step = 0; step < step_count; ++step) {
    const float peak = find_true_peak(samples, step * kStepSamples, kStepSamples, kMixCeiling);
    const float allowed_gain = kMixCeiling / peak;
    gains[step] = std::min(gains[step], allowed_gain);
    gains[step + 1] = std::min(allowed_gain, gains[step] + kMaxRisePerStep);
  }
  for (size_t step = step_count; step-- > 0;) {
    const float gain = gains[step] = std::min(gains[step], gains[step + 1] + kMaxFallPerStep);
    const float slope = (gains[step + 1] - gain) / kStepSamples;
    for (int index = 0; index < kStepSamples; ++index) {
      samples[step * kStepSamples + index] *= gain + slope * static_cast<float>(index);
    }
  }
}

}  // namespace cuckoo::exporting
