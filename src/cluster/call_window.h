#pragma once

#include "base/semaphore.h"

namespace cuckoo::cluster {

/// Congestion control of one class of a node's calls to etcd. An unanswered attempt halves the
/// number of concurrent calls, and so does a high latency that is still rising. Any other answer
/// raises it by one, so a constant latency, as of a slow link or disk, does not limit the rate.
/// Without a window, every room retries during an election, and that load keeps etcd from
/// recovering (journal/peak.md).
class CallWindow {
 public:
  struct Attempt {
    Time start_time;
    /// Of the last answer before the start.
    Duration previous_latency{};
  };

  explicit CallWindow(Scheduler& scheduler) : scheduler_(scheduler) {}

  /// Resolves with false after `timeout`.
  Future<bool> acquire_permit(Duration timeout) { return permits_.acquire_permit(timeout); }
  void release_permit() { permits_.release_permit(); }

  Attempt start_attempt();
  /// With `is_queue_shared`, all nodes wait in etcd's queue, so the window can shrink to one call.
  /// Otherwise a high latency is the disk's, whose syncs serve any number of calls at once.
  void finish_attempt(const Attempt& attempt, bool is_answered, bool is_queue_shared);

  /// True if another call would wait for a permit.
  [[nodiscard]] bool is_full() const {
    return pending_attempt_count_ + permits_.get_waiter_count() >= get_size();
  }
  [[nodiscard]] size_t get_size() const { return permits_.get_permit_count(); }

 private:
  static constexpr size_t kMaxSize = 1024;

  Scheduler& scheduler_;
  Semaphore permits_{scheduler_, kMaxSize};
  size_t pending_attempt_count_ = 0;
  Duration last_latency_{};
  Time last_decrease_time_ = Time::min();
};

}  // namespace cuckoo::cluster
