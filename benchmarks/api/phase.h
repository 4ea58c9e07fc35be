#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace cuckoo::benchmarks {

/// The rooms of a phase's burst open, stop or start evenly over this time from the phase's start.
inline constexpr Duration kBurstDuration = 10s;

enum class EtcdAction { kKillFollower, kKillLeader, kRestartMembers };

/// A period in which songs are `speedup` times shorter, and commands as many times more frequent.
struct Phase {
  std::string text;
  double speedup = 1;
  Time start_time;
  Time end_time;
  /// Rooms that are added in a burst.
  uint32_t opened_room_count = 0;
  /// Rooms a second that arrive throughout the phase, sing one short song, and close.
  uint32_t visit_rate = 0;
  /// The rooms with an index below this stop their song in a burst, and start no other. They start
  /// in a burst when a later phase lowers it.
  uint32_t stopped_room_count = 0;
  /// Performed in order at `start_time`.
  std::vector<EtcdAction> etcd_actions;
};

/// Parses `SPEEDUP:SECONDS[:ACTION...]` texts. The times count from Time().
Result<std::vector<Phase>> parse_phases(const std::vector<std::string>& texts);

}  // namespace cuckoo::benchmarks
