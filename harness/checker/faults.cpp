#include "harness/checker/faults.h"

#include <array>

namespace cuckoo::checker {
namespace {

/// The longest that a store needs both of its peers after disk damage or a power loss.
constexpr Duration kStoreComparisonTime = 5s;
/// The same after a restart beside two verified peers.
constexpr Duration kRestartComparisonTime = 500ms;

bool damages_disk(const history::FaultRecord& fault) {
  constexpr std::array kDamagingActions{"wipe", "restore_old_disk", "flip_bits", "truncate_file"};
  return std::ranges::count(kDamagingActions, fault.action) > 0;
}

}  // namespace

Duration find_last_store_loss(const history::RunHistory& run) {
  Duration time{};
  for (const history::FaultRecord& fault : run.faults) {
    const bool is_power_loss =
        fault.action == "kill" && fault.target.ends_with(":all") && fault.node_ids.size() > 1;
    if (disrupts_role(fault, history::NodeRole::kStore) &&
        (is_power_loss || damages_disk(fault) ||
         (fault.interval.end == history::kNever &&
          (fault.action == "kill" || fault.action == "pause")))) {
      time = std::max<Duration>(time, fault.interval.start);
    }
  }
  return time;
}

std::vector<Period> find_store_quorum_losses(const history::RunHistory& run) {
  std::vector<Period> losses;
  for (const history::FaultRecord& first : run.faults) {
    for (const history::FaultRecord& second : run.faults) {
      if (!disrupts_role(first, history::NodeRole::kStore) ||
          !disrupts_role(second, history::NodeRole::kStore) ||
          (first.node_ids.size() == 1 && first.node_ids == second.node_ids)) {
        continue;
      }
      const Period overlap(std::max(first.interval.start, second.interval.start),
                           std::min(first.interval.end, second.interval.end));
      if (overlap.start <= overlap.end) losses.push_back(overlap);
      const Duration comparison_time = damages_disk(first) || first.node_ids.size() > 1
                                           ? kStoreComparisonTime
                                           : kRestartComparisonTime;
      if ((damages_disk(first) || first.action == "kill") &&
          second.interval.end != history::kNever &&
          Period(first.interval).widen_by(0s, comparison_time).overlaps(second.interval)) {
        losses.emplace_back(overlap.start, second.interval.end);
      }
    }
  }
  return losses;
}

}  // namespace cuckoo::checker
