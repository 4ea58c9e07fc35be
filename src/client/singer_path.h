#pragma once

#include <optional>

#include "audio/opus_codec.h"
#include "audio/sample_ring.h"
#include "client/capture_schedule.h"
#include "client/played_timeline.h"

namespace cuckoo::client {

/// Plays a singer's backing track at the steered position, and resamples the microphone onto the
/// song's frame grid.
class SingerPath {
 public:
  SingerPath(BackingTrack& backing_track, bool steers_clock)
      : mid_{&backing_track},
        side_{backing_track.get_side_channel()},
        steers_clock_(steers_clock) {}

  /// Call for every block of the device, also before the client runs.
  void append_input(std::span<const float> input);
  /// Writes the backing track to `output`, its side channel to `side` unless that is empty, and its
  /// song positions to `positions`.
  void render_block(const Timing& timing, const DeviceBlock& block, std::span<float> output,
                    std::span<float> side, std::span<SongPosition> positions);
  /// Call after render_block() until it returns nullopt. The payload is valid until the next call.
  /// It is empty for a frame that is discarded, because of a mute or a dropout.
  std::optional<CaptureReport> capture_frame(const Timing& timing, const DeviceBlock& block,
                                             session::AudioReport& audio_report);
  /// Call for every block. While muted no payload is returned, and no later frame has sound that
  /// reached the microphone before the first unmuted block's callback.
  void set_muted(bool is_muted, const DeviceBlock& block);

 private:
  /// The buffered samples of one channel of the backing track.
  struct BackingWindow {
    BackingTrack* track = nullptr;
    int64_t end_position = std::numeric_limits<int64_t>::min();
    std::array<float, 256> samples{};
  };

  float read_backing_sample(BackingWindow& window, double position);
  /// Returns whether the frame is complete.
  bool resample_input();

  BackingWindow mid_;
  BackingWindow side_;
  bool steers_clock_;
  bool is_muted_ = false;
  std::optional<CaptureSchedule> schedule_;
  PlayedTimeline played_timeline_;

  const audio::Interpolator& interpolator_ = audio::Interpolator::get_instance();

  audio::SampleRing microphone_{2 * kMaxBlockSamples};
  audio::Encoder encoder_;
  /// Earlier input samples reached the microphone before the last unmute.
  double first_unmuted_index_ = 0;
  int unmuted_sample_count_ = 0;
  int frame_sample_count_ = 0;
  audio::PcmFrame frame_{};
};

}  // namespace cuckoo::client
