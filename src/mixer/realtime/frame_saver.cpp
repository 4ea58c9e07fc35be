#include "mixer/realtime/frame_saver.h"

#include "mixer/realtime/room_context.h"
#include "protocol/capture.h"

namespace cuckoo::mixer {
namespace {

/// Bounds the memory that a client can take up by abandoning frames or sessions.
constexpr size_t kMaxOrphanedFrames = kMaxSeats * protocol::kSaveWindowFrames;

/// True if the member's permits allow saving `frame`; session.allowed_frames then has its claim.
/// Marks it as refused if a resend cannot change that.
bool admit_frame(Tick current_tick, const RoomView& view, MemberSession& session,
                 const protocol::UplinkFrame& frame, uint32_t applied_sequence) {
  const Stamp stamp = frame.stamp;
  // A frame from the future could outlast a mute, so it waits until the client resends it.
  const int64_t end_tick = current_tick + protocol::kCaptureSkewTicks;
  MemberSession::AllowedFrames& allowed = session.allowed_frames;
  if (const std::optional<int64_t> tick = allowed.find_capture_tick(stamp)) return *tick < end_tick;

  const RoomView::Seat& member = view.seats[session.seat_index];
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
  if (applied_sequence <= view.sequence) session.save_window.mark_refused(frame.serial);
  return false;
}

}  // namespace

void FrameSaver::save_frame(const RoomContext& room, Time arrival_time, MemberSession& session,
                            const protocol::UplinkFrame& frame, uint32_t applied_sequence) {
  const Stamp stamp = frame.stamp;
  const Tick current_tick = get_tick_at(room.ownership.to_room_time(arrival_time));
  if (!session.save_window.can_accept(frame.serial) ||
      !admit_frame(current_tick, room.get_view(), session, frame, applied_sequence))
    return;
  session.record_frame_to_save(arrival_time, stamp.take_number, frame.serial);
  FrameToSave* slot = room.thread.frames_to_save.get_free_slot();
  if (slot == nullptr || !session.save_limit.try_consume(arrival_time)) {
    ++room.thread.counters.shed_frames;
    return;
  }
  slot->releases_earlier_frames = orphaned_frame_count_ > kMaxOrphanedFrames;
  if (slot->releases_earlier_frames) discard_unsaved_frames(room.table);
  slot->room_id = room.get_id();
  slot->receipt = uint64_t{session.link.get_session_id()} << 32 | frame.serial;
  slot->member_id = session.allowed_frames.member_id;
  slot->stamp = stamp;
  slot->claim = session.allowed_frames.claim;
  slot->payload.assign(frame.payload);
  room.thread.frames_to_save.push();
  session.save_window.mark_accepted(frame.serial);
}

void FrameSaver::discard_unsaved_frames(const SeatTable& table) {
  orphaned_frame_count_ = 0;
  for (const RoomSeat& seat : table.seats) {
    if (seat.session) seat.session->save_window.discard_unsaved();
  }
}

}  // namespace cuckoo::mixer
