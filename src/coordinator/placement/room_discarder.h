#pragma once

#include "coordinator/placement/creation_keys.h"
#include "coordinator/placement/mixer_monitor.h"

namespace cuckoo::coordinator {

/// What a creation writes beside the room's record.
struct RoomClaims {
  cluster::LeaseId lease_id = 0;
  /// Empty for a request without an Idempotency-Key.
  std::string key;
  Time claim_time;
};

/// Undoes the creation of a room whose request was refused, although an offer may have succeeded.
class RoomDiscarder {
 public:
  RoomDiscarder(Environment environment, MixerMonitor& monitor, CreationKeys& keys)
      : environment_(environment), monitor_(monitor), keys_(keys) {}

  /// Closes the room, unless a retry with its key has returned it, or prevents its creation. If
  /// this process ends first, the room expires unjoined.
  Detached discard_room(RoomId room_id, RoomClaims claims);

 private:
  Future<Status> try_discard_room(RoomId room_id, RoomClaims claims);

  Environment environment_;
  MixerMonitor& monitor_;
  CreationKeys& keys_;
};

}  // namespace cuckoo::coordinator
