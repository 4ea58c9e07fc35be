#pragma once

#include <functional>

#include "base/scheduler.h"
#include "cluster/key_value_store.h"

namespace cuckoo::cluster {

/// Keeps reads linearizable on etcd versions whose leader, resumed from a pause, can answer one
/// although it has been replaced (docs/etcd.md). A barrier is a request that changes nothing but
/// passes through the Raft log, which a replaced leader cannot commit by itself.
class ReadBarrier {
 public:
  struct Header {
    uint64_t member_id = 0;
    Revision revision = 0;
    /// The member's Raft term, which is never 0.
    uint64_t term = 0;
  };
  /// Returns the header of the response, within the timeout.
  using Sender = std::function<Future<Result<Header>>(Duration timeout)>;

  /// No other leader is elected for an election timeout, 1 s, after a quorum accepted a barrier. A
  /// read must only hold what was committed before it began, so it may end later.
  static constexpr Duration kValidity = 500ms;

  ReadBarrier(Scheduler& scheduler, Sender send_barrier)
      : scheduler_(scheduler), send_barrier_(std::move(send_barrier)) {}

  /// Calls `send_read` until its last response cannot be stale, or `timeout` ends.
  Future<Status> run_read(Sender send_read, Duration timeout = KeyValueStore::kTimeout);

 private:
  Future<Status> wait_for_barrier(Time deadline);

  Scheduler& scheduler_;
  const Sender send_barrier_;
  /// Of the last barrier that was committed.
  Header header_;
  Time send_time_ = Time::min();
  std::vector<Promise<Status>> waiters_;
};

}  // namespace cuckoo::cluster
