#pragma once

#include "cluster/key_value_store.h"
#include "cluster/read_barrier.h"
#include "platform/etcd/commit_batcher.h"

namespace cuckoo::etcd {

/// The KeyValueStore of a real etcd cluster, version 3.4 or later.
class EtcdStore final : public cluster::KeyValueStore {
 public:
  explicit EtcdStore(Client& client, Duration max_batch_delay = CommitBatcher::kMaxBatchDelay)
      : client_(client),
        batcher_(client, max_batch_delay),
        barrier_(client.get_scheduler(), std::bind_front(&EtcdStore::send_barrier, this)) {}

  Future<Result<cluster::KeyValue>> get(std::string key) override;
  Future<Result<cluster::RangePage>> get_range(cluster::RangeRequest request) override;
  Future<Result<cluster::Revision>> commit(cluster::Transaction transaction) override;
  Future<Result<cluster::LeaseId>> grant_lease(Duration time_to_live) override;
  Future<Status> renew_lease(cluster::LeaseId lease_id) override;
  Future<Error> watch(std::string prefix, cluster::Revision after_revision,
                      WatchHandler handler) override;

 private:
  using Header = cluster::ReadBarrier::Header;

  Future<Result<wire::RangeResponse>> read_range(wire::RangeRequest request);
  Future<Result<Header>> send_range(const wire::RangeRequest& request,
                                    wire::RangeResponse& response, Duration timeout);
  Future<Result<Header>> send_barrier(Duration timeout);

  Client& client_;
  CommitBatcher batcher_;
  cluster::ReadBarrier barrier_;
};

}  // namespace cuckoo::etcd
