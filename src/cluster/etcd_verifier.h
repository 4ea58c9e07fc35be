#pragma once

#include <optional>

#include "base/random.h"
#include "base/scheduler.h"
#include "cluster/cluster_record.pb.h"
#include "cluster/etcd_continuity.h"

namespace cuckoo::cluster {

/// Decides whether etcd holds this node's cluster with all that the node has seen of it. A node
/// that notices a loss records it in etcd, which stops every other node too.
class EtcdVerifier {
 public:
  struct Collection {
    bool operator==(const Collection&) const = default;

    Revision revision = 0;  ///< Of the cluster's record.
    uint64_t incarnation = 0;
    uint64_t recovery_id = 0;
  };

  /// Starts at once. `interruption_handler` is called at each refusal and each new incarnation.
  EtcdVerifier(Scheduler& scheduler, Random& random, KeyValueStore& etcd,
               EtcdConnections& connections, std::function<void()> interruption_handler);

  /// Reads the cluster's record, and succeeds if etcd can be used. etcd must also have all that
  /// `other_witness`, which is another node's, had seen before this call.
  Future<Status> verify_etcd(pb::EtcdWitness other_witness = {});
  /// Succeeds if etcd can be used, and cannot have been restored since it wrote `revision`.
  Future<Status> verify_continuity(Revision revision);
  /// A new incarnation starts a period too.
  EtcdContinuity& get_continuity() { return continuity_; }
  /// Stops the whole cluster's use of etcd, which lacks data that it had confirmed.
  void require_recovery(std::string reason);
  /// Makes `transaction` fail with kConflict in any other incarnation.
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

  /// False until etcd has been checked against the witness.
  [[nodiscard]] bool is_checked() const { return is_checked_; }
  /// Resolves when the next check ends.
  Future<Status> await_check() { return check_waiters_.emplace_back().get_future(); }
  /// etcd has returned `revision`.
  void record_revision(Revision revision);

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

  Scheduler& scheduler_;
  Random& random_;
  KeyValueStore& etcd_;
  const std::function<void()> interruption_handler_;
  EtcdContinuity continuity_;
  pb::EtcdWitness witness_;
  Transaction::Condition incarnation_condition_;
  /// Outlasts the evidence, because later writes can raise a backup's revision.
  std::optional<Rejection> rejection_;
  std::string refusal_reason_;
  std::optional<Collection> collection_;
  bool is_checked_ = false;
  bool is_foreign_ = false;
  uint64_t started_check_count_ = 0;
  /// The answers to checks up to this one are out of date.
  uint64_t applied_check_number_ = 0;
  std::vector<Promise<Status>> check_waiters_;
};

}  // namespace cuckoo::cluster
