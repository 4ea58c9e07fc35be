#pragma once

#include "audio/opus_codec.h"
#include "audio/sample_ring.h"
#include "audio/time_stretcher.h"
#include "client/payload_buffer.h"
#include "client/played_timeline.h"
#include "client/playout_schedule.h"

namespace cuckoo::client {

/// Decodes, conceals, stretches and resamples the mix stream. A listener's backing track is added
/// before the stretch, so the voices stay on its beat whatever the playout delay does.
class MixPlayer {
 public:
  MixPlayer(BackingTrack& backing_track, ClientObserver& observer)
      : backing_track_(backing_track),
        side_track_(backing_track.get_side_channel()),
        observer_(observer) {}

  void store_frame(const session::MixFrame& frame, Time received_at);
  /// Adds the block's samples to `output`. For a listener, also writes `positions`, and the
  /// backing track's side channel to `side` unless that is empty.
  void render_block(const Timing& timing, const DeviceBlock& block, std::span<float> output,
                    std::span<float> side, std::span<SongPosition> positions);

  /// Scales the other members' voices, from the next frame on.
  void set_voice_gain(float gain) { target_voice_gain_ = gain; }

  [[nodiscard]] uint32_t get_concealed_count() const { return schedule_.get_concealed_count(); }

 private:
  struct BufferedPeriod {
    double ring_end_index = 0;
    /// Empty for silence.
    std::optional<double> end_position;
  };

  void append_period(const Timing& timing, const DeviceBlock& block, double start_index);
  void append_frame(const Timing& timing, PlayoutReport report, int length_change);
  void append_side_frame(const Timing& timing, int64_t position, int length_change);
  void apply_voice_gain(audio::PcmFrame& mix);
  void fade_long_concealment(bool is_concealed, audio::PcmFrame& mix);
  [[nodiscard]] SongPosition get_song_position() const;

  BackingTrack& backing_track_;
  BackingTrack* side_track_;
  ClientObserver& observer_;
  PlayoutSchedule schedule_;
  std::array<PayloadBuffer, PlayoutSchedule::kSlotCount> payloads_{};
  PlayedTimeline played_timeline_;
  audio::Decoder decoder_;
  int consecutive_concealed_count_ = 0;
  float voice_gain_ = 1;
  float target_voice_gain_ = 1;
  audio::TimeStretcher stretcher_;
  audio::SampleRing ring_{2048};
  /// With a `side_track_`, these get the same splices and indices as the two above.
  audio::TimeStretcher side_stretcher_;
  audio::SampleRing side_ring_{2048};
  double read_index_ = 0;
  double rate_ = 1;
  BufferedPeriod previous_period_;
  BufferedPeriod newest_period_;
  SongPosition last_position_;
};

}  // namespace cuckoo::client
