#pragma once

#include "cluster/node_directory.h"
#include "mixer/failover/failover_reserve.h"
#include "protocol/mixer_rpc.pb.h"

namespace cuckoo::mixer {

/// Returns the mixers among `nodes`, in an order that alternates between racks.
std::vector<const pb::NodeRecord*> arrange_ring(const std::map<std::string, pb::NodeRecord>& nodes);

/// Returns the mixers that can be standbys of `self`'s rooms: its 12 neighbours on the ring,
/// without those of its own rack. A mixer that is left with fewer than two gets distant ones. The
/// relation is symmetric. `nodes` must include `self`.
std::vector<const pb::NodeRecord*> choose_peers(const pb::NodeRecord& self,
                                                const std::map<std::string, pb::NodeRecord>& nodes);

/// Polls the status of this mixer's peers.
class PeerSet {
 public:
  using Peer = PeerState;

  /// `seat_limit` is the sum over all mix threads.
  PeerSet(Environment environment, const cluster::NodeDirectory& directory, uint32_t seat_limit,
          pb::MixerLoss failover_reserve);

  /// A mixer without rooms polls less often, while no node joins, leaves or fails to answer.
  void set_has_rooms(bool has_rooms) { has_rooms_ = has_rooms; }

  /// By node id.
  [[nodiscard]] const std::map<std::string, Peer>& get_peers() const { return peers_; }
  [[nodiscard]] uint32_t get_seat_limit() const { return seat_limit_; }
  [[nodiscard]] size_t get_poll_round() const { return poll_round_; }
  [[nodiscard]] const FailoverReserve& get_reserve() const { return reserve_; }
  /// False until the peers have had time to learn of each other after this mixer's start.
  [[nodiscard]] bool is_settled() const { return connected_round_count_ >= 3; }
  /// True if the roster has no other mixer, not even one that is down. Rooms then need no standby.
  [[nodiscard]] bool is_only_mixer() const { return is_only_mixer_ && peers_.empty(); }
  /// True if this mixer reaches neither etcd nor half of its peers, unlike in an outage of etcd.
  [[nodiscard]] bool is_isolated() const;
  [[nodiscard]] int count_draining_peers() const;
  /// True if the endpoint's mixer is unregistered, has restarted or is draining.
  [[nodiscard]] bool has_left(const pb::MixerEndpoint& endpoint) const;
  /// True if the endpoint's mixer is in this mixer's rack, and the cluster has other racks.
  [[nodiscard]] bool is_excluded_by_rack(const pb::MixerEndpoint& endpoint) const;

  [[nodiscard]] pb::ClockReading read_own_clock() const;
  /// The room time now, however long `request` was held up, if its sender is a peer.
  [[nodiscard]] RoomTime estimate_room_time(const pb::SyncRoomRequest& request) const;

  [[nodiscard]] Future<bool> check_reachable(std::string node_id) const;

 private:
  Detached poll_peers();
  void update_membership();
  void update_lost_peers();
  Detached read_roster();
  Detached poll_peer(pb::NodeRecord node);

  Environment environment_;
  const cluster::NodeDirectory& directory_;
  const uint32_t seat_limit_;
  RackTracker racks_{environment_, directory_};
  std::map<std::string, Peer> peers_;
  FailoverReserve reserve_;
  size_t connected_round_count_ = 0;
  size_t poll_round_ = 0;
  bool has_rooms_ = false;
  bool is_only_mixer_ = false;
};

}  // namespace cuckoo::mixer
