#pragma once

#include <map>

#include "coordinator/placement/room_placer.h"

// When a lost room whose song is playing stops waiting for a member's clock. Every time here is
// monotonic.

namespace cuckoo::coordinator {

/// For the sweep. `idle_time` has certainly passed since the last event of the room, which was
/// decided at `last_event_tick`. Returns nothing while the room is to wait.
std::optional<pb::ClockFallback> choose_sweep_fallback(const pb::RoomState& state,
                                                       Tick last_event_tick, Duration idle_time,
                                                       Duration lost_time);

/// The rooms that mixers have refused to recover for lack of a confirmed clock.
class ClockWaits {
 public:
  /// For a join or a command. A member who has a clock is still singing, and interrupts nothing.
  [[nodiscard]] pb::ClockFallback choose_fallback(const pb::RoomState& state,
                                                  const RoomTimeEstimate& estimate, Time now) const;
  void record_refusal(const pb::RoomState& state, Time now);
  void erase_wait(RoomId room_id) { waits_.erase(room_id); }
  void erase_expired_waits(Time now);
  [[nodiscard]] bool has_wait(RoomId room_id) const { return waits_.contains(room_id); }

 private:
  struct Wait {
    uint64_t lost_epoch = 0;
    Time start_time;
    Time last_refusal_time;
  };

  std::map<RoomId, Wait> waits_;
};

}  // namespace cuckoo::coordinator
