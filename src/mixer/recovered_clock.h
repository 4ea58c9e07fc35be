#pragma once

#include "base/frame.h"
#include "base/result.h"
#include "protocol/mixer_rpc.pb.h"

// The clock of a room that has lost all its mixers. Only its members have kept that clock.

namespace cuckoo::mixer {

/// An estimate that no wall clock matches within this time is stale or false, or they are wrong.
inline constexpr Duration kMaxRequestDelay = 2s;

struct RecoveredClock {
  RoomTime room_time;
  /// The clock has skipped the rest of a song that members may still be singing.
  bool interrupts_song = false;
};

/// Adds the time that `request` has waited to the clock readings that it has.
void advance_request_clocks(pb::RecoverRoomRequest& request, Duration wait);

/// Continues the member's clock in `request`, if a wall clock confirms it. Without one, the clock
/// skips the longest song, so that no later event is dated before a frame that has been captured.
/// Fails with kInvalidArgument if that would skip a playing song without a `clock_fallback`.
/// Otherwise sets the clock origins of `record` and, for a skip, its former_clock_runs.
Result<RecoveredClock> recover_room_clock(pb::RoomRecord& record,
                                          const pb::RecoverRoomRequest& request, WallTime now);

}  // namespace cuckoo::mixer
