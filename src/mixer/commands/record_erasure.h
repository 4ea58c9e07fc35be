#pragma once

#include "base/frame.h"
#include "base/result.h"
#include "protocol/records.pb.h"

// Pure functions that remove a user's id and name from a room's record.

namespace cuckoo::mixer {

/// Fails with kConflict while the user is active, and with kUnavailable until the members and
/// standbys have had time to receive the user's last event, which `announced_sequence` must cover.
Result<pb::RoomEvent> decide_erasure(const pb::RoomRecord& record, const std::string& user_id,
                                     uint32_t announced_sequence, Tick current_tick);

void apply_erasure(pb::RoomRecord& record, const pb::UserErasure& erasure);

/// Returns the sequence of the last event whose user is erased, or 0. A reader that is behind it
/// must take the whole state.
uint32_t find_last_erased_sequence(const pb::RoomRecord& record);

/// Returns the event that a grant omits for a member with `join_sequence`, or 0. The gap makes a
/// client that missed an erased event replace its state. It follows the start of every stopped
/// take, because a client learns of the takes that it must declare from the events before the gap.
uint32_t choose_omitted_sequence(const pb::RoomRecord& record, uint32_t join_sequence);

}  // namespace cuckoo::mixer
