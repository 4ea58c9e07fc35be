#pragma once

#include "store/replica/process_registry.h"
#include "store/replica/replica_disk.h"

namespace cuckoo::store {

bool is_older(const pb::DiskVersion& left, const pb::DiskVersion& right);
pb::DiskVersion make_disk_version(const pb::DiskIdentity& identity, const std::string& node_id);

/// The store's pb::DiskIdentity and its copy of the placement map, in memory and on the disk.
class DiskMetadata {
 public:
  /// What the disk has. Nothing stands for a missing or malformed record.
  struct Records {
    std::optional<pb::DiskIdentity> identity;
    std::optional<std::string> map_bytes;
  };

  DiskMetadata(Environment environment, ReplicaDisk& disk, PlacementCache& placement,
               const ProcessRegistry& processes)
      : environment_(environment), disk_(disk), placement_(placement), processes_(processes) {}

  /// Computes the range digests first, if the disk lacks them.
  Future<Result<Records>> read_records();
  /// Passes the map and the etcd witness on, unless this process has had an identity before.
  void load_cluster(const Records& records, bool may_change_cluster);
  void set_identity(pb::DiskIdentity identity);
  /// For a new incarnation. Nothing is written until the next set_identity().
  void invalidate_identity();
  /// Writes the identity with its next generation, and the map if that has changed.
  Future<> persist_records();

  /// True once there has been an identity, and a placement map of its cluster is known.
  [[nodiscard]] bool is_loaded() const {
    return identity_ && placement_.get_map() && !placement_.is_foreign();
  }
  [[nodiscard]] bool is_current() const { return is_current_; }
  /// True if etcd had shown its map before a call of persist_records().
  [[nodiscard]] bool has_seen_current_map() const { return has_seen_current_map_; }
  /// Requires an earlier set_identity().
  pb::DiskIdentity& get_identity() { return *identity_; }
  /// Has generation 0 until the identity is synced.
  [[nodiscard]] const pb::DiskIdentity& get_synced_identity() const { return synced_identity_; }

  void delete_quarantined_files(uint64_t quarantine_id) {
    if (!identity_->keeps_quarantined_files()) disk_.delete_quarantined_files(quarantine_id);
  }
  /// Disables delete_quarantined_files() until the next quarantine.
  void keep_quarantined_files() {
    if (is_current_) identity_->set_keeps_quarantined_files(true);
  }
  /// Records that the disk has heard of every take in those files. The next quarantine discards it.
  void mark_quarantine_compared(uint64_t quarantine_id);

  [[nodiscard]] uint32_t get_revision_floor() const { return identity_->revision_floor(); }
  /// Takes over a peer's, which only an earlier version can have set.
  void merge_revision_floor(uint32_t revision_floor);
  /// Raises and returns DiskIdentity.min_incarnation, which may not be synced yet, or 0 if it is
  /// unknown.
  uint64_t promise_incarnation(uint64_t cluster_incarnation, uint64_t recovery_id);

 private:
  Future<Status> migrate_disk();

  const Environment environment_;
  ReplicaDisk& disk_;
  PlacementCache& placement_;
  const ProcessRegistry& processes_;
  std::optional<pb::DiskIdentity> identity_;
  pb::DiskIdentity synced_identity_;
  /// The disk's map at the start, while the store may still join another cluster.
  MapPointer loaded_map_;
  bool is_current_ = false;
  bool has_seen_current_map_ = false;
  uint64_t synced_map_version_ = 0;
};

}  // namespace cuckoo::store
