#pragma once

#include "cluster/commit_relay.pb.h"
#include "cluster/coordinator_roles.h"

namespace cuckoo::cluster {

/// Makes this node commit the writes of other nodes' RelayingStores. It refuses them while
/// `is_etcd_confirmed` returns false, because their own nodes need not wait for that confirmation.
void serve_relayed_commits(
    Environment environment, const NodeDirectory& directory,
    std::function<bool()> is_etcd_confirmed = [] { return true; });

/// In a busy cluster, sends conditional writes through one of a few coordinators, whose group
/// commit then spans nodes. etcd's cost is mostly per request, and a single node writes too rarely
/// to fill a batch (journal/control-plane-cost.md). It leaves a relay that fails, is silent or
/// is measured to be much slower than the next one (journal/etcd-path.md). Without a usable relay,
/// and for every other call, it uses `environment.key_value_store`.
class RelayingStore final : public KeyValueStore {
 public:
  /// In writes per second, estimated as this node's rate times the node count. Below it, the
  /// relay's batches would hold about one write.
  static constexpr double kMinClusterWriteRate = 100;
  /// The spacing of the checks of a relay that the node has left.
  static constexpr Duration kRecheckInterval = 5s;

  RelayingStore(Environment environment, const NodeDirectory& directory,
                double min_cluster_write_rate = kMinClusterWriteRate)
      : environment_(environment),
        directory_(directory),
        roles_(directory),
        min_cluster_write_rate_(min_cluster_write_rate) {}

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

  struct Relay {
    /// Set while the node avoids the relay.
    std::optional<Time> recheck_time;
    Time last_reply_time = Time::min();
    bool is_probing = false;
    /// The last probe found the relay cut from etcd, and this node not.
    bool is_cut_from_etcd = false;
    /// Of the unanswered writes, by number.
    std::map<uint64_t, Outcome> replies;
  };

  /// Returns the cluster's estimated writes per second before this one.
  double record_write();
  /// Returns the address of this node's first relay that is neither avoided nor
  /// `excluded_address`, or an empty string for the direct path.
  std::string select_path(const std::string& excluded_address = {});
  Detached commit_through_relay(std::string address, Transaction transaction, Outcome outcome);
  Future<Result<Revision>> call_relay(std::string address, const Transaction& transaction);
  /// Fails `reply` if the write is to be repeated directly, which a slow etcd does not cause.
  Detached monitor_write(std::string address, Outcome reply);
  Detached probe_relay(std::string address);
  /// Avoids the relay if another path commits much faster than the write behind `reply`.
  Detached compare_paths(std::string address, Outcome reply, Time start_time);
  Detached recheck_relay(std::string address);
  /// Returns the latency of a commit that writes nothing, unless that fails.
  Future<std::optional<Duration>> measure_path(std::string address);
  void avoid_relay(const std::string& address, std::string_view reason);

  Environment environment_;
  KeyValueStore& store_ = environment_.key_value_store;
  const NodeDirectory& directory_;
  CoordinatorRoles roles_;
  const double min_cluster_write_rate_;
  /// This node's writes per second, as an exponential moving average at `last_write_time_`.
  double write_rate_ = 0;
  Time last_write_time_ = environment_.scheduler.now();
  /// The number of relays that the cluster's write rate needs.
  size_t needed_relay_count_ = 1;
  /// By address.
  std::map<std::string, Relay> relays_;
  uint64_t relayed_write_count_ = 0;
  Time next_comparison_time_ = Time::min();
};

}  // namespace cuckoo::cluster
