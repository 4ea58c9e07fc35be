// What MixRoom does with a client's packet.
#include <algorithm>

#include "mixer/realtime/mix_room.h"
#include "protocol/capture.h"
#include "protocol/handshake.h"

namespace cuckoo::mixer {
namespace {

/// A retransmission this soon after its tick is a loss repair, for which the deadline may wait.
constexpr Duration kMaxRepairDelay = 150ms;
/// A frame further ahead of the room clock than this would overwrite one that is still due.
constexpr Duration kMaxFrameAdvance = 300ms;
/// Exceeds every deadline. A backlog of older frames must not displace live payloads.
constexpr Duration kMaxMixableLateness = 500ms;

/// Bounds the memory that a client can take up by abandoning frames or sessions.
constexpr size_t kMaxOrphanedFrames = kMaxSeats * protocol::kSaveWindowFrames;

}  // namespace

bool MixRoom::admit_hello(Time arrival_time, ByteSpan datagram) {
  for (const protocol::Key& secret : context_.secrets) {
    const std::optional<protocol::Hello> hello = protocol::read_hello(datagram, secret);
    if (!hello || hello->mixer_id != context_.own_id) continue;
    for (const size_t index : occupied_seats_) {
      if (view_->seats[index].join_sequence == hello->join_sequence)
        return seats_[index].hello_limit.try_consume(arrival_time);
    }
    return hello->join_sequence > view_->sequence && early_hello_limit_.try_consume(arrival_time);
  }
  return false;
}

void MixRoom::receive_uplink(Time arrival_time, MemberSession& session,
                             const protocol::UplinkPacket& packet, bool is_newest,
                             bool adapts_deadline) {
  resume_ticks(arrival_time);
  if (packet.epoch > ownership_.get_epoch() &&
      ownership_.needs_member_report(arrival_time, packet.epoch, *view_) &&
      seats_[session.seat_index].epoch_limit.try_consume(arrival_time)) {
    ownership_.follow_epoch(arrival_time, packet.epoch, *view_);
    if (packet.applied_sequence == view_->sequence)
      ownership_.supersede_epoch(arrival_time, packet.epoch);
    ownership_.record_reported_epoch(packet.epoch);
  }
  if (is_newest) record_client_state(arrival_time, session, packet);
  for (const protocol::UplinkFrame& frame : std::span(packet.frames).first(packet.frame_count)) {
    if (!singer_seats_.contains(session.seat_index)) break;
    if (frame.stamp.is_recorded() && !frame.is_reduced && ownership_.is_primary())
      save_frame(arrival_time, session, frame, packet.applied_sequence);
    buffer_frame(arrival_time, session, frame, packet.lead, adapts_deadline);
  }
  if (!ownership_.is_primary()) answer_as_standby(arrival_time, session, packet, is_newest);
}

void MixRoom::answer_as_standby(Time arrival_time, MemberSession& session,
                                const protocol::UplinkPacket& packet, bool is_newest) {
  if (is_newest && packet.is_streaming && !next_evaluation_time_)
    next_evaluation_time_ = arrival_time;
  if (packet.alarm_time && ownership_.hears_primary(arrival_time) && !ownership_.is_backing_up()) {
    if (!context_.alarm_budget.admit_packet(arrival_time, evidence_[session.seat_index])) return;
    relay_uplink(session, packet, is_newest);
  }
  // A client that merely duplicates its uplink needs a reply only now and then.
  if (is_newest && !is_serving(arrival_time, session.seat_index) &&
      !is_relaying_mixes(arrival_time, session) &&
      (!packet.is_streaming || packet.alarm_time || packet.report ||
       context_.overload.is_overloaded())) {
    protocol::DownlinkPacket reply;
    send_downlink(arrival_time, session, reply);
  }
}

void MixRoom::record_client_state(Time arrival_time, MemberSession& session,
                                  const protocol::UplinkPacket& packet) {
  session.is_capturing = packet.is_capturing;
  session.requests_repeats = packet.requests_repeats;
  session.is_best_effort = packet.is_best_effort;
  session.rejoins_on_request = packet.rejoins_on_request;
  session.requests_levels = packet.requests_levels;
  session.mix_byte_limit = packet.mix_byte_limit.value_or(UINT16_MAX);
  session.applied_sequence = packet.applied_sequence;
  orphaned_frame_count_ += session.save_window.skip_to(packet.first_unsaved_serial);

  Seat& seat = seats_[session.seat_index];
  seat.settled_sequence = packet.settled_sequence;
  if (packet.report) seat.report = *packet.report;

  ownership_.record_uplink();
  // A report about an earlier primary asks for no transfer.
  const bool may_transfer =
      packet.is_streaming && !ownership_.is_primary() && packet.epoch >= ownership_.get_epoch();
  evidence_[session.seat_index].record_packet(
      arrival_time, packet,
      may_transfer ? get_health().get_rank() : protocol::HealthRank::kDraining,
      may_transfer ? ownership_.get_min_primary_health(arrival_time) : protocol::HealthRank());
  if (!packet.announcements.empty() && packet.applied_sequence > view_->sequence &&
      seat.relay_limit.try_consume(arrival_time)) {
    context_.post_notice(Notice::Kind::kRelayedAnnouncements, room_id_, {}, packet.announcements);
    follow_announcements(packet.announcements);
  }
}

void MixRoom::follow_announcements(ByteSpan announcements) {
  relayed_timeline_ = get_timeline();
  relayed_sequence_ = protocol::extend_timeline(relayed_timeline_, get_timeline_sequence(),
                                                context_.secrets, room_id_, announcements);
}

bool MixRoom::admit_frame(Tick current_tick, MemberSession& session,
                          const protocol::UplinkFrame& frame, uint32_t applied_sequence) {
  const Stamp stamp = frame.stamp;
  // A frame from the future could outlast a mute, so it waits until the client resends it.
  const int64_t end_tick = current_tick + protocol::kCaptureSkewTicks;
  MemberSession::AllowedFrames& allowed = session.allowed_frames;
  if (const std::optional<int64_t> tick = allowed.find_capture_tick(stamp)) return *tick < end_tick;

  const RoomView::Seat& member = view_->seats[session.seat_index];
  const auto permit = std::ranges::find(member.permits, stamp.take_number,
                                        &protocol::CapturePermit::get_take_number);
  if (permit == member.permits.end()) return false;
  allowed = {.first_stamp = stamp, .member_id = member.member_id, .claim = permit->get_claim()};
  if (protocol::is_declaration(stamp)) return true;
  const std::optional<int64_t> tick = permit->find_capture_tick(stamp);
  if (!tick || *tick >= end_tick) return false;
  allowed.first_tick = *tick;
  allowed.frame_count = permit->count_allowed_frames(stamp, *tick);
  if (allowed.frame_count > 0) return true;
  // A client that is ahead may know of an unmute.
  if (applied_sequence <= view_->sequence) session.save_window.mark_refused(frame.serial);
  return false;
}

void MixRoom::save_frame(Time arrival_time, MemberSession& session,
                         const protocol::UplinkFrame& frame, uint32_t applied_sequence) {
  const Stamp stamp = frame.stamp;
  const Tick current_tick = get_tick_at(ownership_.to_room_time(arrival_time));
  if (!session.save_window.can_accept(frame.serial) ||
      !admit_frame(current_tick, session, frame, applied_sequence))
    return;
  session.record_frame_to_save(arrival_time, stamp.take_number, frame.serial);
  FrameToSave* slot = context_.frames_to_save.get_free_slot();
  if (slot == nullptr || !session.save_limit.try_consume(arrival_time)) {
    ++context_.counters.shed_frames;
    return;
  }
  slot->releases_earlier_frames = orphaned_frame_count_ > kMaxOrphanedFrames;
  if (slot->releases_earlier_frames) discard_unsaved_frames();
  slot->room_id = room_id_;
  slot->receipt = uint64_t{session.link.get_session_id()} << 32 | frame.serial;
  slot->member_id = session.allowed_frames.member_id;
  slot->stamp = stamp;
  slot->claim = session.allowed_frames.claim;
  slot->payload.assign(frame.payload);
  context_.frames_to_save.push();
  session.save_window.mark_accepted(frame.serial);
}

void MixRoom::discard_unsaved_frames() {
  orphaned_frame_count_ = 0;
  for (const Seat& seat : seats_) {
    if (seat.session) seat.session->save_window.discard_unsaved();
  }
}

void MixRoom::confirm_saved(MemberSession& session, uint32_t serial) {
  session.save_window.mark_saved(serial);
  orphaned_frame_count_ = 0;
}

void MixRoom::buffer_frame(Time arrival_time, MemberSession& session,
                           const protocol::UplinkFrame& frame, Duration lead,
                           bool adapts_deadline) {
  const Duration lateness = ownership_.to_room_time(arrival_time) - get_tick_end(frame.tick);
  MemberSession::LiveFrame& slot = session.live_frames[frame.tick % session.live_frames.size()];
  if (lateness < -kMaxFrameAdvance || slot.tick >= frame.tick) return;
  session.newest_tick = std::max(session.newest_tick, frame.tick);
  slot.tick = frame.tick;
  slot.stamp = frame.stamp;
  slot.payload =
      context_.payloads.append_payload(lateness < kMaxMixableLateness ? frame.payload : ByteSpan());
  if (frame.tick == next_tick_) awaited_seats_.erase(session.seat_index);
  if (!is_mixing_ || (frame.is_retransmission && lateness + lead > kMaxRepairDelay)) return;
  // A stall of the host delays arrivals and mixes alike, and members already allow for late mixes.
  if (adapts_deadline && context_.overload.get_stall(arrival_time) == Duration() &&
      (!session.is_best_effort || !session.detect_held_frame(lateness + lead)))
    deadline_controller_.record_arrival(session.seat_index, lateness, lead);
  // A repair that misses the deadline replaces a frame that was lost.
  if (frame.tick < next_tick_ && !frame.is_retransmission)
    ++seats_[session.seat_index].statistics.late_frames;
}

}  // namespace cuckoo::mixer
