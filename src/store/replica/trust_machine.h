#pragma once

#include "store/replica/loss_registry.h"
#include "store/replica/room_registry.h"
#include "store/replica/store_node.h"
#include "store/replica/trust_state.h"

namespace cuckoo::store {

/// Decides in which placement groups this store counts. Restarts, resets of the disk, older disks,
/// replaced processes and moves lower its trust. Its report in etcd or an accepted loss raises it
/// to TRUST_RECOVERING, and the GroupVerifier to TRUST_VERIFIED. See "Trust and quorums" in
/// docs/take-store.md.
class TrustMachine {
 public:
  TrustMachine(Environment environment, std::string node_id, ReplicaDisk& disk,
               DiskMetadata& metadata, const PlacementCache& placement, ProcessRegistry& processes,
               LossRegistry& losses, RoomRegistry& rooms, const StoreOptions& options);

  void handle_disk_reset();
  /// Call it whenever the placement map has changed.
  void apply_map();
  /// Lowers TRUST_RECOVERING to TRUST_EMPTY if the disk is older than `version`, which another node
  /// has seen. A second disk that has lost writes then stops the group instead of losing them.
  void observe_disk_version(const pb::DiskVersion& version);
  /// Checks the disk, and an accept-data-loss file, against the store's report, which etcd has
  /// returned in this incarnation. Requires DiskMetadata::is_current().
  void observe_report(const pb::StoreReport& report, const pb::EtcdWitness& etcd);
  /// Call it when etcd has committed a report with `version`.
  void record_reported_version(const pb::DiskVersion& version) {
    reported_process_number_ = version.process_number();
  }
  /// Starts writing them to the disk. Starts a new incarnation if they show that another process
  /// has replaced this one.
  void merge_process_numbers(const ProcessNumbers& numbers);
  /// Checks the disk against the accepted losses in a peer's answer.
  void observe_poll(const std::string& node_id, const pb::PollChangesResponse& response);
  /// Records a comparison with a quorum of the group's present replica sets.
  void mark_compared(uint32_t group_index, Comparison comparison);
  void mark_group_verified(uint32_t group_index, Comparison comparison);
  void mark_verified();

  [[nodiscard]] bool is_ready() const;
  /// True until observe_report() has decided whether an accept-data-loss file applies.
  [[nodiscard]] bool has_pending_loss() const { return pending_loss_id_.has_value(); }
  /// Empty unless the store has read its report, holds a group, and counts as empty.
  [[nodiscard]] std::string get_loss_id() const;
  const TrustState& get_state();
  pb::Trust get_trust() { return get_state().get_trust(); }
  pb::Trust get_group_trust(uint32_t group_index, Comparison comparison) {
    return get_state().get_group_trust(group_index, comparison);
  }
  /// Requires TRUST_VERIFIED.
  [[nodiscard]] Time get_verification_time() const { return verification_time_; }
  /// Returns what this disk has synced, or nothing with TRUST_EMPTY.
  std::optional<pb::DiskVersion> get_disk_version();
  /// The newest that is known of an earlier incarnation.
  [[nodiscard]] const pb::DiskVersion& get_observed_disk_version() const {
    return observed_disk_version_;
  }

  /// The groups that write to this store.
  [[nodiscard]] const GroupSet& get_current_groups() const { return current_groups_; }
  /// Those, and the groups that have this store in an earlier replica set.
  [[nodiscard]] const GroupSet& get_held_groups() const { return held_groups_; }
  /// Current groups that keep an earlier replica set until this store has synchronized.
  [[nodiscard]] const GroupSet& get_unsynchronized_groups() const { return unsynchronized_groups_; }
  /// Groups in which this store may have missed a fence, so that its acknowledgements do not count.
  GroupSet get_uncounted_groups();
  /// Fails with kUnavailable if the room's group is one of those.
  Status check_counted(RoomId room_id);
  /// True if one of the store's groups has had an earlier replica set since the disk was opened.
  [[nodiscard]] bool has_seen_move() const { return has_seen_move_; }

 private:
  Detached maintain_metadata();
  Future<Status> load_metadata();
  void start_incarnation();
  /// Applies the operator's files other than accept-data-loss, and checks the disk's losses.
  void load_losses();
  void resolve_pending_loss(const pb::StoreReport& report, const pb::EtcdWitness& etcd);
  /// Chooses between TRUST_EMPTY and TRUST_RECOVERING from all that has been observed.
  void check_disk();
  void mark_recovering();
  [[nodiscard]] std::string make_loss_id() const;
  void log_wait(std::string_view cause) const;
  /// Once the peers' losses are known, records this store as the user of a disk that has counted.
  void claim_disk();
  /// True if the store entered the placement map in this incarnation.
  [[nodiscard]] bool has_joined_map() const;
  [[nodiscard]] GroupSet filter_unknown_fences(GroupSet groups) const;

  Scheduler& scheduler_;
  Random& random_;
  const std::string node_id_;
  ReplicaDisk& disk_;
  DiskMetadata& metadata_;
  const PlacementCache& placement_;
  ProcessRegistry& processes_;
  LossRegistry& losses_;
  RoomRegistry& rooms_;
  /// The content of accept-data-loss, until it is resolved.
  std::optional<std::string> pending_loss_id_;
  bool readmits_disk_;
  bool retires_former_disks_;

  TrustState trust_;
  Time verification_time_;
  /// DiskIdentity.unchecked_version at the start of this incarnation.
  pb::DiskVersion unchecked_disk_version_;
  pb::DiskVersion observed_disk_version_;
  /// What can vouch for the disk in this incarnation.
  enum class Witness { kNone, kReport, kOperator } witness_ = Witness::kNone;
  /// Of the etcd that has returned the report in this incarnation.
  std::optional<uint64_t> etcd_incarnation_id_;
  /// Of the disk version in that report, or in a later one of this store.
  uint64_t reported_process_number_ = 0;
  bool has_seen_move_ = false;
  GroupSet current_groups_;
  GroupSet held_groups_;
  /// Current groups with an earlier replica set that lacks this store.
  GroupSet joined_groups_;
  GroupSet unsynchronized_groups_;
};

}  // namespace cuckoo::store
