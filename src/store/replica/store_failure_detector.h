#pragma once

#include "store/client/placement_map.h"
#include "store/replica/synchronizer.h"

namespace cuckoo::store {

/// Decides from the stores' reports which stores are present, absent or lost.
class StoreFailureDetector {
 public:
  StoreFailureDetector(Scheduler& scheduler, cluster::KeyValueStore& key_value_store,
                       const cluster::NodeDirectory& directory, const SyncPeers& peers,
                       StoreOptions options);

  /// Returns true if a store was seen for the first time.
  bool observe_reports(const PlacementSnapshot& snapshot);
  /// Returns whether at least half of the stores that have joined and still report have reached
  /// `store`, or nothing if there are none.
  [[nodiscard]] std::optional<bool> check_reachability(const pb::PlacedStore& store,
                                                       const PlacementSnapshot& snapshot) const;
  /// Sets the presence of each store of `map`.
  void update_presence(pb::PlacementMap& map, const PlacementSnapshot& snapshot);
  /// For each absent store of `map`, continues the silence that an earlier leader has recorded in
  /// etcd, and records it for the next leader. `snapshot` is the last one observed.
  void synchronize_absent_stores(const pb::PlacementMap& map, const PlacementSnapshot& snapshot);
  void remove_store(const std::string& node_id) { observations_.erase(node_id); }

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

  /// Returns the shortest silence that running stores report for `store`, which is unregistered.
  [[nodiscard]] Duration estimate_silence(const pb::PlacedStore& store,
                                          const PlacementSnapshot& snapshot) const;
  Detached synchronize_silence(std::string node_id, pb::StoreReport report);
  /// While most disks are stalled, restarts the absence timeout of each store that is still
  /// registered. Moving groups between equally slow disks only delays their backlog.
  void discount_common_stall();

  Scheduler& scheduler_;
  cluster::KeyValueStore& key_value_store_;
  const cluster::NodeDirectory& directory_;
  const SyncPeers& peers_;
  StoreOptions options_;
  std::map<std::string, Observation> observations_;
  Time last_observation_time_ = Time::min();
};

}  // namespace cuckoo::store
