#include "coordinator/recovery/request_delay.h"

#include "mixer/recovered_clock.h"
#include "protocol/room_time.h"

namespace cuckoo::coordinator {
namespace {

/// NTP slews both clocks alike, so their difference changes only in a step.
constexpr Duration kMinWallClockStep = 10ms;

}  // namespace

void RequestDelayCorrector::detect_step() {
  const Time now = scheduler_.now();
  const WallTime wall_time = scheduler_.get_wall_time();
  const WallTime expected_wall_time = base_wall_time_ + (now - base_time_);
  if (std::chrono::abs(wall_time - expected_wall_time) >= kMinWallClockStep)
    steady_start_time_ = std::max({steady_start_time_, wall_time, expected_wall_time});
  base_time_ = now;
  base_wall_time_ = wall_time;
}

RoomTimeEstimate RequestDelayCorrector::correct_estimate(const pb::RoomRecord& record,
                                                         RoomTimeEstimate estimate) {
  detect_step();
  const int64_t mixer_origin_ms = record.clock_origin_unix_ms();
  const int64_t coordinator_origin_ms = record.coordinator_clock_origin_unix_ms();
  // The origins were read at this room time or a later one.
  const WallTime reading_time = WallTime(coordinator_origin_ms * 1ms) + protocol::kInitialRoomTime;
  if (estimate.room_time_ns == 0 || reading_time < steady_start_time_) return estimate;
  // The later origin gives the smaller correction, so one wrong clock cannot advance the room's.
  const WallTime origin(std::max(mixer_origin_ms, coordinator_origin_ms) * 1ms);
  const Duration delay = base_wall_time_ - (base_time_ - estimate.received_at) - origin -
                         Duration(estimate.room_time_ns);
  if (delay > Duration() && delay <= mixer::kMaxRequestDelay)
    estimate.room_time_ns += delay.count();
  return estimate;
}

}  // namespace cuckoo::coordinator
