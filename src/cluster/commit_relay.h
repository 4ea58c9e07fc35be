#pragma once

#include "cluster/commit_relay.pb.h"
#include "cluster/coordinator_roles.h"

namespace cuckoo::cluster {

/// Makes this node commit the writes of other nodes' RelayingStores.
void serve_relayed_commits(Environment environment, const NodeDirectory& directory);

/// In a busy cluster, sends conditional writes through one of a few coordinators, whose group
/// commit then spans nodes. etcd's cost is mostly per request, and a single node writes too rarely
/// to fill a batch (journal/control-plane-cost.md). After any failure of the relay, and for every
/// other call, it uses `environment.key_value_store`.
class RelayingStore final : public KeyValueStore {
 public:
  /// In writes per second, estimated as this node's rate times the node count. Below it, the
  /// relay's batches would hold about one write.
  static constexpr double kMinClusterWriteRate = 100;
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
  Future<Status> compact_history(Revision revision) override {
    return store_.compact_history(revision);
  }
  Future<Error> watch(std::string prefix, Revision after_revision, WatchHandler handler) override {
    return store_.watch(std::move(prefix), after_revision, std::move(handler));
  }

 private:
  using Outcome = Promise<Result<Revision>>;

  /// Returns the cluster's estimated writes per second before this one.
  double record_write();
  Detached commit_through_relay(std::string address, Transaction transaction, Outcome outcome);
  Future<Result<Revision>> call_relay(const std::string& address, const Transaction& transaction);
  /// Fails `reply` if the relay goes silent, which a slow etcd does not cause.
  Detached monitor_relay(std::string address, Outcome reply);

  Environment environment_;
  KeyValueStore& store_ = environment_.key_value_store;
  const NodeDirectory& directory_;
  CoordinatorRoles roles_;
  /// This node's writes per second, as an exponential moving average at `last_write_time_`.
  double write_rate_ = 0;
  Time last_write_time_ = environment_.scheduler.now();
  Time direct_until_ = Time::min();
  Time last_reply_time_ = Time::min();
};

}  // namespace cuckoo::cluster
