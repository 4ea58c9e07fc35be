#pragma once

#include "mixer/failover/peer_state.h"
#include "mixer/failover/rack_tracker.h"
#include "protocol/mixer_rpc.pb.h"

namespace cuckoo::mixer {

/// Computes how much load the loss of mixers would move between this mixer and its peers.
class FailoverReserve {
 public:
  /// `peers` is by node id. It and `racks` must outlive this object.
  FailoverReserve(const std::map<std::string, PeerState>& peers, const RackTracker& racks,
                  uint32_t seat_limit, pb::MixerLoss failover_reserve)
      : peers_(peers),
        racks_(racks),
        seat_limit_(seat_limit),
        failover_reserve_(failover_reserve) {}

  /// Call it in each poll round, and after each change of PeerState::is_lost.
  void count_peers(const std::string& own_rack, bool has_lost_rack, size_t poll_round);

  /// The fraction by which the loss of this mixer raises the load of each peer.
  [[nodiscard]] double compute_load_share() const;
  /// The loss for which this mixer keeps seats now. The loss of a rack spends the reserve for it.
  [[nodiscard]] pb::MixerLoss get_reserved_loss() const;
  /// The fraction by which the worst `loss` of peers raises the load of this mixer.
  [[nodiscard]] double compute_reserve_share(pb::MixerLoss loss) const;
  /// False if the cluster has too few mixers or racks for compute_reserve_share() to cover `loss`.
  [[nodiscard]] bool can_cover_loss(pb::MixerLoss loss) const;

 private:
  const std::map<std::string, PeerState>& peers_;
  const RackTracker& racks_;
  const uint32_t seat_limit_;
  const pb::MixerLoss failover_reserve_;
  /// The peers that are not lost, and the most of them in one other rack.
  size_t usable_peer_count_ = 0;
  size_t max_rack_peer_count_ = 0;
  bool has_lost_rack_ = false;
  /// The poll round from which the peers' shares reflect the return of a lost rack.
  size_t rack_return_round_ = 0;
  size_t poll_round_ = 0;
};

}  // namespace cuckoo::mixer
