#pragma once

#include <functional>
#include <vector>

#include "base/scheduler.h"

namespace cuckoo::archive {

/// Lets concurrent callers share one run of an operation. Each gets the result of a run that starts
/// after its call, so no result is a cached one.
template <typename T>
class SharedCall {
 public:
  SharedCall(Scheduler& scheduler, std::function<Future<T>()> operation)
      : scheduler_(scheduler), operation_(std::move(operation)) {}

  Future<T> join_next_run() {
    Future<T> result = waiters_.emplace_back().get_future();
    if (!is_running_) {
      start_run();
    } else if (waiters_.size() == 1) {
      scheduler_.schedule_after(kMaxDelay, [this, run_count = run_count_] {
        if (run_count == run_count_) start_run();
      });
    }
    return result;
  }

 private:
  /// A run that takes longer no longer delays the next one.
  static constexpr Duration kMaxDelay = 100ms;

  void start_run() {
    is_running_ = true;
    const uint64_t run_count = ++run_count_;
    const std::vector<Promise<T>> waiters = std::exchange(waiters_, {});
    operation_().then([this, run_count, waiters](const T& result) {
      for (const Promise<T>& waiter : waiters) waiter.resolve(result);
      if (run_count != run_count_) return;
      is_running_ = false;
      if (!waiters_.empty()) start_run();
    });
  }

  Scheduler& scheduler_;
  const std::function<Future<T>()> operation_;
  std::vector<Promise<T>> waiters_;
  uint64_t run_count_ = 0;
  /// Of the last run.
  bool is_running_ = false;
};

}  // namespace cuckoo::archive
