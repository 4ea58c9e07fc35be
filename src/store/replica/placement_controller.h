#pragma once

#include "store/client/placement_map.h"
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
  struct Observation {
    uint64_t disk_id = 0;
    uint64_t generation = 0;
    /// When the report last changed or, failing that, was first seen.
    Time report_time;
    /// Likewise, but only counting changes while most stores could reach this one.
    Time healthy_time;
    /// A change has been seen since the store was first seen, or declared lost.
    bool was_healthy = false;
    bool is_lost = false;
  };

  Detached control_placement();
  /// Returns whether this store leads.
  bool update_leadership();
  /// Returns the shortest silence that running stores report for `store`, which is unregistered.
  [[nodiscard]] Duration estimate_silence(const pb::PlacedStore& store,
                                          const PlacementSnapshot& snapshot) const;
  /// Returns true if a store was seen for the first time.
  bool observe_reports(const PlacementSnapshot& snapshot);
  /// Continues the silence that an earlier leader has recorded in etcd for `report`, which is from
  /// the last observation, and records it for the next leader.
  Detached synchronize_silence(std::string node_id, pb::StoreReport report);
  /// While most disks are stalled, restarts the absence timeout of each store that is still
  /// registered. Moving groups between equally slow disks only delays their backlog.
  void discount_common_stall();
  /// Returns whether at least half of the stores that have joined and still report have reached
  /// `store`, or nothing if there are none.
  [[nodiscard]] std::optional<bool> check_reachability(const pb::PlacedStore& store,
                                                       const PlacementSnapshot& snapshot) const;
  void apply_reports(pb::PlacementMap& map, const PlacementSnapshot& snapshot);
  void update_stores(pb::PlacementMap& map);
  Future<> update_map(PlacementSnapshot snapshot);

  Environment environment_;
  const cluster::NodeDirectory& directory_;
  const Replica& replica_;
  const Synchronizer& synchronizer_;
  StoreOptions options_;
  std::map<std::string, Observation> observations_;
  Time last_follower_time_ = environment_.scheduler.now();
  Time last_observation_time_ = Time::min();
};

}  // namespace cuckoo::store
