#pragma once

#include <algorithm>

#include "harness/history/records.h"

// Questions about the faults of a run.

namespace cuckoo::checker {

/// A half-open period of true time. Unlike history::Interval, it does not overflow when widened.
struct Period {
  Duration start{};
  Duration end{};

  Period() = default;
  Period(Duration start_time, Duration end_time) : start(start_time), end(end_time) {}
  Period(history::Interval interval) : start(interval.start), end(interval.end) {}

  [[nodiscard]] bool contains(Duration time) const { return start <= time && time < end; }
  [[nodiscard]] bool overlaps(Period other) const {
    return start <= other.end && other.start < end;
  }
  [[nodiscard]] Period widen_by(Duration before, Duration after) const {
    return {start - before, end + after};
  }
};

/// The time that a node is given to rejoin the cluster after a fault is undone.
inline constexpr Duration kNodeRecoveryTime = 5s;

/// False for actions that leave the node in service.
inline bool is_disruptive(const history::FaultRecord& fault) {
  return fault.has_fired && fault.action != "jump_clock" && fault.action != "copy_disk";
}

inline bool disrupts_role(const history::FaultRecord& fault, history::NodeRole role) {
  return fault.role == role && is_disruptive(fault);
}

inline bool disrupts_node(const history::FaultRecord& fault, std::string_view node_id) {
  return is_disruptive(fault) && std::ranges::count(fault.node_ids, node_id) > 0;
}

/// A death, a freeze, or a partition from the clients, which hit all mix threads of a node.
inline bool stops_node_media(const history::FaultRecord& fault) {
  return fault.is_cut_from_clients || fault.action == "kill" || fault.action == "wipe" ||
         fault.action == "pause";
}

inline bool is_cluster_healthy(const history::RunHistory& run, Period period) {
  return std::ranges::none_of(run.faults, [&](const history::FaultRecord& fault) {
    return is_disruptive(fault) &&
           Period(fault.interval).widen_by(0s, kNodeRecoveryTime).overlaps(period);
  });
}

/// Returns when a store last lost its data for good, or all stores lost power. Returns 0 if never.
Duration find_last_store_loss(const history::RunHistory& run);

/// Returns the periods in which two or more stores were disrupted, so that saving may have stopped.
/// A store with a damaged disk stays disrupted until a peer that it could not compare with returns.
std::vector<Period> find_store_quorum_losses(const history::RunHistory& run);

}  // namespace cuckoo::checker
