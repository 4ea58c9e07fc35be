#pragma once

#include <map>

#include "client/session/take_recorder.h"

namespace cuckoo::session {

/// Which of a run's frames the servers accept, after the mutes, removals and song ends that it has
/// seen. The frames that were captured before such news arrived go to the recorder's upload.
class CaptureGate {
 public:
  explicit CaptureGate(TakeRecorder& recorder) : recorder_(recorder) {}

  void record_frame(Tick tick) { last_captured_tick_ = tick; }
  /// An event at `tick` has left the member in its seat.
  void record_mute_state(bool was_muted, bool is_muted, Tick tick);
  /// The member was muted when it lost track of the events, and has the state of `tick` now.
  void record_missed_events(Tick tick) { min_tick_ = std::max(min_tick_, tick); }
  void record_end_of_run(const pb::RoomEvent& event);
  /// Call with each state of the room, before TakeRecorder::follow_state().
  void record_song_end(const pb::RoomState& state);

  [[nodiscard]] bool allows_tick(Tick tick) const { return tick >= min_tick_; }
  [[nodiscard]] bool has_seen_end_of_run() const {
    return min_tick_ == std::numeric_limits<Tick>::max();
  }
  /// The stop at a song's end can be late or be missed. What follows the end is talk.
  [[nodiscard]] bool is_past_song_end(Stamp stamp) const {
    const auto end = song_ends_.find(stamp.take_number);
    return end != song_ends_.end() && stamp.frame_index >= end->second;
  }

 private:
  void settle_muted_frames(Tick mute_tick);

  TakeRecorder& recorder_;
  Tick last_captured_tick_ = 0;
  /// A device that restarts can deliver frames from before an unmute. The maximum once the run has
  /// ended.
  Tick min_tick_ = 0;
  /// By take number, because the room can choose its next song before a take's last frame.
  std::map<uint32_t, uint32_t> song_ends_;
};

}  // namespace cuckoo::session
