#pragma once

#include <atomic>
#include <mutex>

#include "coordinator/renditions/stereo_mixer.h"
#include "protocol/api/mix.pb.h"

namespace cuckoo::renditions {

/// A plan that is computed at its first use. Thread-safe.
class DeferredPlan {
 public:
  explicit DeferredPlan(std::function<Result<MixPlan>()> compute_plan)
      : compute_plan_(std::move(compute_plan)) {}

  [[nodiscard]] bool is_ready() const { return is_ready_; }
  /// Blocks unless is_ready(). The next call repeats a computation that has failed.
  Result<MixPlan> get_plan();

 private:
  std::function<Result<MixPlan>()> compute_plan_;
  std::mutex mutex_;
  MixPlan plan_;
  std::atomic<bool> is_ready_ = false;
};

/// What every format of a take's rendition is rendered from.
struct Rendition {
  /// Whether the samples [first, first + count) depend on `middle_plan`.
  [[nodiscard]] bool needs_middle_plan(int64_t first, int64_t count) const;
  /// See StereoReader.
  [[nodiscard]] Result<Stereo> mix_samples(int64_t first, int64_t count) const;

  /// Without its version.
  api::RenditionDescription description;
  MixSources sources;
  MixPlan plan;
  /// Null unless `plan` comes from a sample of the take. `plan` then mixes only the first and the
  /// last 20 s, which players read first, and this one, from all frames, mixes the rest.
  std::shared_ptr<DeferredPlan> middle_plan;
};

}  // namespace cuckoo::renditions
