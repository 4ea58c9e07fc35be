#include "mixer/realtime/peer_table.h"

#include "protocol/wire.h"

namespace cuckoo::mixer {
namespace {

constexpr size_t kMaxPeers = 1024;
/// A new peer sends no heartbeat until it has heard of the shared room.
constexpr Duration kNewPeerGrace = 250ms;
/// A longer pause between polls means that this thread, not its peers, was silent.
constexpr Duration kOwnStallThreshold = 20ms;
constexpr uint8_t kMaxUnansweredCount = 1s / kHeartbeatInterval;
/// The sender's id and counter, which follow the type byte and make the nonce.
constexpr size_t kHeartbeatNonceBytes = 12;
/// A datagram's counter is its heartbeat's number times this, plus its index in that heartbeat.
constexpr uint64_t kMaxHeartbeatParts = 64;
/// Added to a beacon's index for its expired position. Earlier mixers ignore an index of no beacon.
constexpr uint8_t kExpiryIndexOffset = 128;

void transfer_batch(auto& wire, auto& batch) {
  wire.transfer_count(batch.count, batch.beacons.size());
  for (auto& beacon : std::span(batch.beacons).first(batch.count)) {
    wire.transfer(beacon.room_id, beacon.epoch, beacon.empty_room_health);
    wire.transfer_time(beacon.room_time);
    wire.transfer_duration(beacon.deadline);
    wire.transfer(beacon.health);
  }
}

/// Held positions follow the batch, where a mixer that does not know them ignores them.
void write_held_positions(protocol::WireWriter& writer, const BeaconBatch& batch) {
  for (uint8_t index = 0; index < batch.count; ++index) {
    const PendingPosition& position = batch.beacons[index].held_position;
    if (position.is_set()) writer.transfer(index, position.sequence, position.tick);
    const PendingPosition& expiry = batch.beacons[index].expired_position;
    const auto expiry_index = static_cast<uint8_t>(index + kExpiryIndexOffset);
    if (expiry.is_set()) writer.transfer(expiry_index, expiry.sequence, expiry.tick);
  }
}

void read_held_positions(protocol::WireReader& reader, BeaconBatch& batch) {
  for (RoomBeacon& beacon : std::span(batch.beacons).first(batch.count))
    beacon.held_position = beacon.expired_position = {};
  while (reader.is_valid() && !reader.get_remaining().empty()) {
    uint8_t index = 0;
    PendingPosition position;
    reader.transfer(index, position.sequence, position.tick);
    if (!reader.is_valid() || index % kExpiryIndexOffset >= batch.count) continue;
    RoomBeacon& beacon = batch.beacons[index % kExpiryIndexOffset];
    (index < kExpiryIndexOffset ? beacon.held_position : beacon.expired_position) = position;
  }
}

/// A held position and its expiry take the space of one more beacon.
size_t count_slots(const RoomBeacon& beacon) { return beacon.held_position.is_set() ? 2 : 1; }

}  // namespace

PeerTable::PeerTable(uint32_t own_id, std::span<const protocol::Key> secrets,
                     uint64_t first_counter, DatagramSender& socket)
    : own_id_(own_id),
      socket_(socket),
      heartbeat_number_(first_counter / 2 / kMaxHeartbeatParts),
      relay_codec_(own_id, secrets, first_counter) {
  for (const protocol::Key& secret : secrets) {
    ciphers_.emplace_back(protocol::compute_hmac(secret, "cuckoo heartbeat 1"));
  }
  peers_.reserve(kMaxPeers);
}

void PeerTable::acquire_peer(Time now, uint32_t peer_id, const SocketAddress& address) {
  const auto peer = std::ranges::find(peers_, peer_id, &Peer::id);
  if (peer != peers_.end()) {
    ++peer->room_count;
  } else if (peer_id != own_id_ && peers_.size() < kMaxPeers) {
    peers_.push_back(
        {.id = peer_id, .room_count = 1, .last_heard = now + kNewPeerGrace, .address = address});
  }
}

void PeerTable::release_peer(uint32_t peer_id) {
  const auto peer = std::ranges::find(peers_, peer_id, &Peer::id);
  if (peer == peers_.end() || --peer->room_count > 0) return;
  *peer = peers_.back();
  peers_.pop_back();
}

Duration PeerTable::get_silence(Time now, uint32_t peer_id) const {
  const auto peer = std::ranges::find(peers_, peer_id, &Peer::id);
  return peer == peers_.end() ? Duration() : now - peer->last_heard;
}

bool PeerTable::is_lost(Time now, uint32_t peer_id) const {
  const auto peer = std::ranges::find(peers_, peer_id, &Peer::id);
  return peer != peers_.end() && (now - peer->last_heard > kOwnershipTimeout ||
                                  peer->reported_unanswered_count == kMaxUnansweredCount);
}

bool PeerTable::is_unheard_by(uint32_t peer_id) const {
  const auto peer = std::ranges::find(peers_, peer_id, &Peer::id);
  return peer != peers_.end() &&
         peer->reported_unanswered_count * kHeartbeatInterval > kBackupTimeout;
}

bool PeerTable::is_overloaded(uint32_t peer_id) const {
  const auto peer = std::ranges::find(peers_, peer_id, &Peer::id);
  return peer != peers_.end() && peer->is_overloaded;
}

PeerStall PeerTable::get_last_stall(uint32_t peer_id) const {
  const auto peer = std::ranges::find(peers_, peer_id, &Peer::id);
  return peer == peers_.end() ? PeerStall() : peer->last_stall;
}

void PeerTable::record_poll(Time now) {
  const Duration stall = now - std::exchange(last_poll_time_, now).value_or(now);
  if (stall <= kOwnStallThreshold) return;
  for (Peer& peer : peers_) {
    peer.last_heard = std::max(peer.last_heard, std::min(now, peer.last_heard + stall));
    peer.last_stall.record_silence(now - stall, now);
  }
}

void PeerTable::queue_beacon(uint32_t peer_id, const RoomBeacon& beacon) {
  const auto peer = std::ranges::find(peers_, peer_id, &Peer::id);
  if (peer == peers_.end()) return;
  BeaconBatch& batch = peer->outgoing;
  if (peer->used_slot_count + count_slots(beacon) > batch.beacons.size())
    send_heartbeat_part(*peer);
  peer->used_slot_count += count_slots(beacon);
  batch.beacons[batch.count++] = beacon;
}

void PeerTable::send_heartbeats(bool is_overloaded) {
  is_overloaded_ = is_overloaded;
  for (Peer& peer : peers_) {
    send_heartbeat_part(peer);
    peer.next_counter = 0;
    if (peer.unanswered_count < kMaxUnansweredCount) ++peer.unanswered_count;
  }
}

void PeerTable::send_heartbeat_part(Peer& peer) {
  if (peer.next_counter % kMaxHeartbeatParts == 0)
    peer.next_counter = ++heartbeat_number_ * kMaxHeartbeatParts;
  protocol::DatagramBuffer buffer;
  protocol::WireWriter writer(buffer);
  writer.transfer(protocol::PacketType::kHeartbeat, own_id_, peer.next_counter++, peer.id,
                  peer.unanswered_count);
  writer.transfer_flags(is_overloaded_);
  transfer_batch(writer, peer.outgoing);
  write_held_positions(writer, peer.outgoing);
  peer.outgoing.count = peer.used_slot_count = 0;
  const size_t size = ciphers_.front()
                          .encrypt(std::span(buffer).subspan(1), kHeartbeatNonceBytes,
                                   writer.get_written().size() - 1)
                          .size();
  socket_.send_datagram(peer.address, std::span(buffer).first(1 + size));
}

bool PeerTable::receive_heartbeat(Time arrival_time, ByteSpan datagram, BeaconBatch& batch) {
  protocol::DatagramBuffer buffer;
  std::optional<ByteSpan> body;
  for (protocol::PacketCipher& cipher : ciphers_) {
    if (!body) body = cipher.decrypt(datagram.subspan(1), kHeartbeatNonceBytes, buffer);
  }
  if (!body) return false;
  uint32_t sender_id = 0;
  uint64_t counter = 0;
  protocol::WireReader(datagram.subspan(1)).transfer(sender_id, counter);
  protocol::WireReader reader(*body);
  uint32_t receiver_id = 0;
  uint8_t unanswered_count = 0;
  bool is_overloaded = false;
  reader.transfer(receiver_id, unanswered_count);
  reader.transfer_flags(is_overloaded);
  transfer_batch(reader, batch);
  read_held_positions(reader, batch);
  if (!reader.is_valid() || receiver_id != own_id_) return false;

  const auto peer = std::ranges::find(peers_, sender_id, &Peer::id);
  const uint64_t number = counter / kMaxHeartbeatParts;
  if (peer == peers_.end() || number < peer->highest_counter / kMaxHeartbeatParts) {
    batch.count = 0;
    return true;
  }
  // The datagrams of one heartbeat count once each, in any order.
  if (number > peer->highest_counter / kMaxHeartbeatParts) peer->received_part_mask = 0;
  const uint64_t part_bit = uint64_t{1} << counter % kMaxHeartbeatParts;
  if ((peer->received_part_mask & part_bit) != 0) batch.count = 0;
  peer->received_part_mask |= part_bit;
  if (counter > peer->highest_counter) {
    peer->highest_counter = counter;
    // A heartbeat that has waited in this thread's socket says nothing of the time since.
    const Time heard_time = std::max(arrival_time, last_poll_time_.value_or(arrival_time));
    peer->last_stall.record_silence(std::exchange(peer->last_heard, heard_time), heard_time);
    peer->unanswered_count = 0;
    peer->reported_unanswered_count = unanswered_count;
    peer->is_overloaded = is_overloaded;
  }
  return true;
}

void PeerTable::send_relayed_packet(const RelayedPacket& packet) {
  const auto peer = std::ranges::find(peers_, packet.receiver_id, &Peer::id);
  protocol::DatagramBuffer buffer;
  if (peer != peers_.end())
    socket_.send_datagram(peer->address, relay_codec_.write_packet(packet, buffer));
}

std::optional<RelayedPacket> PeerTable::receive_relayed_packet(ByteSpan datagram,
                                                               protocol::DatagramBuffer& buffer) {
  std::optional<RelayedPacket> packet = relay_codec_.read_packet(datagram, buffer);
  if (!packet) return std::nullopt;
  const auto peer = std::ranges::find(peers_, packet->sender_id, &Peer::id);
  if (peer == peers_.end() || packet->counter <= peer->highest_relay_counter) return std::nullopt;
  peer->highest_relay_counter = packet->counter;
  return packet;
}

}  // namespace cuckoo::mixer
