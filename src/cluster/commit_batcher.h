#pragma once

#include <set>

#include "cluster/member_selector.h"

namespace cuckoo::cluster {

/// Group commit of a node's transactions on distinct keys. Those that start while a request is
/// unanswered, or beyond the node's share of the cluster's request rate, share the next request, as
/// nested transactions with one revision and independent outcomes. etcd's cost is mostly per
/// request and per revision (journal/control-plane-load.md).
class CommitBatcher {
 public:
  static constexpr Duration kMaxBatchDelay = 100ms;

  /// For a coordinator, which reads for many clients and may be a commit relay.
  static constexpr Duration kCoordinatorLinger = 20ms;

  struct BatchResult {
    Revision revision = 0;
    /// Whether each transaction's conditions held.
    std::vector<bool> successes;
  };
  /// Commits the transactions in one request, and resolves within the timeout.
  using Sender =
      std::function<Future<Result<BatchResult>>(const std::vector<Transaction>&, Duration timeout)>;

  /// `linger`, if not 0, is the spacing of requests while they are shared, whatever the node count.
  CommitBatcher(Scheduler& scheduler, const MemberSelector& selector, Duration linger,
                Sender send_request)
      : scheduler_(scheduler),
        selector_(selector),
        send_request_(std::move(send_request)),
        linger_(linger) {}

  Future<Result<Revision>> commit(Transaction transaction);

 private:
  struct Batch {
    std::vector<Transaction> transactions;
    std::set<std::string> keys;
    std::vector<Promise<Result<Revision>>> promises;
    size_t byte_count = 0;
    /// Of each transaction, in ascending order.
    std::vector<Time> deadlines;
    /// It waits only for a permit of the window.
    bool is_due = false;
  };

  /// Lets the batch grow while the window is full, so a small window limits requests and not
  /// transactions.
  void send_next_batch_if_permitted();
  /// Fails the transactions that have waited for the window for too long to be answered in time.
  Detached expire_waiting_transactions();
  void send_next_batch();
  Detached send_batch(Batch batch);

  Scheduler& scheduler_;
  const MemberSelector& selector_;
  const Sender send_request_;
  Duration linger_;
  Time earliest_send_time_;
  Batch next_batch_;
  uint64_t sent_batch_count_ = 0;
  Duration last_latency_{};
  bool is_last_batch_pending_ = false;
};

}  // namespace cuckoo::cluster
