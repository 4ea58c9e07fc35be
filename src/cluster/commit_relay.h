#pragma once

#include "cluster/commit_relay.pb.h"
#include "cluster/coordinator_roles.h"

namespace cuckoo::cluster {

/// Makes this node commit the writes of other nodes' RelayingStores.
void serve_relayed_commits(Environment environment, const NodeDirectory& directory);

/// In a large and busy cluster, sends compare-and-swaps through one of a few coordinators, whose
/// group commit then spans nodes. etcd's cost is mostly per request, and one of hundreds of nodes
/// writes too rarely to fill a batch (journal/control-plane-load.md). After any failure of the
/// relay, and for every other call, it uses `environment.key_value_store`.
class RelayingStore final : public KeyValueStore {
 public:
  /// Fewer nodes batch well enough by themselves.
  static constexpr size_t kMinNodeCount = 32;
  /// In writes per second, estimated as this node's rate times the node count.
  static constexpr size_t kMinClusterWriteRate = 1000;
  static constexpr Duration kDirectPeriodAfterFailure = 5s;

  RelayingStore(Environment environment, const NodeDirectory& directory)
      : environment_(environment), directory_(directory), roles_(directory) {}

  Future<Result<Revision>> commit(Transaction transaction) override;

  Future<Result<KeyValue>> get(std::string key) override { return store_.get(std::move(key)); }
  Future<Result<RangePage>> get_range(RangeRequest request) override {
    return store_.get_range(std::move(request));
  }
  Future<Result<LeaseId>> grant_lease(Duration time_to_live) override {
    return store_.grant_lease(time_to_live);
  }
  Future<Status> renew_lease(LeaseId lease_id) override { return store_.renew_lease(lease_id); }
  Future<Error> watch(std::string prefix, Revision after_revision, WatchHandler handler) override {
    return store_.watch(std::move(prefix), after_revision, std::move(handler));
  }

 private:
  using Outcome = Promise<Result<Revision>>;

  void record_write();
  Detached send_commit(std::string address, const pb::RelayedCommit& request, Outcome outcome);
  /// Fails `outcome` if the relay goes silent, which a slow etcd does not cause.
  Detached monitor_relay(std::string address, Outcome outcome);
  void finish_commit(const Outcome& outcome, Result<Revision> revision);

  Environment environment_;
  KeyValueStore& store_ = environment_.key_value_store;
  const NodeDirectory& directory_;
  CoordinatorRoles roles_;
  Time window_start_time_ = environment_.scheduler.now();
  size_t window_write_count_ = 0;
  bool is_cluster_busy_ = false;
  Time direct_until_ = Time::min();
  Time last_reply_time_ = Time::min();
};

}  // namespace cuckoo::cluster
