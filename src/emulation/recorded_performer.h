#pragma once

#include <limits>
#include <map>

#include "audio/interpolator.h"
#include "audio/opus_codec.h"
#include "audio/sample_source.h"
#include "emulation/virtual_member.h"

namespace cuckoo::emulation {

/// Sings a recording exactly in time with the backing track that it hears. In both recordings,
/// which may be empty, sample 0 is song position 0.
class RecordedPerformer : public Performer {
 public:
  RecordedPerformer(audio::SampleSource voice, audio::SampleSource backing)
      : voice_(std::move(voice)), backing_(std::move(backing)) {}
  RecordedPerformer(std::vector<float> voice, std::vector<float> backing)
      : RecordedPerformer(audio::make_sample_source(std::move(voice)),
                          audio::make_sample_source(std::move(backing))) {}

  void sing_block(std::span<const client::SongPosition> positions,
                  std::span<float> microphone) override;
  void read_backing(int64_t position, std::span<float> samples) override;

 private:
  void load_voice_window(int64_t start);

  audio::SampleSource voice_;
  audio::SampleSource backing_;
  /// The song position of the first sample of voice_window_.
  int64_t window_start_ = std::numeric_limits<int64_t>::max();
  std::array<float, 4096> voice_window_{};
};

/// The mix that a member played, concealment included, arranged by song position. Of a position
/// that was played twice it keeps the last pass.
class MixRecording {
 public:
  void add_frame(const client::PlayoutReport& report);

  [[nodiscard]] int64_t get_sample_count() const;
  /// Adds the mix from song position `position` on to `samples`.
  void add_to_samples(int64_t position, std::span<float> samples) const;

 private:
  Stamp previous_stamp_;
  std::map<int64_t, audio::PcmFrame> frames_;
};

}  // namespace cuckoo::emulation
