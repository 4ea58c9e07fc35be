#pragma once

#include <deque>

#include "base/semaphore.h"

namespace cuckoo::mixer {

/// Lets commands go before seals, each of which takes etcd three more writes. While a command of
/// this mixer is overdue, only a few seals run, and the others wait here instead of in etcd. Must
/// live as long as the event loop runs.
class SealQueue {
 public:
  static constexpr Duration kOverdueCommandAge = 250ms;
  static constexpr size_t kThrottledSealCount = 4;
  /// Leaves most of the 30 s in which a take is to be finished.
  static constexpr Duration kMaxSealDelay = 10s;

  explicit SealQueue(Scheduler& scheduler) : scheduler_(scheduler) {}

  /// Returns the value of `outcome`, which is that of a command that has just arrived.
  template <typename T>
  Future<T> track_command(Future<T> outcome) {
    auto arrival_time = std::make_shared<Time>(scheduler_.now());
    arrival_times_.push_back(arrival_time);
    T value = co_await outcome;
    arrival_time.reset();
    update_limit();
    co_return std::move(value);
  }

  /// Calls `start_seal` in its turn, and returns its result.
  Future<Status> run_seal(std::function<Future<Status>()> start_seal) {
    update_limit();
    const bool has_permit = co_await permits_.acquire_permit(kMaxSealDelay);
    const Status status = co_await start_seal();
    update_limit();
    if (has_permit) permits_.release_permit();
    co_return status;
  }

 private:
  void update_limit() {
    while (!arrival_times_.empty() && arrival_times_.front().expired()) arrival_times_.pop_front();
    const bool is_overdue = !arrival_times_.empty() &&
                            *arrival_times_.front().lock() <= scheduler_.now() - kOverdueCommandAge;
    permits_.set_permit_count(is_overdue ? kThrottledSealCount : SIZE_MAX);
  }

  Scheduler& scheduler_;
  /// Oldest first. Those of finished commands have expired.
  std::deque<std::weak_ptr<Time>> arrival_times_;
  Semaphore permits_{scheduler_, SIZE_MAX};
};

}  // namespace cuckoo::mixer
