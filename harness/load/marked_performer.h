#pragma once

#include "emulation/virtual_member.h"
#include "harness/markers/voice.h"

namespace cuckoo::load {

/// Sings a marked voice in time with what it hears or, as a listener, has a marked backing track.
class MarkedPerformer final : public emulation::Performer {
 public:
  using SpeakerHandler = std::function<void(std::span<const float> samples, Time heard_at)>;

  MarkedPerformer(uint64_t voice_seed, bool is_singer, double activity, SpeakerHandler handler);

  /// The seat selects the marker's band. The performer is silent until it has one.
  void take_seat(size_t seat_index) { voice_.emplace(voice_seed_, seat_index, activity_); }
  [[nodiscard]] bool is_voiced(uint32_t frame_index) const {
    return voice_ && voice_->is_voiced(frame_index);
  }

  void sing_block(std::span<const client::SongPosition> positions,
                  std::span<float> microphone) override;
  void read_backing(int64_t position, std::span<float> samples) override;
  void hear_block(std::span<const client::SongPosition> /*positions*/,
                  std::span<const float> speaker, Time heard_at) override {
    speaker_handler_(speaker, heard_at);
  }

 private:
  uint64_t voice_seed_;
  bool is_singer_;
  double activity_;
  SpeakerHandler speaker_handler_;
  std::optional<markers::Voice> voice_;
};

}  // namespace cuckoo::load
