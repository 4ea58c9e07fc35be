#pragma once

#include <map>
#include <optional>

#include "base/random.h"
#include "base/scheduler.h"
#include "cluster/cluster_record.pb.h"
#include "cluster/etcd_continuity.h"

namespace cuckoo::cluster {

/// Passes calls on to etcd only while it holds this node's cluster with all that the node has seen
/// of it. An etcd that is empty, restored or another cluster's is like one that is down: calls fail
/// with kUnavailable until an operator acts. A node that notices a loss records it in etcd, which
/// stops every other node too. Must live as long as the event loop runs.
class EtcdGuard final : public KeyValueStore {
 public:
  struct Collection {
    bool operator==(const Collection&) const = default;

    Revision revision = 0;  ///< Of the cluster's record.
    uint64_t incarnation = 0;
    uint64_t recovery_id = 0;
  };

  /// Starts at once. Calls wait for the first check of etcd.
  EtcdGuard(Scheduler& scheduler, Random& random, KeyValueStore& etcd,
            EtcdConnections& connections);

  Future<Result<KeyValue>> get(std::string key) override;
  Future<Result<RangePage>> get_range(RangeRequest request) override;
  Future<Result<Revision>> commit(Transaction transaction) override;
  Future<Result<LeaseId>> grant_lease(Duration time_to_live) override;
  Future<Status> renew_lease(LeaseId lease_id) override;
  Future<Status> compact_history(Revision revision) override;
  /// Also ends when the incarnation does.
  Future<Error> watch(std::string prefix, Revision after_revision, WatchHandler handler) override;

  /// Reads the cluster's record, and succeeds if etcd can be used. etcd must also have all that
  /// `other_witness`, which is another node's, had seen before this call.
  Future<Status> verify_etcd(pb::EtcdWitness other_witness = {});
  /// Succeeds if etcd can be used, and cannot have been restored since it wrote `revision`.
  Future<Status> verify_continuity(Revision revision);
  /// A new incarnation starts a period too.
  EtcdContinuity& get_continuity() { return continuity_; }
  /// Stops the whole cluster's use of etcd, which lacks data that it had confirmed.
  void require_recovery(std::string reason);
  /// Makes `transaction` fail with kConflict in any other incarnation. commit() does so itself.
  void add_incarnation_condition(Transaction& transaction) const;

  /// True if the last check of etcd has succeeded. etcd can be unreachable.
  [[nodiscard]] bool is_usable() const { return is_checked_ && refusal_reason_.empty(); }
  /// Names the command that an operator must run. Empty if the last check found no need for one.
  [[nodiscard]] const std::string& get_refusal_reason() const { return refusal_reason_; }
  /// True while etcd has another cluster than this node's.
  [[nodiscard]] bool is_foreign() const { return is_foreign_; }
  /// These two are 0 until they are known.
  [[nodiscard]] uint64_t get_cluster_id() const { return witness_.cluster_id(); }
  [[nodiscard]] uint64_t get_incarnation() const { return witness_.incarnation(); }

  [[nodiscard]] const pb::EtcdWitness& get_witness() const { return witness_; }
  /// Continues from a store's disk. Calls wait until etcd has been checked against it.
  void load_witness(pb::EtcdWitness witness);
  /// Records a write of the one key that only this node writes.
  void record_own_write(const std::string& key, Revision revision);

  /// Set while `cuckoo cluster recover` waits for the stores' maps.
  [[nodiscard]] const std::optional<Collection>& get_collection() const { return collection_; }
  /// For the answer to that collection.
  [[nodiscard]] KeyValueStore& get_unguarded_store() const { return etcd_; }

 private:
  struct Rejection {
    uint64_t incarnation_id = 0;
    std::string reason;
  };

  Detached watch_record();
  Detached poll_record();
  Future<Status> run_check(pb::EtcdWitness other_witness);
  /// Gives the data of a release without cluster records one, as incarnation 1.
  Future<Result<KeyValue>> read_record();
  /// Returns what the etcd of `entry` lacks, or an empty string.
  Future<Result<std::string>> find_loss(KeyValue entry, pb::EtcdWitness witness);
  Status apply_record(const KeyValue& entry);
  void accept_record(const pb::ClusterRecord& record, const KeyValue& entry);
  Status refuse_calls(std::string reason);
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
  Random& random_;
  KeyValueStore& etcd_;
  EtcdContinuity continuity_;
  pb::EtcdWitness witness_;
  Transaction::Condition incarnation_condition_;
  /// Outlasts the evidence, because later writes can raise a backup's revision.
  std::optional<Rejection> rejection_;
  std::string refusal_reason_;
  std::optional<Collection> collection_;
  bool is_checked_ = false;
  bool is_foreign_ = false;
  /// Rises at each refusal and each new incarnation. A call that spans two periods fails.
  uint64_t period_number_ = 0;
  uint64_t started_check_count_ = 0;
  /// The answers to checks up to this one are out of date.
  uint64_t applied_check_number_ = 0;
  std::vector<Promise<Status>> check_waiters_;
  uint64_t watch_count_ = 0;
  std::map<uint64_t, Promise<Error>> watch_ends_;
};

}  // namespace cuckoo::cluster
