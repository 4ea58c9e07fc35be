#pragma once

#include "store/client/placement_map.h"
#include "store/client/replica.pb.h"

namespace cuckoo::store {

/// Remembers which processes and disks of each peer have been replaced, for readers whose placement
/// map does not show that.
class PeerHistories {
 public:
  /// `response` must be later than the peer's previous one.
  void apply_poll(const std::string& node_id, const pb::PollChangesResponse& response);
  void remove_peer(const std::string& node_id) { peers_.erase(node_id); }

  [[nodiscard]] const pb::StoreHistory& get_history(const std::string& node_id) const;
  /// By node id, of the peers that hold one of `groups`.
  [[nodiscard]] google::protobuf::Map<std::string, pb::StoreHistory> list_histories(
      const pb::PlacementMap& map, const GroupSet& groups) const;

 private:
  struct Peer {
    uint64_t incarnation = 0;
    pb::StoreHistory history;
  };

  std::map<std::string, Peer> peers_;
};

}  // namespace cuckoo::store
