#pragma once

#include "common/ids.h"
#include "coordinator/mixer_monitor.h"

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
  RoomPlacer(Environment environment, MixerMonitor& monitor)
      : environment_(environment), monitor_(monitor) {}

  /// Resolves by `deadline`. A room that a mixer admits after that is closed again.
  Future<Result<pb::RoomState>> create_room(const pb::RoomSettings& settings, Time deadline);

  /// Gives a new primary to a room whose mixers have all gone, unless another caller already has.
  Future<Result<pb::RoomState>> recover_room(const pb::RoomState& state, RoomTimeEstimate estimate);

  /// Frees the seats of a room that no caller knows of. If this fails, the room expires unjoined.
  void discard_room(const pb::RoomState& state);

 private:
  class Search;

  Environment environment_;
  MixerMonitor& monitor_;
};

}  // namespace cuckoo::coordinator
