#include "mixer/recovered_clock.h"

#include <algorithm>
#include <optional>

#include "mixer/commands/former_clock.h"
#include "mixer/commands/room_record.h"
#include "protocol/room_state.h"
#include "protocol/room_time.h"

namespace cuckoo::mixer {
namespace {

/// Keeps a wrong clock or a very long outage from overflowing the room's ticks.
constexpr Duration kMaxClockAdvance = 30 * 24h;

/// Returns a room time that has certainly passed.
RoomTime get_min_room_time(const pb::RoomRecord& record) {
  const Tick event_tick =
      record.recent_events().empty() ? 0 : record.recent_events().rbegin()->tick();
  return std::max({RoomTime(protocol::kInitialRoomTime), get_tick_start(event_tick),
                   get_tick_start(record.state().segments().rbegin()->start_tick()) - 1s});
}

/// Returns the room times by the mixers' and the coordinators' wall clocks, the lower first.
std::pair<RoomTime, RoomTime> read_wall_clocks(const pb::RoomRecord& record,
                                               const pb::RecoverRoomRequest& request,
                                               WallTime now) {
  const RoomTime mixer_time(now - WallTime(record.clock_origin_unix_ms() * 1ms));
  if (request.coordinator_unix_ms() == 0) return {mixer_time, mixer_time};
  const int64_t origin_ms = record.coordinator_clock_origin_unix_ms() != 0
                                ? record.coordinator_clock_origin_unix_ms()
                                : record.clock_origin_unix_ms();
  return std::minmax({mixer_time, RoomTime((request.coordinator_unix_ms() - origin_ms) * 1ms)});
}

/// A wall clock may have been stepped, so it confirms the estimate but never moves it.
std::optional<RoomTime> confirm_member_time(const pb::RecoverRoomRequest& request,
                                            std::pair<RoomTime, RoomTime> wall_times) {
  if (request.room_time_ns() <= 0) return std::nullopt;
  const RoomTime estimate{Duration(request.room_time_ns())};
  const auto get_error = [&](RoomTime time) { return std::chrono::abs(time - estimate); };
  const RoomTime nearest = std::ranges::min(wall_times.first, wall_times.second, {}, get_error);
  return get_error(nearest) <= kMaxRequestDelay ? std::optional(estimate) : std::nullopt;
}

}  // namespace

void advance_request_clocks(pb::RecoverRoomRequest& request, Duration wait) {
  if (request.room_time_ns() > 0) request.set_room_time_ns(request.room_time_ns() + wait.count());
  if (request.coordinator_unix_ms() != 0)
    request.set_coordinator_unix_ms(request.coordinator_unix_ms() + wait / 1ms);
}

Result<RecoveredClock> recover_room_clock(pb::RoomRecord& record,
                                          const pb::RecoverRoomRequest& request, WallTime now) {
  const RoomTime min_time = get_min_room_time(record);
  const RoomTime max_time = min_time + kMaxClockAdvance;
  const auto wall_times = read_wall_clocks(record, request, now);
  RecoveredClock clock;
  if (const std::optional<RoomTime> member_time = confirm_member_time(request, wall_times)) {
    clock.room_time = std::clamp(*member_time, min_time, max_time);
  } else {
    const bool is_playing = record.state().playback() == pb::PLAYBACK_PLAYING;
    clock.interrupts_song = is_playing && request.clock_fallback() != pb::CLOCK_FALLBACK_SONG_ENDED;
    if (clock.interrupts_song && request.clock_fallback() != pb::CLOCK_FALLBACK_INTERRUPT_SONG) {
      return Error{ErrorCode::kInvalidArgument,
                   "the song is playing, and room_time_ns is absent or matches no wall clock"};
    }
    // Members wait for a clock that has gone back, so the highest reading is the safest.
    const RoomTime highest_time =
        std::max(wall_times.second, RoomTime(Duration(request.room_time_ns())));
    clock.room_time = std::clamp(highest_time, min_time, max_time) +
                      protocol::kMaxFrameIndex * kFrameDuration + 1s;
    const pb::RoomState& state = record.state();
    const Tick passed_tick = is_playing && !clock.interrupts_song
                                 ? get_tick_of_frame(state, state.song().frame_count())
                                 : get_tick_at(min_time);
    record_clock_skip(record, passed_tick, get_tick_at(clock.room_time));
  }
  const Duration age = clock.room_time.time_since_epoch();
  record.set_clock_origin_unix_ms(to_unix_ms(now - age));
  record.set_coordinator_clock_origin_unix_ms(
      request.coordinator_unix_ms() != 0 ? request.coordinator_unix_ms() - age / 1ms : 0);
  return clock;
}

}  // namespace cuckoo::mixer
