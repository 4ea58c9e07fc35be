#pragma once

#include <map>

#include "cluster/etcd_verifier.h"

namespace cuckoo::cluster {

/// Passes calls on to etcd only while its EtcdVerifier accepts etcd. An etcd that is empty,
/// restored or another cluster's is like one that is down: calls fail with kUnavailable until an
/// operator acts. Must live as long as the event loop runs.
class EtcdGuard final : public KeyValueStore {
 public:
  using Collection = EtcdVerifier::Collection;

  /// Starts at once. Calls wait for the first check of etcd.
  EtcdGuard(Scheduler& scheduler, Random& random, KeyValueStore& etcd,
            EtcdConnections& connections);

  Future<Result<KeyValue>> get(std::string key) override;
  Future<Result<RangePage>> get_range(RangeRequest request) override;
  /// Adds the incarnation condition.
  Future<Result<Revision>> commit(Transaction transaction) override;
  Future<Result<LeaseId>> grant_lease(Duration time_to_live) override;
  Future<Status> renew_lease(LeaseId lease_id) override;
  Future<Status> compact_history(Revision revision) override;
  /// Also ends when the incarnation does.
  Future<Error> watch(std::string prefix, Revision after_revision, WatchHandler handler) override;

  // These are EtcdVerifier's.
  Future<Status> verify_etcd(pb::EtcdWitness other_witness = {}) {
    return verifier_.verify_etcd(std::move(other_witness));
  }
  Future<Status> verify_continuity(Revision revision) {
    return verifier_.verify_continuity(revision);
  }
  EtcdContinuity& get_continuity() { return verifier_.get_continuity(); }
  void require_recovery(std::string reason) { verifier_.require_recovery(std::move(reason)); }
  void add_incarnation_condition(Transaction& transaction) const {
    verifier_.add_incarnation_condition(transaction);
  }
  void load_witness(pb::EtcdWitness witness) { verifier_.load_witness(std::move(witness)); }
  void record_own_write(const std::string& key, Revision revision) {
    verifier_.record_own_write(key, revision);
  }
  [[nodiscard]] bool is_usable() const { return verifier_.is_usable(); }
  [[nodiscard]] const std::string& get_refusal_reason() const {
    return verifier_.get_refusal_reason();
  }
  [[nodiscard]] bool is_foreign() const { return verifier_.is_foreign(); }
  [[nodiscard]] uint64_t get_cluster_id() const { return verifier_.get_cluster_id(); }
  [[nodiscard]] uint64_t get_incarnation() const { return verifier_.get_incarnation(); }
  [[nodiscard]] const pb::EtcdWitness& get_witness() const { return verifier_.get_witness(); }
  [[nodiscard]] const std::optional<Collection>& get_collection() const {
    return verifier_.get_collection();
  }

  /// For the answer to get_collection().
  [[nodiscard]] KeyValueStore& get_unguarded_store() const { return etcd_; }

 private:
  void end_calls();

  /// Runs `send` if etcd can be used, and otherwise fails.
  template <typename T>
  Future<Result<T>> guard_call(std::function<Future<Result<T>>()> send);
  Future<Result<KeyValue>> read_key(std::string key);
  Future<Result<RangePage>> read_page(RangeRequest request);
  Future<Result<Revision>> send_commit(Transaction transaction);
  /// Fails if `revision`, which etcd has just returned, is below one seen before the call.
  Status check_revision(Revision revision, Revision min_revision, uint64_t period_number);

  Scheduler& scheduler_;
  KeyValueStore& etcd_;
  /// Rises at each refusal and each new incarnation. A call that spans two periods fails.
  uint64_t period_number_ = 0;
  uint64_t watch_count_ = 0;
  std::map<uint64_t, Promise<Error>> watch_ends_;
  EtcdVerifier verifier_;
};

}  // namespace cuckoo::cluster
