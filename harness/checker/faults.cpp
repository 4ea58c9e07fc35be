#include "harness/checker/faults.h"

#include <array>
#include <utility>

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

bool hit_different_stores(const history::FaultRecord& first, const history::FaultRecord& second) {
  return disrupts_role(first, history::NodeRole::kStore) &&
         disrupts_role(second, history::NodeRole::kStore) &&
         (first.node_ids.size() != 1 || first.node_ids != second.node_ids);
}

/// Whether `restart` leaves a store unverified, and `peer_fault` takes a peer from it in
/// `unverified_period`. A permanent fault does not count, because its takes would never be read.
bool delays_comparison(const history::FaultRecord& restart, const history::FaultRecord& peer_fault,
                       Period unverified_period) {
  return (damages_disk(restart) || restart.action == "kill") &&
         hit_different_stores(restart, peer_fault) && peer_fault.interval.end != history::kNever &&
         unverified_period.overlaps(peer_fault.interval);
}

/// Returns the period from `restart` until its stores have had all their peers for one comparison.
Period find_unverified_period(const history::RunHistory& run, const history::FaultRecord& restart) {
  const Duration comparison_time = damages_disk(restart) || restart.node_ids.size() > 1
                                       ? kStoreComparisonTime
                                       : kRestartComparisonTime;
  Period period = Period(restart.interval).widen_by(0s, comparison_time);
  for (Duration previous_end{}; std::exchange(previous_end, period.end) != period.end;) {
    for (const history::FaultRecord& peer_fault : run.faults) {
      if (delays_comparison(restart, peer_fault, period))
        period.end = std::max<Duration>(period.end, peer_fault.interval.end + comparison_time);
    }
  }
  return period;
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
    const Period unverified_period = find_unverified_period(run, first);
    for (const history::FaultRecord& second : run.faults) {
      if (!hit_different_stores(first, second)) continue;
      const Period overlap(std::max(first.interval.start, second.interval.start),
                           std::min(first.interval.end, second.interval.end));
      if (overlap.start <= overlap.end) losses.push_back(overlap);
      if (delays_comparison(first, second, unverified_period))
        losses.emplace_back(overlap.start, second.interval.end);
    }
  }
  return losses;
}

}  // namespace cuckoo::checker
