#include "mixer/failover/peer_set.h"

#include <algorithm>
#include <set>

#include "cluster/keys.h"
#include "cluster/node_directory.pb.h"

namespace cuckoo::mixer {
namespace {

constexpr size_t kRingRadius = 6;
constexpr Duration kPeerPollInterval = 500ms;
constexpr size_t kIdlePollRounds = 6;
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
      reserve_(peers_, racks_, seat_limit, failover_reserve) {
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
  const bool has_lost_rack = !racks_.find_lost_racks(silent_racks).empty();
  for (auto& [node_id, peer] : peers_)
    peer.is_lost = has_lost_rack && silent_racks.contains(peer.rack);
  reserve_.count_peers(directory_.get_self().rack(), has_lost_rack, poll_round_);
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
