#pragma once

#include "base/frame.h"
#include "protocol/records.pb.h"

// Where a take and its segments end.

namespace cuckoo::protocol {

/// Returns the position after the last one that the room played in the segment at `index`, which
/// must have a successor. An outage can delay that successor for any time past the song's end.
uint32_t get_played_end(const pb::TakeDescription& take, int index);

/// For a take that is not stopped, returns the start of its last segment.
Tick get_stop_tick(const pb::TakeDescription& take);

}  // namespace cuckoo::protocol
