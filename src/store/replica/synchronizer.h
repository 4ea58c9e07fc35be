#pragma once

#include "store/replica/group_verifier.h"
#include "store/replica/repairer.h"
#include "store/replica/state_comparison.h"
#include "store/replica/waiting_groups.h"

namespace cuckoo::store {

/// Keeps this store's take states and open takes in step with its peers: follows each peer's change
/// feed, and scans the groups that they share after a restart, a gap or a placement change.
class Synchronizer {
 public:
  Synchronizer(Replica& replica, Repairer& repairer);

  [[nodiscard]] const SyncPeers& get_peers() const { return peers_; }
  /// As of the last round of polls.
  [[nodiscard]] const std::map<std::string, uint32_t>& get_waiting_group_counts() const {
    return waiting_groups_.counts;
  }
  [[nodiscard]] uint64_t get_compared_state_count() const { return compared_state_count_; }

 private:
  Detached follow_peers();
  Detached synchronize_peer(SyncPeer& peer, pb::PlacedStore store);
  Future<Status> poll_peer(SyncPeer& peer, std::string node_id);
  [[nodiscard]] GroupSet select_groups(const SyncPeer& peer, StoreIndex peer_index) const;
  /// Only this store's groups count.
  [[nodiscard]] bool has_group_moved_since(const pb::PlacementMap& map) const;
  /// Returns the groups of the takes that it could not copy.
  Future<GroupSet> pull_takes(const SyncPeer& peer, std::vector<TakeId> take_ids, MapPointer map);
  Future<Status> scan_peer(SyncPeer& peer, std::string node_id, GroupSet groups);

  Replica& replica_;
  Repairer& repairer_;
  SyncPeers peers_{replica_};
  GroupVerifier verifier_{replica_, peers_};
  WaitingGroups waiting_groups_;
  uint64_t compared_state_count_ = 0;
};

}  // namespace cuckoo::store
