#include "client/session/capture_gate.h"

#include "protocol/capture.h"
#include "protocol/room_state.h"

namespace cuckoo::session {
namespace {

/// A member that has captured for longer after its mute was offline, and reports a loss.
constexpr Tick kMaxMuteDelayTicks = 1s / kFrameDuration;

}  // namespace

void CaptureGate::record_mute_state(bool was_muted, bool is_muted, Tick tick) {
  if (is_muted && !was_muted) settle_muted_frames(tick);
  if (was_muted) min_tick_ = tick;
}

void CaptureGate::record_end_of_run(const pb::RoomEvent& event) {
  if (!has_seen_end_of_run() && !event.has_member()) settle_muted_frames(event.tick());
  min_tick_ = std::numeric_limits<Tick>::max();
}

void CaptureGate::record_song_end(const pb::RoomState& state) {
  std::erase_if(song_ends_, [this](const auto& entry) {
    return !recorder_.accepts_stamp({.take_number = entry.first});
  });
  if (state.take_number() != 0)
    song_ends_[state.take_number()] = protocol::get_song_end(state.song());
}

// The servers refuse the frames that were captured while a mute or removal was on its way.
void CaptureGate::settle_muted_frames(Tick mute_tick) {
  const Tick first_refused_tick = mute_tick + protocol::kCaptureSkewTicks;
  if (last_captured_tick_ < first_refused_tick) return;
  if (last_captured_tick_ < mute_tick + kMaxMuteDelayTicks)
    recorder_.mark_muted_frames(last_captured_tick_ + 1 - first_refused_tick);
  recorder_.upload_frames_from(first_refused_tick);
}

}  // namespace cuckoo::session
