#include "coordinator/renditions/rendition.h"

#include <algorithm>
#include <cmath>

#include "base/frame.h"

namespace cuckoo::renditions {
namespace {

constexpr int64_t kEndSamples = int64_t{20} * kSampleRate;
constexpr int64_t kCrossfadeSamples = int64_t{5} * kSampleRate;

}  // namespace

Result<MixPlan> DeferredPlan::get_plan() {
  if (is_ready_) return plan_.plan;
  const std::scoped_lock lock(mutex_);
  if (is_ready_) return plan_.plan;
  Result<ExactPlan> plan = compute_plan_();
  if (!plan) return plan.error();
  plan_ = std::move(*plan);
  is_ready_ = true;
  return plan_.plan;
}

bool Rendition::needs_middle_plan(int64_t first, int64_t count) const {
  return middle_plan && (has_saved_gain ||
                         (first + count > kEndSamples && first < plan.sample_count - kEndSamples));
}

Result<Stereo> Rendition::mix_samples(int64_t first, int64_t count) const {
  if (!needs_middle_plan(first, count)) return mix_range(sources, plan, first, count);
  const Result<MixPlan> exact_plan = middle_plan->get_plan();
  if (!exact_plan) return exact_plan.error();
  Result<Stereo> samples = mix_range(sources, *exact_plan, first, count);
  const auto get_depth = [&](int64_t index) {
    return std::min(first + index, plan.sample_count - 1 - first - index) - kEndSamples;
  };
  if (!samples || has_saved_gain ||
      std::min(get_depth(0), get_depth(count - 1)) >= kCrossfadeSamples)
    return samples;
  const Result<Stereo> end_samples = mix_range(sources, plan, first, count);
  if (!end_samples) return end_samples.error();
  // A weighted mean of two limited signals is under their limit too. std::lerp() is exact at 0 and
  // 1, so the samples do not depend on the range.
  for (int64_t index = 0; index < count; ++index) {
    const float weight =
        std::clamp(static_cast<float>(get_depth(index)) / kCrossfadeSamples, 0.0F, 1.0F);
    samples->left[index] = std::lerp(end_samples->left[index], samples->left[index], weight);
    samples->right[index] = std::lerp(end_samples->right[index], samples->right[index], weight);
  }
  return samples;
}

}  // namespace cuckoo::renditions
