#pragma once

#include "audio/song_clock/steering.h"
#include "client/audio_device.h"
#include "client/client_observer.h"
#include "client/timing.h"

namespace cuckoo::client {

/// Steers a singer's backing track, and says which input samples make up each frame. It handles no
/// audio. Positions and indices are those of song_clock/position_map.h.
class CaptureSchedule {
 public:
  CaptureSchedule(const Timing& timing, const DeviceBlock& block, bool steers_clock);

  /// Call before handling `block`. Blocks may be left out.
  void begin_block(const Timing& timing, const DeviceBlock& block);

  [[nodiscard]] const song_clock::PositionMap& get_output_map() const {
    return steering_.get_map();
  }
  /// The input sample that was sung while `position` was audible.
  [[nodiscard]] double get_input_index(double position) const;
  [[nodiscard]] float get_input_gain(double position) const;

  /// The position of the encoder's first input sample for the current frame.
  [[nodiscard]] double get_frame_position() const;
  /// The last input sample that the current frame depends on.
  [[nodiscard]] double get_ready_index() const;
  /// When to send the current frame, which `block` completes.
  [[nodiscard]] Time get_send_time(const DeviceBlock& block) const;

  /// True if a dropout has left the frame of `tick` with silence, or with the sound of a later
  /// time.
  [[nodiscard]] bool is_frame_invalid(Tick tick) const {
    return invalid_ticks_.contains_tick(tick);
  }

  /// Describes the current frame, which `block` completed, except for its stamp and payload.
  /// Updates the lead and drift in `audio_report`, and moves to the next frame.
  CaptureReport finish_frame(const Timing& timing, const DeviceBlock& block,
                             session::AudioReport& audio_report);

 private:
  void record_clock_jump(double distance, const DeviceBlock& block);
  void skip_silent_frames();

  Tick tick_ = 0;
  DeviceBlock previous_block_;
  double round_trip_samples_;
  /// Applies to positions before latency_gap_.
  double previous_round_trip_samples_ = 0;
  song_clock::Gap latency_gap_;
  TickRange unverified_ticks_;
  TickRange invalid_ticks_;
  song_clock::Steering steering_;
};

}  // namespace cuckoo::client
