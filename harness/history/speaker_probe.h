#pragma once

#include <span>

#include "harness/history/records.h"

namespace cuckoo::history {

/// Measures markers in what leaves one client's speaker, at the times that the client claims to
/// play them: in every frame for a listener, and in every tenth for a singer.
class SpeakerProbe {
 public:
  SpeakerProbe(const RoomHistory& room, ClientHistory& client) : room_(room), client_(client) {}

  void add_output(Duration first_sample_time, std::span<const float> samples);

 private:
  void measure_playout(const PlayoutRecord& playout, int64_t sample_index, double rate);

  const RoomHistory& room_;
  ClientHistory& client_;
  std::vector<float> samples_;
  size_t next_playout_index_ = 0;
};

}  // namespace cuckoo::history
