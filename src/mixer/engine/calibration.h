#pragma once

#include <vector>

#include "audio/opus_codec.h"
#include "mixer/engine/mix_engine.h"

namespace cuckoo::engine {

struct CostScenario {
  /// Every member loops over these packets from its own offset. An empty one is a lost frame.
  std::span<const audio::Packet> packets;
  std::vector<size_t> room_sizes;
  size_t rooms_per_call = 0;
  int frame_count = 0;
};

/// Returns the time per member of each frame of `scenario`, in increasing order.
std::vector<Duration> measure_frame_costs(EngineKind kind, const CostScenario& scenario,
                                          const std::function<Duration()>& read_time);

}  // namespace cuckoo::engine
