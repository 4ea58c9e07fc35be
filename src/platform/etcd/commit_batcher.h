#pragma once

#include "platform/etcd/client.h"

namespace cuckoo::etcd {

/// Group commit of a node's single-key transactions. Those that start while a request is
/// unanswered, or beyond the node's share of the cluster's request rate, share the next request, as
/// nested transactions with one revision and independent outcomes. etcd's cost is mostly per
/// request and per revision (journal/control-plane-load.md).
class CommitBatcher {
 public:
  static constexpr Duration kMaxBatchDelay = 100ms;
  /// For a coordinator, which writes little unless it is one of the few commit relays.
  static constexpr Duration kMaxRelayBatchDelay = 10ms;

  /// `max_delay`, at most kMaxBatchDelay, bounds the spacing of requests.
  CommitBatcher(Client& client, Duration max_delay) : client_(client), max_delay_(max_delay) {}

  Future<Result<cluster::Revision>> commit(const cluster::Transaction& transaction);

 private:
  struct Batch {
    wire::TxnRequest request;
    std::vector<std::string> keys;
    std::vector<Promise<Result<cluster::Revision>>> promises;
    size_t byte_count = 0;
  };

  Detached send_batch();

  Client& client_;
  Duration max_delay_;
  Time earliest_send_time_;
  Batch next_batch_;
  uint64_t sent_batch_count_ = 0;
  Duration last_latency_{};
  bool is_last_batch_pending_ = false;
};

}  // namespace cuckoo::etcd
