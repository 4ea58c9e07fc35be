#include "mixer/realtime/uplink.h"

#include <algorithm>

#include "mixer/realtime/downlink.h"

namespace cuckoo::mixer {
namespace {

/// A retransmission this soon after its tick is a loss repair, for which the deadline may wait.
constexpr Duration kMaxRepairDelay = 150ms;
/// A frame further ahead of the room clock than this would overwrite one that is still due.
constexpr Duration kMaxFrameAdvance = 300ms;
/// Exceeds every deadline. A backlog of older frames must not displace live payloads.
constexpr Duration kMaxMixableLateness = 500ms;
/// A standby that is catching up answers each member at most this often.
constexpr Duration kSparseAnswerInterval = 250ms;

void follow_reported_epoch(RoomContext& room, Time arrival_time, size_t seat_index,
                           const protocol::UplinkPacket& packet) {
  RoomOwnership& ownership = room.ownership;
  if (packet.epoch <= ownership.get_epoch() ||
      !ownership.needs_member_report(arrival_time, packet.epoch, room.get_view()) ||
      !room.table.seats[seat_index].epoch_limit.try_consume(arrival_time))
    return;
  ownership.follow_epoch(arrival_time, packet.epoch, room.get_view());
  if (packet.applied_sequence == room.get_view().sequence)
    ownership.supersede_epoch(arrival_time, packet.epoch);
  ownership.record_reported_epoch(packet.epoch);
}

void record_client_state(RoomContext& room, Time arrival_time, MemberSession& session,
                         const protocol::UplinkPacket& packet) {
  session.is_capturing = packet.is_capturing;
  session.requests_repeats = packet.requests_repeats;
  session.is_best_effort = packet.is_best_effort;
  session.rejoins_on_request = packet.rejoins_on_request;
  session.requests_levels = packet.requests_levels;
  session.mix_byte_limit = packet.mix_byte_limit.value_or(UINT16_MAX);
  session.applied_sequence = packet.applied_sequence;
  room.saver.abandon_frames_before(session, packet.first_unsaved_serial);

  RoomSeat& seat = room.table.seats[session.seat_index];
  seat.settled_sequence = packet.settled_sequence;
  if (packet.report) seat.report = *packet.report;

  RoomOwnership& ownership = room.ownership;
  ownership.record_uplink();
  // A report about an earlier primary asks for no transfer.
  const bool may_transfer =
      packet.is_streaming && !ownership.is_primary() && packet.epoch >= ownership.get_epoch();
  room.table.evidence[session.seat_index].record_packet(
      arrival_time, packet,
      may_transfer ? room.get_health().get_rank() : protocol::HealthRank::kDraining,
      may_transfer ? ownership.get_min_primary_health(arrival_time) : protocol::HealthRank());
  if (!packet.announcements.empty() && packet.applied_sequence > room.get_view().sequence &&
      seat.relay_limit.try_consume(arrival_time)) {
    room.thread.post_notice(Notice::Kind::kRelayedAnnouncements, room.get_id(), {},
                            packet.announcements);
    room.announced.follow_announcements(room.thread.secrets, room.get_id(), packet.announcements);
  }
}

void buffer_frame(RoomContext& room, Time arrival_time, MemberSession& session,
                  const protocol::UplinkFrame& frame, Duration lead, bool adapts_deadline) {
  const Duration lateness = room.ownership.to_room_time(arrival_time) - get_tick_end(frame.tick);
  MemberSession::LiveFrame& slot = session.live_frames[frame.tick % session.live_frames.size()];
  if (lateness < -kMaxFrameAdvance || slot.tick >= frame.tick) return;
  session.newest_tick = std::max(session.newest_tick, frame.tick);
  slot.tick = frame.tick;
  slot.stamp = frame.stamp;
  slot.payload = room.thread.payloads.append_payload(lateness < kMaxMixableLateness ? frame.payload
                                                                                    : ByteSpan());
  TickSchedule& schedule = room.schedule;
  schedule.record_frame(session.seat_index, frame.tick);
  if (!schedule.is_mixing() || (frame.is_retransmission && lateness + lead > kMaxRepairDelay))
    return;
  // A stall of the host delays arrivals and mixes alike, and members already allow for late mixes.
  if (adapts_deadline && room.thread.overload.get_stall(arrival_time) == Duration() &&
      (!session.is_best_effort || !session.detect_held_frame(lateness + lead)))
    schedule.record_delay(session.seat_index, lateness, lead);
  // A repair that misses the deadline replaces a frame that was lost.
  if (frame.tick < schedule.get_next_tick() && !frame.is_retransmission)
    room.table.seats[session.seat_index].channel.count_late_frame();
}

/// The first step in relay.h.
void relay_uplink(const RoomContext& room, const MemberSession& session,
                  const protocol::UplinkPacket& packet, bool is_newest) {
  room.thread.peers.send_relayed_packet(
      {.receiver_id = protocol::get_primary_id(room.ownership.get_epoch()),
       .room_id = room.get_id(),
       .join_sequence = room.get_view().seats[session.seat_index].join_sequence,
       .is_newest = is_newest,
       .body = packet});
}

void answer_as_standby(RoomContext& room, Time arrival_time, MemberSession& session,
                       const protocol::UplinkPacket& packet, bool is_newest) {
  RoomOwnership& ownership = room.ownership;
  if (is_newest && packet.is_streaming) ownership.start_evaluations(arrival_time);
  const ClientEvidence& client = room.table.evidence[session.seat_index];
  Time& last_answer_time = room.table.seats[session.seat_index].last_answer_time;
  // Each answer and each relayed packet costs as much as a mix.
  if (room.thread.overload.is_catching_up(arrival_time)) {
    if (last_answer_time > arrival_time - kSparseAnswerInterval) return;
  } else if (packet.alarm_time && ownership.hears_primary(arrival_time) &&
             !ownership.is_backing_up()) {
    if (!room.thread.alarm_budget.admit_packet(arrival_time, client)) return;
    if (ownership.needs_relay(arrival_time, client)) relay_uplink(room, session, packet, is_newest);
  }
  // A client that merely duplicates its uplink needs a reply only now and then.
  if (is_newest && !room.is_serving(arrival_time, session.seat_index) &&
      !session.relay.is_carrying_mixes(arrival_time) &&
      (!packet.is_streaming || packet.alarm_time || packet.report ||
       room.thread.overload.was_just_overloaded())) {
    last_answer_time = arrival_time;
    protocol::DownlinkPacket reply;
    send_downlink(room, arrival_time, session, reply);
  }
}

}  // namespace

void receive_uplink(RoomContext& room, Time arrival_time, MemberSession& session,
                    const protocol::UplinkPacket& packet, bool is_newest, bool adapts_deadline) {
  room.schedule.resume_ticks(room.ownership.to_room_time(arrival_time));
  follow_reported_epoch(room, arrival_time, session.seat_index, packet);
  if (is_newest) record_client_state(room, arrival_time, session, packet);
  const bool is_primary = room.ownership.is_primary();
  if (room.announced.get_singer_seats().contains(session.seat_index)) {
    for (const protocol::UplinkFrame& frame : std::span(packet.frames).first(packet.frame_count)) {
      if (frame.stamp.is_recorded() && !frame.is_reduced && is_primary)
        room.saver.save_frame(room, arrival_time, session, frame, packet.applied_sequence);
      buffer_frame(room, arrival_time, session, frame, packet.lead, adapts_deadline);
    }
  }
  if (!is_primary) answer_as_standby(room, arrival_time, session, packet, is_newest);
}

}  // namespace cuckoo::mixer
