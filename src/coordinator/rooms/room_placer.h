#pragma once

#include "coordinator/rooms/creation_keys.h"
#include "coordinator/rooms/mixer_monitor.h"

namespace cuckoo::coordinator {

/// A member's reading of the room clock.
struct RoomTimeEstimate {
  int64_t room_time_ns = 0;  ///< 0: unknown.
  Time received_at;
};

/// Finds a primary for a room. It offers the room to the less loaded of two random mixers, and to
/// another whenever one refuses or is slow. Mixers decide, so a stale load only costs an offer.
class RoomPlacer {
 public:
  RoomPlacer(Environment environment, MixerMonitor& monitor, CreationKeys& keys)
      : environment_(environment), monitor_(monitor), keys_(keys) {}

  /// Resolves by `deadline`. A room that a mixer admits after that is closed again.
  /// `key_claim` is empty or from CreationKeys::prepare_claim().
  Future<Result<pb::RoomState>> create_room(const pb::RoomSettings& settings,
                                            const pb::KeyClaim& key_claim, Time deadline);

  /// Gives a new primary to a room whose mixers have all gone, unless another caller already has.
  Future<Result<pb::RoomState>> recover_room(const pb::RoomState& state, RoomTimeEstimate estimate);

 private:
  class Search;

  /// Frees the seats of a room whose request was refused, unless a retry with its `claimed_key` has
  /// returned it. If this fails, the room expires unjoined.
  Detached discard_room(pb::RoomState state, std::string claimed_key, Time claim_time);

  Environment environment_;
  MixerMonitor& monitor_;
  CreationKeys& keys_;
};

}  // namespace cuckoo::coordinator
