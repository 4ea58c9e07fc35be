#pragma once

#include <optional>

#include "harness/checker/faults.h"

namespace cuckoo::checker {

inline constexpr Duration kMaxGap = 300ms;

/// A fault on a room's primary, or a change of primary without one (a false takeover).
struct Failover {
  std::optional<uint32_t> fault_index;
  Duration start{};
  /// When the next primary sent its first mix frame. Empty if the primary did not change.
  std::optional<Duration> takeover_time;
  /// When another mixer sent its first mix frame, as a backup or as the next primary.
  std::optional<Duration> switch_time;
  /// The takeover, the end of the fault, or `start` if the fault lasts and nothing took over.
  Duration end{};
  /// The fault kept the primary's packets from the members.
  bool stops_media = false;
  /// The primary and all of its standbys were down, and the workload states a limit above kMaxGap.
  bool is_total_loss = false;

  /// A gap that overlaps this period is attributed to the failover.
  [[nodiscard]] Period get_period() const { return {start - 100ms, end + 1s}; }
  /// Whether a mix frame due at `time` is inside the failover, and so exempt from `timeliness`.
  /// A false takeover exempts nothing.
  [[nodiscard]] bool interrupts_mixing(Duration time, bool is_missing) const;
};

std::vector<Failover> find_failovers(const history::RoomHistory& room,
                                     const history::RunHistory& run);

/// Returns "unknown" for a mixer that no placement named.
std::string get_node_id(const history::RoomHistory& room, uint32_t mixer_id);

}  // namespace cuckoo::checker
