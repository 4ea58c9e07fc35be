#pragma once

#include "store/replica/loss_registry.h"
#include "store/replica/room_registry.h"
#include "store/replica/store_node.h"
#include "store/replica/trust_state.h"

namespace cuckoo::store {

/// Decides in which placement groups this store counts. Restarts, resets of the disk, older disks,
/// replaced processes and moves lower its trust, and only the GroupVerifier raises it.
/// See "Trust and quorums" in docs/take-store.md.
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
  /// The same for the store's last report in etcd, which has a zero `version` if there is none. It
  /// also lowers TRUST_VERIFIED, unless mark_disk_checked() came first.
  void observe_reported_version(const pb::DiskVersion& version);
  /// Records that peers with checked disks have verified this store in every group.
  void mark_disk_checked();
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
  /// True while the store's report in etcd may still reveal a rollback, or if is_rolled_back().
  [[nodiscard]] bool is_disk_unchecked() const;
  /// True from a report that was newer than the disk until the store is verified again.
  [[nodiscard]] bool is_rolled_back() const;
  const TrustState& get_state();
  pb::Trust get_trust() { return get_state().get_trust(); }
  pb::Trust get_group_trust(uint32_t group_index, Comparison comparison) {
    return get_state().get_group_trust(group_index, comparison);
  }
  /// Requires TRUST_VERIFIED.
  [[nodiscard]] Time get_verification_time() const { return verification_time_; }
  /// Returns what this disk has synced, or nothing with TRUST_EMPTY.
  std::optional<pb::DiskVersion> get_disk_version();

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
  /// Forgets every comparison. `trust` is not TRUST_VERIFIED.
  void reset_trust(pb::Trust trust);
  void check_for_rollback();
  void compare_reported_version();
  void mark_disk_older();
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
  bool accepts_data_loss_;
  bool readmits_disk_;
  bool retires_former_disks_;

  TrustState trust_;
  Time verification_time_;
  /// The disk's when this incarnation read it, and the newest that is known of an earlier one.
  pb::DiskVersion initial_disk_version_;
  pb::DiskVersion observed_disk_version_;
  std::optional<pb::DiskVersion> reported_version_;
  bool has_seen_move_ = false;
  GroupSet current_groups_;
  GroupSet held_groups_;
  /// Current groups with an earlier replica set that lacks this store.
  GroupSet joined_groups_;
  GroupSet unsynchronized_groups_;
};

}  // namespace cuckoo::store
