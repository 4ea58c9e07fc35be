#pragma once

#include "cluster/node_directory.h"
#include "store/client/store_client.h"

namespace cuckoo::coordinator {

/// A coordinator that has just started, or has been without etcd, cannot tell etcd from a backup by
/// itself. Until the stores have confirmed etcd, no answer may rest on it alone.
///
/// As a KeyValueStore, it makes get() depend on that confirmation, and passes other calls on.
class EtcdConfirmation final : public cluster::KeyValueStore {
 public:
  /// Starts at once.
  EtcdConfirmation(Environment environment, const cluster::NodeDirectory& directory,
                   store::StoreClient& store);

  /// Succeeds at once if this node has been in contact with etcd since the last confirmation.
  /// Fails with kUnavailable.
  Future<Status> confirm_etcd();
  /// The constructor's environment with this store.
  Environment get_environment() {
    return {environment_.scheduler, environment_.random, environment_.transport, *this,
            environment_.etcd_guard};
  }

  Future<Result<cluster::KeyValue>> get(std::string key) override;
  Future<Result<cluster::RangePage>> get_range(cluster::RangeRequest request) override {
    return etcd_.get_range(std::move(request));
  }
  Future<Result<cluster::Revision>> commit(cluster::Transaction transaction) override {
    return etcd_.commit(std::move(transaction));
  }
  Future<Result<cluster::LeaseId>> grant_lease(Duration time_to_live) override {
    return etcd_.grant_lease(time_to_live);
  }
  Future<Status> renew_lease(cluster::LeaseId id) override { return etcd_.renew_lease(id); }
  Future<Status> compact_history(cluster::Revision revision) override {
    return etcd_.compact_history(revision);
  }
  Future<Error> watch(std::string prefix, cluster::Revision after_revision,
                      WatchHandler handler) override {
    return etcd_.watch(std::move(prefix), after_revision, std::move(handler));
  }

 private:
  /// Also confirms etcd as soon as it can, so that a later outage of the stores delays nothing.
  Detached monitor_connection();
  Detached run_confirmation();
  [[nodiscard]] bool is_confirmed() const { return confirmed_count_ == disconnection_count_; }

  Environment environment_;
  cluster::KeyValueStore& etcd_ = environment_.key_value_store;
  const cluster::NodeDirectory& directory_;
  store::StoreClient& store_;
  uint64_t disconnection_count_ = 0;
  /// `disconnection_count_` when the last successful confirmation began.
  std::optional<uint64_t> confirmed_count_;
  /// Not empty while a confirmation runs.
  std::vector<Promise<Status>> waiters_;
};

}  // namespace cuckoo::coordinator
