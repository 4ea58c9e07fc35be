#include "store/replica/peer_histories.h"

namespace cuckoo::store {
namespace {

/// Bounds the size of each poll and of each answer to a read.
constexpr int kMaxReplacedIncarnations = 16;

}  // namespace

void PeerHistories::apply_poll(const std::string& node_id,
                               const pb::PollChangesResponse& response) {
  auto& [incarnation, history] = peers_[node_id];
  if (response.write_mark().incarnation() != 0)
    history.set_rebuild_version(response.write_mark().rebuild_version());
  const uint64_t previous_incarnation = std::exchange(incarnation, response.incarnation());
  if (previous_incarnation == 0 || previous_incarnation == incarnation) return;
  auto& replaced = *history.mutable_replaced_incarnations();
  if (replaced.size() == kMaxReplacedIncarnations) replaced.erase(replaced.begin());
  replaced.Add(previous_incarnation);
}

const pb::StoreHistory& PeerHistories::get_history(const std::string& node_id) const {
  const auto peer = peers_.find(node_id);
  return peer == peers_.end() ? pb::StoreHistory::default_instance() : peer->second.history;
}

google::protobuf::Map<std::string, pb::StoreHistory> PeerHistories::list_histories(
    const pb::PlacementMap& map, const GroupSet& groups) const {
  google::protobuf::Map<std::string, pb::StoreHistory> histories;
  for (const StoreIndex index : find_holders(map, groups)) {
    const auto peer = peers_.find(map.stores(index).node_id());
    if (peer != peers_.end()) histories[peer->first] = peer->second.history;
  }
  return histories;
}

}  // namespace cuckoo::store
