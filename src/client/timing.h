#pragma once

#include "base/timeline.h"

namespace cuckoo::client {

/// What the network thread tells the audio thread. Trivially copyable.
struct Timing {
  /// False until the other fields are known.
  bool is_running = false;
  bool has_ended = false;
  bool is_singer = false;
  /// By the room.
  bool is_muted = false;
  /// Room time minus local time.
  Duration clock_offset{};
  /// The target for AudioReport::lead.
  Duration lead{};
  Duration deadline{};
  /// From the end of a tick until its mix frame can be expected to have arrived.
  Duration playout_delay{};
  /// If not 0, each frame is also encoded at this size, for an uplink that cannot carry it.
  size_t reduced_payload_bytes = 0;
  Timeline timeline;

  [[nodiscard]] RoomTime to_room_time(Time time) const {
    return RoomTime(time.time_since_epoch() + clock_offset);
  }
};

}  // namespace cuckoo::client
