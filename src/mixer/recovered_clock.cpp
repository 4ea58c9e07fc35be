#include "mixer/recovered_clock.h"

#include <algorithm>

namespace cuckoo::mixer {
namespace {

/// Keeps a wrong clock or a very long outage from overflowing the room's ticks.
constexpr Duration kMaxClockAdvance = 30 * 24h;

Tick get_last_event_tick(const pb::RoomRecord& record) {
  return record.recent_events().empty() ? 0 : record.recent_events().rbegin()->tick();
}

}  // namespace

RoomTime recover_room_time(pb::RoomRecord& record, const pb::RecoverRoomRequest& request,
                           WallTime now) {
  const int64_t origin_ms = record.clock_origin_unix_ms();
  const int64_t coordinator_origin_ms = record.coordinator_clock_origin_unix_ms() != 0
                                            ? record.coordinator_clock_origin_unix_ms()
                                            : origin_ms;
  Duration age = now - WallTime(origin_ms * 1ms);
  if (request.room_time_ns() > 0 && request.coordinator_unix_ms() != 0) {
    const Duration coordinator_age = (request.coordinator_unix_ms() - coordinator_origin_ms) * 1ms;
    age = std::clamp(Duration(request.room_time_ns()), std::min(age, coordinator_age),
                     std::max(age, coordinator_age));
  }
  const RoomTime min_time =
      std::max({RoomTime(kInitialRoomTime), get_tick_start(get_last_event_tick(record)),
                get_tick_start(record.state().segments().rbegin()->start_tick()) - 1s});
  const RoomTime max_time = min_time + kMaxClockAdvance;
  if (const int64_t skipped_ms = (RoomTime(age) - max_time) / 1ms; skipped_ms > 0) {
    record.set_clock_origin_unix_ms(origin_ms + skipped_ms);
    record.set_coordinator_clock_origin_unix_ms(coordinator_origin_ms + skipped_ms);
  }
  return std::clamp(RoomTime(age), min_time, max_time);
}

}  // namespace cuckoo::mixer
