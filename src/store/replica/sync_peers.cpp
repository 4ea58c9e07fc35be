#include "store/replica/sync_peers.h"

#include "store/client/retention.h"

namespace cuckoo::store {

const SyncPeer* SyncPeers::find_peer(const std::string& node_id) const {
  const auto peer = peers_.find(node_id);
  return peer == peers_.end() ? nullptr : &peer->second;
}

void SyncPeers::remove_former_peers() {
  std::erase_if(peers_, [&](const auto& entry) {
    const auto& [node_id, peer] = entry;
    if (peer.is_busy || find_store(*replica_.placement.get_map(), node_id)) return false;
    replica_.peers.set_responsive(peer.address, true);
    replica_.peers.disk_versions.erase(node_id);
    last_removal_time_ = replica_.environment.scheduler.now();
    return true;
  });
}

std::pair<uint64_t, uint64_t> SyncPeers::get_process_numbers(const std::string& node_id) const {
  const ProcessRegistry& processes = replica_.processes;
  return {processes.get_number(replica_.node_id), processes.get_number(node_id)};
}

int64_t SyncPeers::find_retention_cutoff(int64_t own_cutoff_unix_ms) const {
  if (!replica_.is_loaded()) return 0;
  const MapPointer map = replica_.placement.get_map();
  std::vector<int64_t> cutoffs_unix_ms;
  for (const pb::PlacedStore& store : map->stores()) {
    int64_t cutoff_unix_ms = store.node_id() == replica_.node_id ? own_cutoff_unix_ms : 0;
    if (const SyncPeer* peer = find_peer(store.node_id()))
      cutoff_unix_ms = peer->last_poll.retention_cutoff_unix_ms();
    cutoffs_unix_ms.push_back(cutoff_unix_ms);
  }
  return std::min(own_cutoff_unix_ms, find_agreed_cutoff(*map, cutoffs_unix_ms));
}

bool SyncPeers::is_disconnected_from_etcd(const std::string& node_id) const {
  const SyncPeer* peer = find_peer(node_id);
  return peer != nullptr && peer->last_poll.is_disconnected_from_etcd();
}

std::optional<Time> SyncPeers::find_last_answer_time(const pb::PlacedStore& store) const {
  const SyncPeer* peer = find_peer(store.node_id());
  if (peer == nullptr || peer->address != store.address() || peer->answer_time == Time::min())
    return std::nullopt;
  return peer->answer_time;
}

}  // namespace cuckoo::store
