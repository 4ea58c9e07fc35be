#pragma once

#include <map>

#include "base/scheduler.h"

namespace cuckoo {

/// Bounds concurrent operations on one event loop. Waiters are served by rank, lowest first, and
/// then in order of arrival.
class Semaphore {
 public:
  Semaphore(Scheduler& scheduler, size_t permit_count)
      : scheduler_(scheduler), permit_count_(permit_count) {}

  /// Resolves with true once the caller holds a permit, or with false after `timeout`.
  Future<bool> acquire_permit(std::optional<Duration> timeout = {}, int rank = 0) {
    if (used_count_ < permit_count_) {
      ++used_count_;
      return make_ready_future(true);
    }
    const WaiterId waiter_id{rank, ++last_waiter_id_};
    if (timeout) {
      scheduler_.schedule_after(*timeout, [this, waiter_id] {
        if (const auto waiter = waiters_.extract(waiter_id)) waiter.mapped().resolve(false);
      });
    }
    return waiters_[waiter_id].get_future();
  }

  void release_permit() {
    --used_count_;
    admit_waiters();
  }

  /// Permits in use beyond `permit_count` stay valid.
  void set_permit_count(size_t permit_count) {
    permit_count_ = permit_count;
    admit_waiters();
  }

  [[nodiscard]] size_t get_permit_count() const { return permit_count_; }
  [[nodiscard]] size_t get_waiter_count() const { return waiters_.size(); }
  [[nodiscard]] bool has_waiter_up_to(int rank) const {
    return !waiters_.empty() && waiters_.begin()->first.first <= rank;
  }

  /// Fails the waiter that would be served last, if there is one of a rank above `rank`.
  bool evict_waiter_after(int rank) {
    if (waiters_.empty() || waiters_.rbegin()->first.first <= rank) return false;
    waiters_.extract(std::prev(waiters_.end())).mapped().resolve(false);
    return true;
  }

 private:
  using WaiterId = std::pair<int, uint64_t>;

  void admit_waiters() {
    for (; used_count_ < permit_count_ && !waiters_.empty(); ++used_count_) {
      scheduler_.schedule_after(0s, [waiter = waiters_.begin()->second] { waiter.resolve(true); });
      waiters_.erase(waiters_.begin());
    }
  }

  Scheduler& scheduler_;
  size_t permit_count_;
  size_t used_count_ = 0;
  uint64_t last_waiter_id_ = 0;
  std::map<WaiterId, Promise<bool>> waiters_;
};

}  // namespace cuckoo
