#pragma once

#include "etcd/commit_batcher.h"
#include "metadata/key_value_store.h"

namespace cuckoo::etcd {

/// The KeyValueStore of a real etcd cluster, version 3.4 or later.
class EtcdStore final : public metadata::KeyValueStore {
 public:
  explicit EtcdStore(Client& client, Duration max_batch_delay = CommitBatcher::kMaxBatchDelay)
      : client_(client), batcher_(client, max_batch_delay) {}

  Future<Result<metadata::KeyValue>> get(std::string key) override;
  Future<Result<metadata::RangePage>> get_range(metadata::RangeRequest request) override;
  Future<Result<metadata::Revision>> commit(metadata::Transaction transaction) override;
  Future<Result<metadata::LeaseId>> grant_lease(Duration time_to_live) override;
  Future<Status> renew_lease(metadata::LeaseId lease_id) override;
  Future<Error> watch(std::string prefix, metadata::Revision after_revision,
                      WatchHandler handler) override;

 private:
  Client& client_;
  CommitBatcher batcher_;
};

}  // namespace cuckoo::etcd
