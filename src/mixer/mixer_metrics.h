#pragma once

#include <span>

#include "base/latency_histogram.h"
#include "mixer/realtime/room_view.h"
#include "mixer/realtime/thread_context.h"
#include "protocol/mixer_rpc.pb.h"

namespace cuckoo::mixer {

/// What the control thread counts.
struct ControlStatistics {
  void count_command(const Result<pb::RoomEvent>& outcome, Duration duration);
  /// Adds a room of which the mixer is the primary to the gauges.
  void count_room(const pb::RoomState& state, const RoomSnapshot& snapshot);

  uint64_t applied_commands = 0;
  uint64_t rejected_commands = 0;
  uint64_t unknown_commands = 0;
  uint64_t slow_commands = 0;
  LatencyHistogram command_latencies;
  uint64_t rooms_missing_standbys = 0;
  uint64_t rooms_near_deadline_cap = 0;
  uint64_t drifting_members = 0;
  Duration oldest_unfinished_take{};
};

void append_mixer_metrics(const pb::MixerLoad& load, const ControlStatistics& control,
                          std::span<const ThreadCounters> threads, Metrics& metrics);

}  // namespace cuckoo::mixer
