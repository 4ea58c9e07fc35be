#pragma once

#include <cmath>

#include "audio/analysis.h"
#include "audio/signal.h"
#include "audio/synthetic_voice.h"
#include "mixer/engine/offline_room.h"

// Test support.
namespace cuckoo::engine {

using Samples = std::vector<float>;
using Stream = std::vector<audio::Packet>;

inline constexpr size_t kTestFrames = 80;
inline constexpr float kToneAmplitude = 0.25F;
/// For audio::measure_discontinuity. Cutting a tone off measures up to kToneAmplitude.
inline constexpr float kClickThreshold = kToneAmplitude / 10;

inline std::vector<Samples> synthesize_voices(size_t count, float peak = 0.15F,
                                              int frame_count = kTestFrames) {
  std::vector<Samples> voices(count);
  for (size_t i = 0; i < count; ++i) voices[i] = audio::synthesize_voice(i, frame_count, peak);
  return voices;
}

inline std::vector<Samples> synthesize_tones(size_t count) {
  std::vector<Samples> tones(count);
  for (size_t i = 0; i < count; ++i) {
    tones[i] = audio::synthesize_tone(163 + 74 * static_cast<double>(i),
                                      kTestFrames * kFrameSamples, kToneAmplitude);
  }
  return tones;
}

inline std::span<const float> get_frames(const Samples& samples, size_t first, size_t count) {
  return std::span(samples).subspan(first * kFrameSamples, count * kFrameSamples);
}

inline float measure_rms(std::span<const float> samples) {
  return std::sqrt(audio::compute_dot_product(samples, samples) /
                   static_cast<float>(samples.size()));
}

/// An engine with one room, whose members send the given voices.
class TestRoom {
 public:
  TestRoom(EngineKind kind, std::vector<Samples> voices,
           const audio::EncoderSettings& settings = audio::kUplinkEncoderSettings)
      : voices_(std::move(voices)),
        engine_(create_mix_engine(kind, voices_.size())),
        room_(*engine_, voices_.size()),
        downlinks_(voices_.size()) {
    for (const Samples& voice : voices_) uplinks_.push_back(audio::encode_stream(voice, settings));
    for (MemberJob& member : room_.get_members()) member.input_state = InputState::kPresent;
  }

  MemberJob& get_member(size_t index) { return room_.get_members()[index]; }
  float get_level_db(size_t index) {
    return engine_->get_input_level_db(get_member(index).channel);
  }
  Stream& get_uplink(size_t index) { return uplinks_[index]; }
  const Stream& get_downlink(size_t index) { return downlinks_[index]; }

  /// Returns the result of the last frame. Members that are kAbsent stay so.
  RoomJob mix_until(size_t frame_count) {
    RoomJob job;
    for (size_t frame = downlinks_[0].size(); frame < frame_count; ++frame) {
      for (size_t i = 0; i < voices_.size(); ++i) {
        if (get_member(i).input_state != InputState::kAbsent)
          room_.set_input(i, uplinks_[i][frame]);
      }
      job = room_.mix_frame();
      for (size_t i = 0; i < voices_.size(); ++i) downlinks_[i].push_back(room_.get_output(i));
    }
    return job;
  }

  void reopen_channels() {
    for (MemberJob& member : room_.get_members()) {
      engine_->close_channel(member.channel);
      member.channel = engine_->open_channel().value();
    }
  }

  /// Returns what a member heard, without the codec's and the engine's delay.
  [[nodiscard]] Samples decode_output(size_t index) const {
    const Samples samples = audio::decode_stream(downlinks_[index]);
    return {samples.begin() + audio::kCodecDelaySamples + engine_->get_delay_samples(),
            samples.end()};
  }

  /// Compares what a member heard with the sum of the other voices.
  double measure_snr_db(size_t index, size_t first_frame = 0,
                        size_t frame_count = kTestFrames - 1) {
    Samples sum(voices_[0].size());
    for (size_t singer = 0; singer < voices_.size(); ++singer) {
      const MemberJob& member = get_member(singer);
      if (singer == index || member.input_state == InputState::kAbsent) continue;
      for (size_t i = 0; i < sum.size(); ++i) sum[i] += member.gain * voices_[singer][i];
    }
    return audio::measure_snr_db(get_frames(sum, first_frame, frame_count),
                                 get_frames(decode_output(index), first_frame, frame_count));
  }

 private:
  std::vector<Samples> voices_;
  std::unique_ptr<MixEngine> engine_;
  OfflineRoom room_;
  std::vector<Stream> uplinks_;
  std::vector<Stream> downlinks_;
};

}  // namespace cuckoo::engine
