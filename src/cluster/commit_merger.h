#pragma once

#include "base/scheduler.h"
#include "cluster/key_value_store.h"

namespace cuckoo::cluster {

/// Commits concurrent transactions as one, which has all their conditions and writes, and one key
/// for all their events. etcd's cost is per request and per key operation, and hardly per byte
/// (journal/etcd-write-cost.md).
///
/// Only transactions that do not write each other's keys are merged, so the result is that of any
/// serial order. If a condition fails, nothing is written, and each transaction commits separately.
/// Must live as long as the event loop runs.
class CommitMerger {
 public:
  /// The spacing of commits while they are shared, from kMinLingerRate transactions a second.
  static constexpr Duration kLinger = 20ms;
  /// Below it, kLinger would gather about one more transaction, so only bursts are merged.
  static constexpr double kMinLingerRate = 100;
  /// Conflicts come in bursts, as in a failover, and each costs the merged transactions a commit.
  static constexpr Duration kSeparatePeriodAfterConflict = 500ms;

  CommitMerger(Scheduler& scheduler, KeyValueStore& store) : scheduler_(scheduler), store_(store) {}

  /// As KeyValueStore::commit(), but can take kLinger and a second commit longer.
  Future<Result<Revision>> commit(Transaction transaction);

 private:
  struct Request {
    Transaction transaction;
    Promise<Result<Revision>> outcome;
  };

  void send_queued_requests();
  Detached commit_separately(Request request);
  Detached commit_together(std::vector<Request> requests);

  Scheduler& scheduler_;
  KeyValueStore& store_;
  std::vector<Request> queued_requests_;
  /// Transactions per second, as an exponential moving average at `last_request_time_`.
  double request_rate_ = 0;
  Time last_request_time_ = scheduler_.now();
  size_t pending_commit_count_ = 0;
  bool was_last_send_shared_ = false;
  Time last_send_time_ = Time::min();
  Time separate_until_ = Time::min();
};

}  // namespace cuckoo::cluster
