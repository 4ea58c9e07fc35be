#pragma once

#include "cluster/environment.h"

namespace cuckoo::cluster {

/// In a new period of EtcdContinuity, a node cannot tell etcd from a backup by itself. Until others
/// have confirmed etcd, no answer may rest on it.
///
/// As a KeyValueStore, it makes get() and commit() depend on that confirmation, which can add twice
/// kTimeout to them, and passes other calls on. Must live as long as the event loop runs.
class EtcdConfirmation final : public KeyValueStore {
 public:
  /// Starts at once. `ask_witnesses` succeeds if other nodes confirm etcd. `confirmed_period` needs
  /// no confirmation.
  EtcdConfirmation(Environment environment, std::function<Future<Status>()> ask_witnesses,
                   std::optional<uint64_t> confirmed_period = {});

  /// Succeeds if etcd's answers so far can be used: at once, if this period has been confirmed.
  /// Fails with kUnavailable, within kTimeout.
  Future<Status> confirm_etcd();
  /// The constructor's environment with this store.
  Environment get_environment() {
    return {environment_.scheduler, environment_.random, environment_.transport, *this,
            environment_.etcd_guard};
  }

  Future<Result<KeyValue>> get(std::string key) override;
  Future<Result<RangePage>> get_range(RangeRequest request) override {
    return etcd_.get_range(std::move(request));
  }
  Future<Result<Revision>> commit(Transaction transaction) override;
  Future<Result<LeaseId>> grant_lease(Duration time_to_live) override {
    return etcd_.grant_lease(time_to_live);
  }
  Future<Status> renew_lease(LeaseId id) override { return etcd_.renew_lease(id); }
  Future<Status> compact_history(Revision revision) override {
    return etcd_.compact_history(revision);
  }
  Future<Error> watch(std::string prefix, Revision after_revision, WatchHandler handler) override {
    return etcd_.watch(std::move(prefix), after_revision, std::move(handler));
  }

 private:
  /// Confirms etcd as soon as it can, so that a later outage of the witnesses delays nothing.
  Detached monitor_period();
  Detached run_confirmation();
  Future<Status> verify_period();
  [[nodiscard]] bool is_confirmed() const {
    return continuity_.is_period_known() && confirmed_period_ == continuity_.get_period();
  }

  Environment environment_;
  KeyValueStore& etcd_ = environment_.key_value_store;
  EtcdContinuity& continuity_ = environment_.etcd_guard.get_continuity();
  std::function<Future<Status>()> ask_witnesses_;
  std::optional<uint64_t> confirmed_period_;
  /// The period in which this node's own checks have passed. A further attempt skips them.
  std::optional<uint64_t> checked_period_;
  /// Not empty while a confirmation runs.
  std::vector<Promise<Status>> waiters_;
};

}  // namespace cuckoo::cluster
