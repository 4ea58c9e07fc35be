#pragma once

#include "base/frame.h"
#include "protocol/mixer_rpc.pb.h"

// The clock of a room that has lost all its mixers.

namespace cuckoo::mixer {

/// Room clocks start here, so that leads and negative deadlines never reach below zero.
inline constexpr Duration kInitialRoomTime = 10s;

/// Returns the room time at `now`. This mixer's or the coordinator's wall clock may have jumped,
/// and the member's estimate may be stale or false, so it is the median of the three. Moves the
/// clock origins of `record` by the part of a long outage that the room clock leaves out.
RoomTime recover_room_time(pb::RoomRecord& record, const pb::RecoverRoomRequest& request,
                           WallTime now);

}  // namespace cuckoo::mixer
