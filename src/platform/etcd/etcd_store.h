#pragma once

#include "cluster/key_value_store.h"
#include "cluster/read_barrier.h"
#include "cluster/read_coalescer.h"
#include "platform/etcd/commit_batch.h"

namespace cuckoo::etcd {

/// The KeyValueStore of a real etcd cluster, version 3.4 or later.
class EtcdStore final : public cluster::KeyValueStore {
 public:
  /// Concurrent reads, and concurrent writes, wait for up to `linger` to be sent together.
  explicit EtcdStore(Client& client, Duration linger = {})
      : client_(client),
        batcher_(client.get_scheduler(), client.get_selector(), linger,
                 std::bind_front(send_commit_batch, std::ref(client))),
        coalescer_(client.get_scheduler(), linger, std::bind_front(&EtcdStore::read_key, this)),
        barrier_(client.get_scheduler(), std::bind_front(&EtcdStore::send_barrier, this)) {}

  Future<Result<cluster::KeyValue>> get(std::string key) override;
  Future<Result<cluster::RangePage>> get_range(cluster::RangeRequest request) override;
  Future<Result<cluster::Revision>> commit(cluster::Transaction transaction) override;
  Future<Result<cluster::LeaseId>> grant_lease(Duration time_to_live) override;
  Future<Status> renew_lease(cluster::LeaseId lease_id) override;
  Future<Status> compact_history(cluster::Revision revision) override;
  Future<Error> watch(std::string prefix, cluster::Revision after_revision,
                      WatchHandler handler) override;

 private:
  using Header = cluster::ReadBarrier::Header;

  Future<Result<cluster::KeyValue>> read_key(std::string key, Duration timeout);
  Future<Result<wire::RangeResponse>> read_range(wire::RangeRequest request, Duration timeout);
  Future<Result<Header>> send_range(const wire::RangeRequest& request,
                                    wire::RangeResponse& response, Duration timeout);
  Future<Result<Header>> send_barrier(Duration timeout);
  /// Advances `after_revision` with each call of `handler`. Resolves with kConflict if only a new
  /// stream can tell whether the next events are compacted.
  Future<Error> follow_stream(const std::string& prefix, cluster::Revision& after_revision,
                              const WatchHandler& handler);

  Client& client_;
  cluster::CommitBatcher batcher_;
  cluster::ReadCoalescer coalescer_;
  cluster::ReadBarrier barrier_;
};

}  // namespace cuckoo::etcd
