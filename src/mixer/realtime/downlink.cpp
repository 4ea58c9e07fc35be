#include "mixer/realtime/downlink.h"

#include <algorithm>

namespace cuckoo::mixer {
namespace {

/// Of the tick that has just been mixed.
protocol::SeatLevels read_seat_levels(const RoomContext& room) {
  protocol::SeatLevels levels;
  levels.fill(protocol::kSilentLevel);
  for (const size_t index : room.announced.get_audible_seats()) {
    const SeatChannel& channel = room.table.seats[index].channel;
    if (!channel.is_open()) continue;
    const float level_db = channel.get_input_level_db(room.thread);
    levels[index] = std::lround(std::clamp<float>(-level_db, 0, protocol::kSilentLevel));
  }
  return levels;
}

void append_sent_mix(const PayloadRing& payloads, const MemberSession& session, Tick tick,
                     protocol::DownlinkPacket& packet) {
  const MemberSession::SentMix& sent = session.sent_mixes[tick % session.sent_mixes.size()];
  const ByteSpan payload = payloads.get_payload(sent.payload);
  if (sent.mix.tick != tick || payload.empty()) return;
  protocol::DownlinkMix& mix = packet.mixes[packet.mix_count++];
  mix = sent.mix;
  mix.is_repair = true;
  mix.payload = payload;
}

void append_announcements(const RoomView& view, MemberSession& session,
                          protocol::DownlinkPacket& packet) {
  size_t byte_budget = kMaxDatagramBytes - protocol::kMaxPacketOverheadBytes;
  for (const auto& mix : std::span(packet.mixes).first(packet.mix_count)) {
    byte_budget -= protocol::kMaxFrameOverheadBytes + mix.payload.size();
  }
  // A member who has missed many events gets them in consecutive packets, not one per round trip.
  const uint32_t sequence = std::max(session.applied_sequence, session.announcement_cursor);
  packet.announcements = view.announcements.get_after(sequence, byte_budget);
  const uint32_t last_sequence = view.announcements.find_last_fitting(sequence, byte_budget);
  session.announcement_cursor =
      last_sequence > sequence && last_sequence < view.sequence ? last_sequence : 0;
}

bool should_request_rejoin(const RoomContext& room) {
  // A member who ignored the request would be left behind by the others.
  return room.health.get_primary_health().is_isolated &&
         std::ranges::all_of(room.table.seats, [](const RoomSeat& seat) {
           return !seat.session || seat.session->rejoins_on_request;
         });
}

/// The third step in relay.h.
void relay_downlink(const RoomContext& room, Time now, MemberSession& session,
                    const protocol::DownlinkPacket& packet) {
  if (!room.ownership.is_primary() || session.relay.last_time < now - kStreamTimeout) {
    session.relay_id = 0;
    return;
  }
  if (!session.relay.is_direct_path_cut()) return;
  room.thread.peers.send_relayed_packet(
      {.receiver_id = session.relay_id,
       .room_id = room.get_id(),
       .join_sequence = room.get_view().seats[session.seat_index].join_sequence,
       .body = packet});
  ++room.thread.counters.relayed_mixes;
}

}  // namespace

void send_downlink(const RoomContext& room, Time now, MemberSession& session,
                   protocol::DownlinkPacket& packet) {
  if (session.is_revoked) return;
  const RoomOwnership& ownership = room.ownership;
  packet.epoch = ownership.get_epoch();
  if (!packet.is_relayed) packet.save_progress = session.save_window.get_progress();
  if (session.relay_id != 0 && packet.mix_count > 0) relay_downlink(room, now, session, packet);
  // Before its first packet, the client may not have the session's key.
  if (session.link.get_highest_counter() == 0) return;
  packet.set_health(room.get_health());
  packet.is_overloaded = room.thread.overload.was_just_overloaded() && !ownership.is_backing_up();
  packet.may_be_replaced = ownership.may_be_replaced() || should_request_rejoin(room);
  // The member relays the events after this one. The timeline gets them first, so that it never
  // waits for the control thread. They are then repeated until the view has them too.
  const RoomView& view = room.get_view();
  const uint32_t timeline_sequence = room.announced.get_timeline_sequence();
  packet.sequence =
      session.applied_sequence > timeline_sequence ? timeline_sequence : view.sequence;
  packet.room_time = ownership.to_room_time(now);
  if (session.applied_sequence < view.sequence) append_announcements(view, session, packet);
  session.link.send_downlink(now, packet, room.thread.socket);
}

void send_mix(const RoomContext& room, Time now, MemberSession& session,
              const protocol::DownlinkMix& mix) {
  if (session.mix_byte_limit == 0 && mix.tick % 2 != 0) return;
  protocol::DownlinkPacket packet;
  packet.mixes[packet.mix_count++] = mix;
  const bool has_all_events = session.applied_sequence >= room.get_view().sequence;
  if (session.requests_repeats && has_all_events && session.has_space_for_repeat(mix.tick))
    append_sent_mix(room.thread.payloads, session, mix.tick - 1, packet);
  if (session.requests_levels && mix.tick % 2 == 0 && has_all_events)
    packet.seat_levels = read_seat_levels(room);
  send_downlink(room, now, session, packet);
  ++room.thread.counters.sent_mixes;
  if (session.requests_repeats) {
    MemberSession::SentMix& sent = session.sent_mixes[mix.tick % session.sent_mixes.size()];
    sent.mix = mix;
    sent.payload = room.thread.payloads.append_payload(std::exchange(sent.mix.payload, {}));
  }
}

void send_status(const RoomContext& room, Time now) {
  for (const RoomSeat& seat : room.table.seats) {
    protocol::DownlinkPacket packet;
    if (seat.session) send_downlink(room, now, *seat.session, packet);
  }
}

}  // namespace cuckoo::mixer
