#pragma once

#include "audio/song_clock/delay_policy.h"
#include "client/session/session.h"

namespace cuckoo::client {

struct ClientOptions {
  session::SessionOptions session;
  /// The rule for the downlink's delay budget. The preset is the room's.
  song_clock::DeadlineOptions playout;
  /// Off, the sound card runs free and lag drifts with its skew. For measurements only; see
  /// journal/steering.md.
  bool steers_clock = true;
  /// Off, every singer waits for the slowest uplink. Suits singers who share a physical room, whose
  /// backing tracks must sound together; see journal/deadline.md.
  bool uses_lead = true;
};

}  // namespace cuckoo::client
