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
  /// The first frames, which are not reported: they have no earlier frame to conceal from.
  int warm_up_frame_count = 0;
};

/// Returns the time per member of each frame of `scenario`, in increasing order.
std::vector<Duration> measure_frame_costs(EngineKind kind, const CostScenario& scenario,
                                          const std::function<Duration()>& read_time);

/// Times the most expensive traffic of the standard codec profile: everyone singing loudly in rooms
/// of eight, and for kMdct 10% loss. That is the price of any seat, because a duet is nearly free
/// only until a gain changes or a listener joins.
class CostProbe {
 public:
  explicit CostProbe(EngineKind kind);

  /// Returns the CPU time per member-frame of the fastest of a few frames. Takes about 10 ms.
  [[nodiscard]] Duration measure_member_cost(
      const std::function<Duration()>& read_thread_cpu_time) const;

 private:
  EngineKind kind_;
  std::vector<audio::Packet> packets_;
};

}  // namespace cuckoo::engine
