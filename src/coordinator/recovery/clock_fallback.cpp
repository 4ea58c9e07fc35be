#include "coordinator/recovery/clock_fallback.h"

#include "mixer/commands/room_record.h"

namespace cuckoo::coordinator {
namespace {

/// Members who are online rejoin within this time of the expiry of their primary's etcd lease. It
/// is shorter than the time for which an app retries its first join.
constexpr Duration kMemberWaitTimeout = 12s;
constexpr Duration kWaitLifetime = 10min;

}  // namespace

std::optional<pb::ClockFallback> choose_sweep_fallback(const pb::RoomState& state,
                                                       Tick last_event_tick, Duration idle_time,
                                                       Duration lost_time) {
  if (state.playback() != pb::PLAYBACK_PLAYING) return pb::CLOCK_FALLBACK_NONE;
  if (state.song().frame_count() == 0) {
    if (lost_time < protocol::kAbandonedSongTimeout) return std::nullopt;
    return pb::CLOCK_FALLBACK_INTERRUPT_SONG;
  }
  const Tick end_tick = mixer::get_tick_of_frame(state, state.song().frame_count());
  if (get_tick_start(last_event_tick) + idle_time < get_tick_start(end_tick)) return std::nullopt;
  return pb::CLOCK_FALLBACK_SONG_ENDED;
}

pb::ClockFallback ClockWaits::choose_fallback(const pb::RoomState& state,
                                              const RoomTimeEstimate& estimate, Time now) const {
  const auto wait = waits_.find(state.room_id());
  const bool is_due = wait != waits_.end() &&
                      wait->second.lost_epoch == state.placement().epoch() &&
                      now - wait->second.start_time >= kMemberWaitTimeout;
  return is_due && estimate.room_time_ns == 0 ? pb::CLOCK_FALLBACK_INTERRUPT_SONG
                                              : pb::CLOCK_FALLBACK_NONE;
}

void ClockWaits::record_refusal(const pb::RoomState& state, Time now) {
  Wait& wait = waits_[state.room_id()];
  if (wait.lost_epoch != state.placement().epoch()) wait = {state.placement().epoch(), now};
  wait.last_refusal_time = now;
}

void ClockWaits::erase_expired_waits(Time now) {
  std::erase_if(waits_, [now](const auto& entry) {
    return now - entry.second.last_refusal_time > kWaitLifetime;
  });
}

}  // namespace cuckoo::coordinator
