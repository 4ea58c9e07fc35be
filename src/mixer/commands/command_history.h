#pragma once

#include <optional>

#include "base/frame.h"
#include "base/result.h"
#include "protocol/records.pb.h"

// The results of a room's commands, for their retries. A member can guess the backend's command
// ids, so a member's command never counts as an earlier attempt of the backend's.

namespace cuckoo::mixer {

/// Keeps the result of `event`'s command without its user id, before the event is removed or
/// erased.
void retain_result(pb::RoomRecord& record, const pb::RoomEvent& event, Tick current_tick);

/// Appends `event` to the recent events, and keeps the result of a command that this displaces.
void record_event(pb::RoomRecord& record, const pb::RoomEvent& event);

/// Returns a record that has only the results of `record`'s commands, and no user id.
pb::RoomRecord extract_results(const pb::RoomRecord& record);

/// `rejection` has an id, tick, is_from_member and error_code. Id 0 is ignored.
void record_rejection(pb::RoomRecord& record, const pb::RoomRecord::PastCommand& rejection);

/// Returns the event of an earlier attempt, or kConflict if a different command had the id.
std::optional<Result<pb::RoomEvent>> find_applied_event(const pb::RoomRecord& record,
                                                        const pb::Command& command,
                                                        bool is_from_member);

std::optional<ErrorCode> find_rejection(const pb::RoomRecord& record, uint64_t command_id,
                                        bool is_from_member);

}  // namespace cuckoo::mixer
