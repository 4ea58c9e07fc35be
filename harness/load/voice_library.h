#pragma once

#include <map>
#include <mutex>

#include "audio/opus_codec.h"
#include "harness/workload/workload.h"

namespace cuckoo::load {

/// Loops of markers::Voice, encoded with the client's settings, for singers without an audio path.
/// Thread-safe.
class VoiceLibrary {
 public:
  struct Frame {
    audio::Packet payload;
    bool is_voiced = false;
  };

  /// One singer's voice: a loop and a starting point in it.
  struct Track {
    std::span<const Frame> loop;
    size_t offset = 0;

    [[nodiscard]] const Frame& get_frame(uint32_t frame_index) const {
      return loop[(frame_index + offset) % loop.size()];
    }
  };

  /// Up to `singer_count` singers send different frames at each song position.
  VoiceLibrary(uint64_t seed, size_t singer_count);

  [[nodiscard]] size_t get_loop_count() const { return loop_count_; }
  /// Encodes the loop on first use. Singers 0 to get_loop_count() - 1 have one loop each.
  Track get_track(size_t singer_index, double activity, workload::OpusProfile profile = {});

 private:
  struct Loop {
    std::once_flag is_encoded;
    std::vector<Frame> frames;
  };

  uint64_t seed_;
  size_t loop_count_;
  std::mutex mutex_;
  std::map<std::tuple<size_t, double, workload::OpusProfile>, Loop> loops_;
};

}  // namespace cuckoo::load
