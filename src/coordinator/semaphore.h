#pragma once

#include <deque>

#include "common/scheduler.h"

namespace cuckoo::coordinator {

/// Bounds concurrent operations on one event loop. Waiters are served in order of arrival.
class Semaphore {
 public:
  Semaphore(Scheduler& scheduler, size_t permit_count)
      : scheduler_(scheduler), free_count_(permit_count) {}

  Future<> acquire_permit() {
    if (free_count_ == 0) return waiters_.emplace_back().get_future();
    --free_count_;
    return make_ready_future(Unit());
  }

  void release_permit() {
    if (waiters_.empty()) {
      ++free_count_;
      return;
    }
    scheduler_.schedule_after(0s, [waiter = waiters_.front()] { waiter.resolve({}); });
    waiters_.pop_front();
  }

  [[nodiscard]] size_t get_waiter_count() const { return waiters_.size(); }

 private:
  Scheduler& scheduler_;
  size_t free_count_;
  std::deque<Promise<>> waiters_;
};

}  // namespace cuckoo::coordinator
