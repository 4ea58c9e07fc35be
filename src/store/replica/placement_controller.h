#pragma once

#include "store/client/placement_map.h"
#include "store/replica/store_failure_detector.h"
#include "store/replica/synchronizer.h"

namespace cuckoo::store {

/// Maintains the placement map from the stores' reports. Of the stores that answer their peers
/// and get answers from etcd, the one with the lowest node id does the work. Writes are
/// compare-and-swaps, so two controllers at once are safe.
class PlacementController {
 public:
  PlacementController(Environment environment, const cluster::NodeDirectory& directory,
                      const Replica& replica, const Synchronizer& synchronizer,
                      StoreOptions options);

 private:
  Detached control_placement();
  /// Returns whether this store leads.
  bool update_leadership();
  void apply_reports(pb::PlacementMap& map, const PlacementSnapshot& snapshot);
  Future<> update_map(PlacementSnapshot snapshot);

  Environment environment_;
  const cluster::NodeDirectory& directory_;
  const Replica& replica_;
  const Synchronizer& synchronizer_;
  StoreOptions options_;
  StoreFailureDetector failure_detector_;
  Time last_follower_time_ = environment_.scheduler.now();
};

}  // namespace cuckoo::store
