#pragma once

#include <span>

#include "harness/history/recorder.h"

namespace cuckoo::history {

/// Measures markers in what leaves one client's speaker, at the times that the client claims to
/// play them: in every frame for a listener, and in every tenth for a singer.
class SpeakerProbe {
 public:
  SpeakerProbe(const RoomHistory& room, ClientHistory& client) : room_(room), client_(client) {}

  /// Call once for each of the client's playouts.
  void add_layout(PlayoutLayout layout) { layouts_.push_back(layout); }
  void add_output(Duration first_sample_time, std::span<const float> samples);

 private:
  /// Returns where the stamp's position of playout `index` is in `samples_`.
  [[nodiscard]] int64_t get_sample_index(size_t index) const;
  [[nodiscard]] double measure_playout_rate(size_t index) const;
  /// Returns five frames around playout `index`, with every time stretch undone. Samples that a
  /// stretch removed or that are yet to come are zero.
  [[nodiscard]] std::vector<float> extract_frames(size_t index, double rate) const;
  void measure_playout(size_t index);

  const RoomHistory& room_;
  ClientHistory& client_;
  std::vector<PlayoutLayout> layouts_;
  std::vector<float> samples_;
  /// The first sample of the newest block.
  int64_t block_index_ = 0;
  Duration block_time_{};
  size_t next_playout_index_ = 0;
};

}  // namespace cuckoo::history
