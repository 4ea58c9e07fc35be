#include "mixer/failover/peer_set.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "cluster/keys.h"
#include "cluster/node_directory.pb.h"

namespace cuckoo::mixer {
namespace {

constexpr size_t kRingRadius = 6;
/// With fewer peers than this, a mixer reserves for the loss of one instead of two.
constexpr size_t kMinPeersForTwoLosses = 5;
constexpr Duration kPeerPollInterval = 500ms;
constexpr size_t kIdlePollRounds = 6;
/// A change of membership reaches a peer's share, and that share this mixer, within this many
/// polls.
constexpr size_t kShareUpdateRounds = 4;
constexpr size_t kMinPeerCount = 2;

/// Returns the neighbours of ring position `index`, and distant positions if those are too few.
std::set<size_t> choose_partners(size_t index, size_t ring_size, const auto& may_pair) {
  std::set<size_t> partners;
  for (size_t distance = 1; distance <= std::min(kRingRadius, ring_size); ++distance) {
    for (const size_t other : {index + distance, index + ring_size - distance}) {
      if (may_pair(index, other % ring_size)) partners.insert(other % ring_size);
    }
  }
  if (partners.size() >= kMinPeerCount) return partners;
  std::vector<size_t> eligible;
  for (size_t other = 0; other < ring_size; ++other) {
    if (may_pair(index, other)) eligible.push_back(other);
  }
  for (size_t turn = index; partners.size() < std::min(kMinPeerCount, eligible.size()); ++turn)
    partners.insert(eligible[turn % eligible.size()]);
  return partners;
}

}  // namespace

std::vector<const pb::NodeRecord*> arrange_ring(
    const std::map<std::string, pb::NodeRecord>& nodes) {
  std::map<std::string_view, size_t> rack_sizes;
  std::map<std::pair<size_t, std::string_view>, const pb::NodeRecord*> ring_order;
  for (const auto& [node_id, node] : nodes) {
    if (node.role() == pb::NODE_ROLE_MIXER)
      ring_order[{rack_sizes[node.rack()]++, node.rack()}] = &node;
  }
  std::vector<const pb::NodeRecord*> ring;
  ring.reserve(ring_order.size());
  for (const auto& [order, node] : ring_order) ring.push_back(node);
  return ring;
}

std::vector<const pb::NodeRecord*> choose_peers(
    const pb::NodeRecord& self, const std::map<std::string, pb::NodeRecord>& nodes) {
  const std::vector<const pb::NodeRecord*> ring = arrange_ring(nodes);
  const size_t own_index = std::ranges::find(ring, self.id(), &pb::NodeRecord::id) - ring.begin();
  // A draining mixer takes no standby role.
  std::set<std::string_view> usable_racks;
  for (const pb::NodeRecord* node : ring) {
    if (!node->is_draining()) usable_racks.insert(node->rack());
  }
  const auto may_pair = [&](size_t first, size_t second) {
    const std::string& rack = ring[first]->rack();
    return first != second && (usable_racks.size() == usable_racks.count(rack) || rack.empty() ||
                               ring[second]->rack() != rack);
  };
  std::set<size_t> peer_indices;
  for (size_t index = 0; index < ring.size(); ++index) {
    std::set<size_t> partners = choose_partners(index, ring.size(), may_pair);
    if (partners.contains(own_index)) peer_indices.insert(index);
    if (index == own_index) peer_indices.merge(partners);
  }
  std::vector<const pb::NodeRecord*> peers;
  peers.reserve(peer_indices.size());
  for (const size_t index : peer_indices) peers.push_back(ring[index]);
  return peers;
}

PeerSet::PeerSet(Environment environment, const cluster::NodeDirectory& directory,
                 uint32_t seat_limit, pb::MixerLoss failover_reserve)
    : environment_(environment),
      directory_(directory),
      seat_limit_(seat_limit),
      failover_reserve_(failover_reserve) {
  poll_peers();
}

Detached PeerSet::poll_peers() {
  uint64_t version = 0;
  for (size_t stable_round_count = 0;; ++stable_round_count) {
    ++poll_round_;
    connected_round_count_ += directory_.is_connected();
    if (std::exchange(version, directory_.get_version()) != directory_.get_version()) {
      update_membership();
      stable_round_count = 0;
    }
    update_lost_peers();
    if (!peers_.empty()) is_only_mixer_ = false;
    if (peers_.empty() && !is_only_mixer_ && directory_.is_connected()) read_roster();
    const bool polls_all = has_rooms_ || stable_round_count < kIdlePollRounds ||
                           stable_round_count % kIdlePollRounds == 0;
    for (const auto& [node_id, peer] : peers_) {
      if (polls_all || !peer.status) poll_peer(*directory_.find_node(node_id));
    }
    co_await environment_.scheduler.sleep_for(kPeerPollInterval);
  }
}

void PeerSet::update_membership() {
  std::map<std::string, Peer> peers;
  for (const pb::NodeRecord* node : choose_peers(directory_.get_self(), directory_.get_nodes())) {
    Peer& peer = peers[node->id()] = std::move(peers_[node->id()]);
    peer.rack = node->rack();
  }
  peers_ = std::move(peers);
  racks_.update_mixers();
}

void PeerSet::update_lost_peers() {
  std::set<std::string> silent_racks;
  const auto is_silent = [](const auto& entry) { return entry.second.is_silent; };
  // If no peer answers, this mixer may be the one that is cut off.
  if (!std::ranges::all_of(peers_, is_silent)) {
    std::map<std::string, size_t> silent_counts;
    for (const auto& [node_id, peer] : peers_) {
      if (peer.is_silent && ++silent_counts[peer.rack] > 1) silent_racks.insert(peer.rack);
    }
    for (const auto& [node_id, peer] : peers_) {
      if (!peer.is_silent) silent_racks.erase(peer.rack);
    }
  }
  has_lost_rack_ = !racks_.find_lost_racks(silent_racks).empty();
  if (has_lost_rack_) rack_return_round_ = poll_round_ + kShareUpdateRounds;
  std::map<std::string_view, size_t> rack_sizes;
  usable_peer_count_ = max_rack_peer_count_ = 0;
  for (auto& [node_id, peer] : peers_) {
    peer.is_lost = has_lost_rack_ && silent_racks.contains(peer.rack);
    if (peer.is_lost) continue;
    ++usable_peer_count_;
    const bool is_in_other_rack = !peer.rack.empty() && peer.rack != directory_.get_self().rack();
    max_rack_peer_count_ =
        std::max(max_rack_peer_count_, is_in_other_rack ? ++rack_sizes[peer.rack] : 1);
  }
}

Detached PeerSet::read_roster() {
  cluster::RangeRequest request{.prefix = cluster::kRosterPrefix};
  for (bool has_more = true; has_more;) {
    const auto page = co_await environment_.key_value_store.get_range(request);
    if (!page) co_return;
    has_more = page->has_more;
    for (const cluster::KeyValue& entry : page->entries) {
      request.start_after = entry.key;
      pb::NodeRecord node;
      if (node.ParseFromString(entry.value) && node.role() == pb::NODE_ROLE_MIXER &&
          node.id() != directory_.get_self().id())
        co_return;
    }
  }
  is_only_mixer_ = true;
}

Detached PeerSet::poll_peer(pb::NodeRecord node) {
  const pb::PeerStatusRequest request;
  const Time request_time = environment_.scheduler.now();
  auto status = co_await environment_.transport.call<pb::PeerStatus>(node.rpc_address(), request,
                                                                     kPeerPollInterval);
  const auto peer = peers_.find(node.id());
  if (peer == peers_.end()) co_return;
  peer->second.status.reset();
  if (std::exchange(peer->second.is_silent, !status) != !status) update_lost_peers();
  if (!status) co_return;
  peer->second.clock.record_reading(status->clock(), request_time, environment_.scheduler.now());
  peer->second.seat_limit = status->seat_limit();
  peer->second.load_share = status->load_share();
  peer->second.status = std::move(*status);
}

double PeerSet::compute_load_share() const {
  double total_seat_limit = 0;
  for (const auto& [node_id, peer] : peers_) {
    if (!peer.is_lost) total_seat_limit += peer.seat_limit != 0 ? peer.seat_limit : seat_limit_;
  }
  return peers_.empty() ? 0 : seat_limit_ / total_seat_limit;
}

pb::MixerLoss PeerSet::get_reserved_loss() const {
  if (has_lost_rack_) return std::min(failover_reserve_, pb::MIXER_LOSS_TWO_MIXERS);
  // The peers still report the shares of a smaller cluster, whose sum would be too high.
  return poll_round_ < rack_return_round_ ? pb::MIXER_LOSS_ONE_MIXER : failover_reserve_;
}

double PeerSet::compute_reserve_share(pb::MixerLoss loss) const {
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

bool PeerSet::can_cover_loss(pb::MixerLoss loss) const {
  if (loss == pb::MIXER_LOSS_TWO_MIXERS) return usable_peer_count_ >= kMinPeersForTwoLosses;
  return usable_peer_count_ > 0 && (loss != pb::MIXER_LOSS_RACK || racks_.has_racks());
}

pb::ClockReading PeerSet::read_own_clock() const {
  pb::ClockReading reading;
  reading.set_incarnation(directory_.get_self().incarnation());
  reading.set_time_ns(environment_.scheduler.now().time_since_epoch().count());
  return reading;
}

RoomTime PeerSet::estimate_room_time(const pb::SyncRoomRequest& request) const {
  const Time now = environment_.scheduler.now();
  Time send_time = now;
  for (const auto& [node_id, peer] : peers_)
    send_time = peer.clock.convert_reading(request.clock(), send_time);
  return RoomTime(Duration(request.room_time_ns()) + (now - send_time));
}

Future<bool> PeerSet::check_reachable(std::string node_id) const {
  const pb::NodeRecord* node = directory_.find_node(node_id);
  if (node == nullptr) co_return false;
  const pb::PingRequest request;
  const auto reply = co_await environment_.transport.call<pb::PingRequest>(
      node->rpc_address(), request, kPeerPollInterval);
  co_return static_cast<bool>(reply);
}

bool PeerSet::is_isolated() const {
  const auto has_answered = [](const auto& entry) { return entry.second.status.has_value(); };
  return !directory_.is_connected() &&
         2 * std::ranges::count_if(peers_, has_answered) < std::ssize(peers_);
}

int PeerSet::count_draining_peers() const {
  return static_cast<int>(std::ranges::count_if(peers_, [this](const auto& entry) {
    const pb::NodeRecord* node = directory_.find_node(entry.first);
    return node != nullptr && node->is_draining();
  }));
}

bool PeerSet::has_left(const pb::MixerEndpoint& endpoint) const {
  const auto peer = peers_.find(endpoint.node_id());
  if (peer != peers_.end() && peer->second.status) {
    const auto is_endpoint = [&](const pb::PeerStatus::Thread& thread) {
      return thread.endpoint().id() == endpoint.id();
    };
    return peer->second.status->is_draining() ||
           std::ranges::none_of(peer->second.status->threads(), is_endpoint);
  }
  const pb::NodeRecord* node = directory_.find_node(endpoint.node_id());
  return node == nullptr || node->is_draining();
}

bool PeerSet::is_excluded_by_rack(const pb::MixerEndpoint& endpoint) const {
  const std::string& rack = directory_.get_self().rack();
  const pb::NodeRecord* node = directory_.find_node(endpoint.node_id());
  return !rack.empty() && node != nullptr && node->rack() == rack &&
         std::ranges::any_of(peers_, [&](const auto& entry) {
           const pb::NodeRecord* peer = directory_.find_node(entry.first);
           return peer != nullptr && peer->rack() != rack && !peer->is_draining();
         });
}

}  // namespace cuckoo::mixer
