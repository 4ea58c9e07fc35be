#pragma once

#include <map>

#include "base/future.h"
#include "base/scheduler.h"

namespace cuckoo::cluster {

/// Congestion control for a node's etcd calls. Each unanswered attempt halves the number of
/// concurrent calls, and each answer raises it by one. Otherwise every room retries during an
/// election, and that load keeps etcd from recovering (journal/peak.md).
class CallWindow {
 public:
  explicit CallWindow(Scheduler& scheduler) : scheduler_(scheduler) {}

  bool try_acquire_slot();
  /// Resolves with true once the caller holds a slot, or with false after a timeout.
  Future<bool> wait_for_slot();
  void release_slot();
  void record_attempt(bool is_answered);

 private:
  static constexpr size_t kMinSize = 4;
  static constexpr size_t kMaxSize = 1024;

  void admit_waiters();

  Scheduler& scheduler_;
  size_t size_ = kMaxSize;
  size_t used_count_ = 0;
  uint64_t last_waiter_id_ = 0;
  std::map<uint64_t, Promise<bool>> waiters_;
};

}  // namespace cuckoo::cluster
