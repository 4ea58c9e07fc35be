#include "mixer/realtime/datagram_router.h"

#include <algorithm>

#include "protocol/handshake.h"
#include "protocol/wire.h"

namespace cuckoo::mixer {
namespace {

constexpr size_t kMaxPrefetchedSessions = 64;

}  // namespace

DatagramRouter::DatagramRouter(ThreadContext& context, RoomSchedule& schedule,
                               size_t session_capacity)
    : context_(context), schedule_(schedule), sessions_(session_capacity) {
  room_index_.reserve(session_capacity);
}

void DatagramRouter::add_room(MixRoom& room) {
  const std::pair entry(room.get_id(), &room);
  room_index_.insert(std::ranges::lower_bound(room_index_, entry), entry);
}

void DatagramRouter::remove_room(MixRoom& room) {
  room_index_.erase(std::ranges::lower_bound(room_index_, std::pair(room.get_id(), &room)));
}

void DatagramRouter::register_session(MemberSession& session) {
  sessions_[session.link.get_session_id() % sessions_.size()] = &session;
}

void DatagramRouter::unregister_session(const MemberSession* session) {
  if (session != nullptr) sessions_[session->link.get_session_id() % sessions_.size()] = nullptr;
}

MemberSession* DatagramRouter::find_session(uint32_t session_id) const {
  MemberSession* session = sessions_[session_id % sessions_.size()];
  return session != nullptr && session->link.get_session_id() == session_id ? session : nullptr;
}

MixRoom* DatagramRouter::find_room(RoomId room_id) const {
  const auto entry =
      std::ranges::lower_bound(room_index_, room_id, {}, &std::pair<RoomId, MixRoom*>::first);
  return entry != room_index_.end() && entry->first == room_id ? entry->second : nullptr;
}

// Each pass follows one pointer from what the previous pass loaded, so that the cache misses of
// different datagrams overlap.
void DatagramRouter::prefetch_receivers(std::span<const ByteSpan> datagrams) {
  std::array<const MemberSession*, kMaxPrefetchedSessions> found_sessions{};
  size_t session_count = 0;
  for (const ByteSpan datagram : datagrams) {
    const auto header = protocol::read_media_header(datagram);
    if (!header || session_count == found_sessions.size()) continue;
    const MemberSession* session = sessions_[header->session_id % sessions_.size()];
    if (session == nullptr) continue;
    session->prefetch_header();
    session->link.prefetch_keys(datagram.size());
    found_sessions[session_count++] = session;
  }
  const auto sessions = std::span(found_sessions).first(session_count);
  for (const MemberSession* session : sessions) {
    session->prefetch_next_frame();
    session->room->prefetch_header();
    session->room->prefetch_seat(session->seat_index);
  }
  for (const MemberSession* session : sessions)
    session->room->prefetch_delay_window(session->seat_index);
}

void DatagramRouter::receive_datagram(Time arrival_time, const SocketAddress& source,
                                      ByteSpan datagram) {
  using protocol::PacketType;
  const PacketType type = protocol::get_packet_type(datagram);
  const bool is_accepted =
      (type == PacketType::kUplink && receive_uplink(arrival_time, source, datagram)) ||
      (type == PacketType::kHeartbeat && receive_heartbeat(arrival_time, datagram)) ||
      (type == PacketType::kRelay && receive_relayed_packet(arrival_time, datagram)) ||
      (type == PacketType::kHello && receive_hello(arrival_time, source, datagram));
  ++context_.counters.received_packets;
  context_.counters.rejected_packets += !is_accepted;
}

bool DatagramRouter::receive_uplink(Time arrival_time, const SocketAddress& source,
                                    ByteSpan datagram) {
  const auto header = protocol::read_media_header(datagram);
  MemberSession* session = header ? find_session(header->session_id) : nullptr;
  if (session == nullptr || session->is_revoked) return false;
  // This load overlaps with the decryption.
  constexpr size_t kUsedSlotBytes = sizeof(FrameToSave) - kMaxPayloadBytes + kNominalPayloadBytes;
  if (const FrameToSave* slot = context_.frames_to_save.get_free_slot()) {
    prefetch_object(*slot, kUsedSlotBytes);
  }
  protocol::DatagramBuffer buffer;
  const auto packet =
      session->link.receive_uplink(arrival_time, source, header->counter, datagram, buffer);
  if (!packet) return false;
  session->room->receive_uplink(arrival_time, *session, *packet,
                                header->counter == session->link.get_highest_counter());
  schedule_.reschedule_room(*session->room);
  return true;
}

bool DatagramRouter::receive_heartbeat(Time arrival_time, ByteSpan datagram) {
  BeaconBatch batch;
  if (!context_.peers.receive_heartbeat(arrival_time, datagram, batch)) return false;
  for (const RoomBeacon& beacon : std::span(batch.beacons).first(batch.count)) {
    MixRoom* room = find_room(beacon.room_id);
    if (room == nullptr) continue;
    room->receive_beacon(arrival_time, beacon);
    schedule_.reschedule_room(*room);
  }
  return true;
}

bool DatagramRouter::receive_relayed_packet(Time arrival_time, ByteSpan datagram) {
  protocol::DatagramBuffer buffer;
  const auto packet = context_.peers.receive_relayed_packet(datagram, buffer);
  MixRoom* room = packet ? find_room(packet->room_id) : nullptr;
  if (room == nullptr) return false;
  room->receive_relayed_packet(arrival_time, *packet);
  schedule_.reschedule_room(*room);
  return true;
}

bool DatagramRouter::receive_hello(Time arrival_time, const SocketAddress& source,
                                   ByteSpan datagram) {
  if (datagram.size() != protocol::Hello::kBytes) return false;
  RoomId room_id = 0;
  protocol::WireReader(datagram.subspan(1)).transfer(room_id);
  MixRoom* room = find_room(room_id);
  if (room == nullptr || !room->admit_hello(arrival_time, datagram)) return false;
  context_.post_notice(Notice::Kind::kHello, room_id, source, datagram);
  return true;
}

}  // namespace cuckoo::mixer
