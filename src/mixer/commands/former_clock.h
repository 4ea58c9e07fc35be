#pragma once

#include <set>

#include "base/result.h"
#include "mixer/realtime/room_view.h"
#include "protocol/records.pb.h"

// After a room's clock has skipped, a singer who is offline counts on by the former clock. No node
// knows the tick of a mute on that clock. See docs/coordinator.md and models/former_clock.pml.

namespace cuckoo::mixer {

/// Lists the runs that may still be capturing. The former clock had reached at least `passed_tick`
/// when the new one started at `skip_tick`.
void record_clock_skip(pb::RoomRecord& record, Tick passed_tick, Tick skip_tick);

/// Keeps a command from claiming to change a capture in which it has no known position.
class FormerClockGuard {
 public:
  /// A user who reaches the room must not be able to delay a mute or removal.
  void record_request(const pb::RoomRecord& record, const std::string& user_id);

  /// Replaces a new mute, unmute, removal or leave with kUnavailable while its user is offline, and
  /// may be capturing by the former clock. If that user is online, and the capture may go on all
  /// the same, sets is_capture_position_unknown.
  [[nodiscard]] Result<pb::RoomEvent> check_decision(const pb::RoomRecord& record,
                                                     const RoomSnapshot& snapshot,
                                                     Tick current_tick,
                                                     Result<pb::RoomEvent> decision) const;

 private:
  /// The instance hashes of the listed runs whose users have sent a join or a command.
  std::set<uint64_t> returned_hashes_;
};

}  // namespace cuckoo::mixer
