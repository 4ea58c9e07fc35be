#pragma once

#include "client/audio_device.h"
#include "client/timing.h"

namespace cuckoo::client {

/// Returns the position to report for a block that starts with `played`. A resynchronization or an
/// underrun plays no position, and holds `previous` until the room has left the song.
inline SongPosition choose_backing_position(SongPosition previous, SongPosition played,
                                            const Timing& timing, Time now) {
  if (played.is_valid() || timing.has_ended) return played;
  const Stamp stamp = timing.timeline.get_stamp(get_tick_at(timing.to_room_time(now)));
  // A singer enters a segment before the room does.
  return stamp.is_recorded() || stamp.segment < previous.segment ? previous : played;
}

}  // namespace cuckoo::client
