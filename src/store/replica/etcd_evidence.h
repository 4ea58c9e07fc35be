#pragma once

#include "store/replica/replica.h"

namespace cuckoo::store {

/// True if the pb::StoreReport in etcd shows that etcd has kept its data since a time at which the
/// store was verified.
bool has_verified_report(const std::string& report_bytes);

/// Reads what etcd knows of the writes that this store's earlier incarnations acknowledged.
class EtcdEvidence {
 public:
  explicit EtcdEvidence(Replica& replica);

  /// True once this incarnation has merged the decided seals and checked the recorded write marks,
  /// after the acknowledgements of the previous one have expired.
  [[nodiscard]] bool is_checked() const {
    return checked_incarnation_ == replica_.get_incarnation();
  }
  /// Call it before a comparison skips a replica, which requires is_checked(). If etcd may have
  /// lost marks, that replica alone can know a revision, so this raises the revision floor.
  void reserve_unknown_revisions();
  /// Returns the group without the replica sets that were formed during this incarnation.
  [[nodiscard]] pb::PlacementGroup get_inherited_sets(uint32_t group_index) const;

 private:
  /// A store that has just joined the map inherits no writes from a removed one with its id.
  [[nodiscard]] bool has_obsolete_marks() const {
    return replica_.has_joined_map() && joined_incarnation_ != replica_.get_incarnation();
  }
  Detached follow_etcd();
  Future<> read_start_map();
  Future<> read_start_revision();
  /// Rewrites an undecided seal key from before this incarnation, which makes its sealer propose
  /// again. The disk may have lost the proposal, whose acknowledgement has no mark in etcd.
  Future<Status> abort_inherited_seal(cluster::KeyValue entry);
  Future<Status> merge_decided_seals();
  Future<Status> check_reported_mark();
  /// A verified store then replaces them with its newest one.
  Future<Status> check_recorded_marks();

  Replica& replica_;
  uint64_t checked_incarnation_ = 0;
  bool needs_revision_floor_ = false;
  /// It has joined the map, and then deleted the earlier marks under its id.
  uint64_t joined_incarnation_ = 0;
  /// The first map with this store that start_map_incarnation_ has read from etcd.
  MapPointer start_map_;
  uint64_t start_map_incarnation_ = 0;
  /// The first revision of etcd that start_revision_incarnation_ has read.
  cluster::Revision start_revision_ = 0;
  uint64_t start_revision_incarnation_ = 0;
};

}  // namespace cuckoo::store
