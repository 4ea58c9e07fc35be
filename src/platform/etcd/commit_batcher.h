#pragma once

#include <set>

#include "platform/etcd/client.h"

namespace cuckoo::etcd {

/// Group commit of a node's transactions on distinct keys. Those that start while a request is
/// unanswered, or beyond the node's share of the cluster's request rate, share the next request, as
/// nested transactions with one revision and independent outcomes. etcd's cost is mostly per
/// request and per revision (journal/control-plane-load.md).
class CommitBatcher {
 public:
  static constexpr Duration kMaxBatchDelay = 100ms;

  /// `linger`, if not 0, is the spacing of requests while they are shared, whatever the node count.
  CommitBatcher(Client& client, Duration linger) : client_(client), linger_(linger) {}

  Future<Result<cluster::Revision>> commit(const cluster::Transaction& transaction);

 private:
  struct Batch {
    void add_transaction(wire::TxnRequest transaction, Promise<Result<cluster::Revision>> promise);

    wire::TxnRequest request;
    std::set<std::string> keys;
    std::vector<Promise<Result<cluster::Revision>>> promises;
    size_t byte_count = 0;
  };

  void send_next_batch();
  Detached send_batch(Batch batch, Time deadline);

  Client& client_;
  Duration linger_;
  Time earliest_send_time_;
  Batch next_batch_;
  uint64_t sent_batch_count_ = 0;
  Duration last_latency_{};
  bool is_last_batch_pending_ = false;
};

}  // namespace cuckoo::etcd
