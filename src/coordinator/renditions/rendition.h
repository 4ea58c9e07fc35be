#pragma once

#include <atomic>
#include <mutex>

#include "coordinator/renditions/stereo_mixer.h"
#include "protocol/api/mix.pb.h"

namespace cuckoo::renditions {

/// A plan from all of a take's frames, with the gains that it has.
struct ExactPlan {
  MixPlan plan;
  api::RenditionDescription description;
};

/// A plan that is computed at its first use. Thread-safe.
class DeferredPlan {
 public:
  explicit DeferredPlan(std::function<Result<ExactPlan>()> compute_plan)
      : compute_plan_(std::move(compute_plan)) {}

  [[nodiscard]] bool is_ready() const { return is_ready_; }
  /// Blocks unless is_ready(). The next call repeats a computation that has failed.
  Result<MixPlan> get_plan();
  /// Needs is_ready().
  [[nodiscard]] const api::RenditionDescription& get_description() const {
    return plan_.description;
  }

 private:
  std::function<Result<ExactPlan>()> compute_plan_;
  std::mutex mutex_;
  ExactPlan plan_;
  std::atomic<bool> is_ready_ = false;
};

/// What every format of a take's rendition is rendered from.
struct Rendition {
  /// Whether the samples [first, first + count) depend on `middle_plan`.
  [[nodiscard]] bool needs_middle_plan(int64_t first, int64_t count) const;
  /// See StereoReader.
  [[nodiscard]] Result<Stereo> mix_samples(int64_t first, int64_t count) const;

  /// Without its version. If there is a `middle_plan`, only that has the gains for a user.
  api::RenditionDescription description;
  /// Of the stored song, or empty.
  std::string title;
  MixSources sources;
  MixPlan plan;
  /// Null unless `plan` comes from a sample of the take. `plan` then mixes only the first and the
  /// last 20 s, which players read first, and this one, from all frames, mixes the rest.
  std::shared_ptr<DeferredPlan> middle_plan;
  /// Makes `middle_plan` mix the ends too. A saved gain is chosen beside the exact automatic gains,
  /// and would give another balance beside those of the sample.
  bool has_saved_gain = false;
};

}  // namespace cuckoo::renditions
