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
  // The estimate moves only as far as both origins agree, so that one wrong clock cannot move it.
  const WallTime arrival_time = base_wall_time_ - (base_time_ - estimate.received_at);
  const auto [early_origin_ms, late_origin_ms] =
      std::minmax(mixer_origin_ms, coordinator_origin_ms);
  const Duration room_time(estimate.room_time_ns);
  const Duration corrected_time =
      std::clamp<Duration>(room_time, arrival_time - WallTime(late_origin_ms * 1ms),
                           arrival_time - WallTime(early_origin_ms * 1ms));
  if (std::chrono::abs(corrected_time - room_time) <= mixer::kMaxRequestDelay)
    estimate.room_time_ns = corrected_time.count();
  return estimate;
}

}  // namespace cuckoo::coordinator
