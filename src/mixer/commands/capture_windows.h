#pragma once

#include "base/frame.h"
#include "protocol/records.pb.h"

// Records in a take which runs of a member's app owe a declaration, and at which ticks each was
// allowed to sing. protocol::CapturePermit checks frames against that.

namespace cuckoo::mixer {

/// Of one singer while a take is recording. Bounds the room's record.
inline constexpr int kMaxCaptureGaps = 2000;
/// The further gaps that it may get after the take's stop.
inline constexpr int kMaxCaptureGapsAfterStop = 100;

/// True if the run has had a singer's seat in the take.
bool has_declaration(const pb::Participant& participant, uint64_t instance_id);

/// Requires that `member` is `participant`, and has a singer's seat from `first_tick` on.
void start_capture(pb::Participant& participant, const pb::Member& member, Tick first_tick);

/// Applies a join, leave, removal or mute of `participant`'s user, whose run has `instance_id`.
void update_capture(pb::Participant& participant, uint64_t instance_id, const pb::RoomEvent& event,
                    bool is_recording);

/// False once the participant has left, was removed, or is muted.
bool may_be_capturing(const pb::Participant& participant);

/// Counts the mutes and absences after which the participant could sing again.
int count_capture_gaps(const pb::Participant& participant);

/// The participant may upload no frame that was captured after `tick`.
void end_capture(pb::Participant& participant, Tick tick);

/// Returns the tick at which the song ends for a singer who has missed any events of `take`.
Tick get_latest_song_end_tick(const pb::TakeDescription& take);

/// False for a leave that the run may not know of, such as a timeout.
inline bool is_capture_ending_leave(const pb::RoomEvent& event) {
  return event.command().kind() == pb::COMMAND_LEAVE && event.command().id() != 0;
}

}  // namespace cuckoo::mixer
