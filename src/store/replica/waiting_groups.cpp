#include "store/replica/waiting_groups.h"

namespace cuckoo::store {

WaitingGroups find_waiting_groups(Replica& replica, const SyncPeers& peers) {
  const MapPointer map = replica.placement.get_map();
  const TrustState& trust = replica.trust.get_state();
  // By store index. A peer that has not been polled yet counts as recovering.
  std::vector<const pb::PollChangesResponse*> polls(map->stores_size());
  std::vector<bool> is_silent(map->stores_size());
  bool is_healthy = trust.get_trust() == pb::TRUST_VERIFIED;
  for (int index = 0; index < map->stores_size(); ++index) {
    const SyncPeer* peer = peers.find_peer(map->stores(index).node_id());
    if (peer == nullptr) continue;
    polls[index] = &peer->last_poll;
    is_silent[index] = replica.peers.unresponsive_addresses.contains(peer->address);
    is_healthy &= !is_silent[index] && polls[index]->trust() == pb::TRUST_VERIFIED;
  }
  WaitingGroups waiting;
  std::vector<Vote> votes;
  for (const uint32_t group_index :
       to_group_indexes(is_healthy ? GroupSet() : replica.get_held_groups())) {
    votes.clear();
    for (const StoreIndex index : map->groups(group_index).store_indexes()) {
      if (is_silent[index]) continue;
      votes.push_back({index, polls[index] != nullptr
                                  ? get_group_trust(*polls[index], group_index)
                                  : trust.get_group_trust(group_index, Comparison::kBlobs)});
    }
    for (const StoreIndex index : find_awaited_stores(map->groups(group_index), votes)) {
      ++waiting.counts[map->stores(index).node_id()];
      waiting.groups.set(group_index);
    }
  }
  return waiting;
}

}  // namespace cuckoo::store
