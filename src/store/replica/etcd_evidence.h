#pragma once

#include "store/replica/replica.h"

namespace cuckoo::store {

/// Reads what etcd knows of the writes that this store's earlier incarnations acknowledged.
class EtcdEvidence {
 public:
  explicit EtcdEvidence(Replica& replica);

  /// True once this incarnation has merged the decided seals and checked the recorded write marks,
  /// after the acknowledgements of the previous one have expired.
  [[nodiscard]] bool is_checked() const {
    return checked_incarnation_ == replica_.get_incarnation();
  }
  /// Returns the group without the replica sets that were formed during this incarnation.
  [[nodiscard]] pb::PlacementGroup get_inherited_sets(uint32_t group_index) const;

 private:
  /// A store that has just joined the map inherits no writes from a removed one with its id.
  [[nodiscard]] bool has_obsolete_marks() const {
    return replica_.has_joined_map() && joined_incarnation_ != replica_.get_incarnation();
  }
  Detached follow_etcd();
  Future<> read_start_map();
  Future<Status> merge_decided_seals();
  Future<Status> check_reported_mark();
  /// A verified store then replaces them with its newest one.
  Future<Status> check_recorded_marks();

  Replica& replica_;
  uint64_t checked_incarnation_ = 0;
  /// It has joined the map, and then deleted the earlier marks under its id.
  uint64_t joined_incarnation_ = 0;
  /// The first map with this store that start_map_incarnation_ has read from etcd.
  MapPointer start_map_;
  uint64_t start_map_incarnation_ = 0;
};

}  // namespace cuckoo::store
