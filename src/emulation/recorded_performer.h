#pragma once

#include <map>
#include <vector>

#include "audio/interpolator.h"
#include "audio/opus_codec.h"
#include "emulation/virtual_member.h"

namespace cuckoo::emulation {

/// Sings a recording exactly in time with the backing track that it hears. In both recordings,
/// which may be empty, sample 0 is song position 0.
class RecordedPerformer : public Performer {
 public:
  RecordedPerformer(std::vector<float> voice, std::vector<float> backing);

  void sing_block(std::span<const client::SongPosition> positions,
                  std::span<float> microphone) override;
  void read_backing(int64_t position, std::span<float> samples) override;

 private:
  /// Padded with silence for the interpolator at both ends.
  std::vector<float> voice_;
  std::vector<float> backing_;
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
