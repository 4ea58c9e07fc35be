#pragma once

#include <functional>

#include "base/frame.h"
#include "base/result.h"
#include "protocol/records.pb.h"

// A singer who is offline over a take's stop and seal sings on. The room keeps that singer's
// capture windows up to date, so that a later mute, unmute or removal applies to the upload.

namespace cuckoo::mixer {

/// Refuses a new take if the record has no space for its captures. To make space, the take's first
/// event drops those that no command can change any more, so the stores must have their windows.
Result<pb::RoomEvent> check_capture_limit(const pb::RoomRecord& record, Tick current_tick,
                                          const std::function<bool()>& are_windows_saved,
                                          Result<pb::RoomEvent> decision);

/// Call before `event` is applied to the record's state and former instances.
void update_unsettled_captures(pb::RoomRecord& record, const pb::RoomEvent& event);

/// Returns a description whose seal merges the windows of `capture` into its finished take.
pb::TakeDescription describe_windows(uint64_t room_id,
                                     const pb::RoomRecord::UnsettledCapture& capture);

}  // namespace cuckoo::mixer
