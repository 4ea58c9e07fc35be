#pragma once

#include <algorithm>
#include <cmath>

#include "base/scheduler.h"
#include "cluster/coordinator_roles.h"

namespace cuckoo::coordinator {

/// Limits the extra work that slow calls cause: hedges, repeated lookups and reads. The budget is a
/// share of the recent successful calls, plus this coordinator's part of a floor that all
/// coordinators share. So the cluster's total does not grow with their number
/// (journal/retry-budgets.md).
class RetryBudget {
 public:
  struct Options {
    double tokens_per_success = 0;
    /// The floor of the whole cluster. One coordinator gets at most a third of it.
    double cluster_tokens_per_second = 0;
    double cluster_burst = 0;
  };

  RetryBudget(const Scheduler& scheduler, const cluster::NodeDirectory& directory, Options options)
      : scheduler_(scheduler), roles_(directory), options_(options) {}

  void record_success(Duration latency) {
    update_tokens();
    earned_tokens_ += options_.tokens_per_success;
    mean_latency_ += (latency - mean_latency_) / kLatencySampleCount;
  }

  /// `call_age` is the time for which the call has been unanswered. Half of the floor is reserved
  /// for calls that are far slower than usual, so a slow network does not use it up.
  bool try_consume(Duration call_age = Duration::max()) {
    update_tokens();
    const double burst = get_burst();
    const double reserve = call_age < 2 * mean_latency_ ? burst / 2 : 0;
    if (burst - used_tokens_ + earned_tokens_ < reserve + 1) return false;
    const double earned_part = std::min(earned_tokens_, 1.0);
    earned_tokens_ -= earned_part;
    used_tokens_ += 1 - earned_part;
    return true;
  }

 private:
  static constexpr size_t kMinShareCount = 3;
  /// Lets any coordinator hedge a call, and then one more from the reserve.
  static constexpr double kMinBurst = 2;
  static constexpr int kLatencySampleCount = 8;
  /// The time constant with which earned tokens expire.
  static constexpr Duration kEarnedTokenLifetime = 3s;

  double get_floor_share() {
    return 1 / static_cast<double>(std::max(kMinShareCount, roles_.count_coordinators()));
  }
  double get_burst() { return std::max(kMinBurst, options_.cluster_burst * get_floor_share()); }

  void update_tokens() {
    const Time now = scheduler_.now();
    const double elapsed_s = to_seconds(now - std::exchange(update_time_, now));
    earned_tokens_ *= std::exp(-elapsed_s / to_seconds(kEarnedTokenLifetime));
    used_tokens_ = std::max(
        0.0, used_tokens_ - elapsed_s * options_.cluster_tokens_per_second * get_floor_share());
  }

  const Scheduler& scheduler_;
  cluster::CoordinatorRoles roles_;
  const Options options_;
  Time update_time_ = scheduler_.now();
  /// Of the floor.
  double used_tokens_ = 0;
  double earned_tokens_ = 0;
  /// A moving average over the successful calls.
  Duration mean_latency_{};
};

}  // namespace cuckoo::coordinator
