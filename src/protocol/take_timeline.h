#pragma once

#include "base/frame.h"
#include "protocol/records.pb.h"

// Where a take and its segments end.

namespace cuckoo::protocol {

/// Returns the position after the last one that the room played in the segment at `index`, which
/// must have a successor. An outage can delay that successor for any time past the song's end.
uint32_t get_played_end(const pb::TakeDescription& take, int index);

/// Moves each pause and stop that took effect after the song's end back to that end, and limits
/// every frame index to it. The played positions and a stopped take's stop tick do not change.
void clamp_segments_to_song(pb::TakeDescription& take);

/// For a take that is not stopped, returns the start of its last segment.
Tick get_stop_tick(const pb::TakeDescription& take);

}  // namespace cuckoo::protocol
