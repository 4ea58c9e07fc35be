#include "mixer/failover/failover_reserve.h"

#include <algorithm>
#include <numeric>

namespace cuckoo::mixer {
namespace {

/// With fewer peers than this, a mixer reserves for the loss of one instead of two.
constexpr size_t kMinPeersForTwoLosses = 5;
/// A change of membership reaches a peer's share, and that share this mixer, within this many
/// polls.
constexpr size_t kShareUpdateRounds = 4;

}  // namespace

void FailoverReserve::count_peers(const std::string& own_rack, bool has_lost_rack,
                                  size_t poll_round) {
  poll_round_ = poll_round;
  has_lost_rack_ = has_lost_rack;
  if (has_lost_rack_) rack_return_round_ = poll_round_ + kShareUpdateRounds;
  std::map<std::string_view, size_t> rack_sizes;
  usable_peer_count_ = max_rack_peer_count_ = 0;
  for (const auto& [node_id, peer] : peers_) {
    if (peer.is_lost) continue;
    ++usable_peer_count_;
    const bool is_in_other_rack = !peer.rack.empty() && peer.rack != own_rack;
    max_rack_peer_count_ =
        std::max(max_rack_peer_count_, is_in_other_rack ? ++rack_sizes[peer.rack] : 1);
  }
}

double FailoverReserve::compute_load_share() const {
  double total_seat_limit = 0;
  for (const auto& [node_id, peer] : peers_) {
    if (!peer.is_lost) total_seat_limit += peer.seat_limit != 0 ? peer.seat_limit : seat_limit_;
  }
  return peers_.empty() ? 0 : seat_limit_ / total_seat_limit;
}

pb::MixerLoss FailoverReserve::get_reserved_loss() const {
  if (has_lost_rack_) return std::min(failover_reserve_, pb::MIXER_LOSS_TWO_MIXERS);
  // The peers still report the shares of a smaller cluster, whose sum would be too high.
  return poll_round_ < rack_return_round_ ? pb::MIXER_LOSS_ONE_MIXER : failover_reserve_;
}

double FailoverReserve::compute_reserve_share(pb::MixerLoss loss) const {
  const auto peer_count = static_cast<double>(usable_peer_count_);
  std::vector<double> shares;
  shares.reserve(usable_peer_count_);
  for (const auto& [node_id, peer] : peers_) {
    if (!peer.is_lost) shares.push_back(peer.load_share != 0 ? peer.load_share : 1 / peer_count);
  }
  std::ranges::sort(shares, std::greater());
  const size_t lost_count =
      loss == pb::MIXER_LOSS_RACK ? max_rack_peer_count_ : std::min<size_t>(shares.size(), 1);
  const double lost_share = std::accumulate(shares.begin(), shares.begin() + lost_count, 0.0);
  if (loss == pb::MIXER_LOSS_ONE_MIXER || !can_cover_loss(pb::MIXER_LOSS_TWO_MIXERS))
    return lost_share;
  // Two lost peers can be each other's standbys, and the rooms that they share go to the rest.
  return std::max(lost_share, (shares[0] + shares[1]) * peer_count / (peer_count - 1));
}

bool FailoverReserve::can_cover_loss(pb::MixerLoss loss) const {
  if (loss == pb::MIXER_LOSS_TWO_MIXERS) return usable_peer_count_ >= kMinPeersForTwoLosses;
  return usable_peer_count_ > 0 && (loss != pb::MIXER_LOSS_RACK || racks_.has_racks());
}

}  // namespace cuckoo::mixer
