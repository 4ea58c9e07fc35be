#include "harness/checker/failovers.h"

#include <set>

#include "harness/checker/client_view.h"

namespace cuckoo::checker {
namespace {

/// Reconnects to a room that was placed again are paced.
constexpr Duration kReconnectSpread = 5s;

/// The time for which one mixer held the room's highest epoch.
struct PrimaryTerm {
  uint32_t mixer_id = 0;
  Period period;
};

std::vector<PrimaryTerm> find_primary_terms(const history::RoomHistory& room) {
  std::map<uint64_t, history::Timestamp> first_departures;
  for (const history::ClientHistory& client : room.clients) {
    for (const history::MixRecord& mix : client.mixes) {
      if (mix.is_backup) continue;
      auto& time = first_departures.try_emplace(get_epoch(mix), history::kNever).first->second;
      time = std::min(time, mix.departure_time);
    }
  }
  std::vector<PrimaryTerm> terms;
  for (const auto& [epoch, time] : first_departures) {
    while (!terms.empty() && terms.back().period.start >= time) terms.pop_back();
    const auto mixer_id = static_cast<uint32_t>(epoch);
    if (terms.empty() || terms.back().mixer_id != mixer_id) {
      if (!terms.empty()) terms.back().period.end = time;
      terms.push_back({mixer_id, {time, time}});
    }
    terms.back().period.end = history::kNever;
  }
  // A freeze can hold up the room's very first mix.
  if (!terms.empty()) terms.front().period.start -= kMaxGap;
  return terms;
}

std::optional<Duration> find_first_backup(const history::RoomHistory& room, Period period) {
  std::optional<Duration> first_time;
  for (const history::ClientHistory& client : room.clients) {
    for (const history::MixRecord& mix : client.mixes) {
      if (mix.is_backup && period.contains(mix.departure_time))
        first_time = std::min<Duration>(first_time.value_or(period.end), mix.departure_time);
    }
  }
  return first_time;
}

bool are_all_mixers_down(const history::RoomHistory& room, const history::RunHistory& run,
                         Duration time) {
  const auto is_down = [&](const std::string& node_id) {
    return std::ranges::any_of(run.faults, [&](const history::FaultRecord& fault) {
      return disrupts_node(fault, node_id) && fault.action != "drain" &&
             Period(fault.interval).contains(time);
    });
  };
  const history::PlacementRecord* placement = nullptr;
  for (const history::PlacementRecord& candidate : room.placements) {
    if (candidate.time <= time) placement = &candidate;
  }
  if (placement == nullptr) return false;
  // A room that failed to replace a standby has lost all its mixers too, which must not exempt it.
  std::set<std::string> node_ids;
  for (const auto& [mixer_id, node_id] : room.mixer_nodes) node_ids.insert(node_id);
  return std::ranges::count_if(node_ids, is_down) >=
             std::clamp<ptrdiff_t>(std::ssize(node_ids), 2, 3) &&
         std::ranges::all_of(placement->mixer_ids,
                             [&](uint32_t id) { return is_down(get_node_id(room, id)); });
}

bool stops_media(const history::FaultRecord& fault) {
  return stops_node_media(fault) || fault.action == "hang_thread";
}

/// A fault on a standby that is mixing in place of the primary starts a failover too.
void add_backup_failures(const history::RoomHistory& room, const history::RunHistory& run,
                         std::vector<Failover>& failovers) {
  for (uint32_t index = 0; index < run.faults.size(); ++index) {
    const history::FaultRecord& fault = run.faults[index];
    const Period before(fault.interval.start - 2 * kFrameDuration, fault.interval.start);
    const auto is_hit = [&](const history::MixRecord& mix) {
      return mix.is_backup && before.contains(mix.departure_time) &&
             disrupts_node(fault, get_node_id(room, mix.mixer_id));
    };
    const auto has_hit_mix = [&](const history::ClientHistory& client) {
      return std::ranges::any_of(client.mixes, is_hit);
    };
    if (stops_media(fault) && std::ranges::any_of(room.clients, has_hit_mix))
      failovers.push_back(
          {.fault_index = index, .start = before.end, .end = before.end, .stops_media = true});
  }
}

}  // namespace

bool Failover::interrupts_mixing(Duration time, bool is_missing) const {
  if (!fault_index) return false;
  if (switch_time && std::chrono::abs(time - *switch_time) < kMaxGap) return true;
  // `failover_gap` limits the frames that are missing.
  if (is_missing && is_total_loss)
    return Period(start - kFrameDuration, end + kReconnectSpread).contains(time);
  return stops_media && (Period(start - kFrameDuration, start + kMaxGap).contains(time) ||
                         (is_missing && Period(start, end).contains(time)));
}

std::string get_node_id(const history::RoomHistory& room, uint32_t mixer_id) {
  const auto node = room.mixer_nodes.find(mixer_id);
  return node == room.mixer_nodes.end() ? "unknown" : node->second;
}

std::vector<Failover> find_failovers(const history::RoomHistory& room,
                                     const history::RunHistory& run) {
  std::vector<Failover> failovers;
  for (const PrimaryTerm& term : find_primary_terms(room)) {
    bool needs_cause = term.period.end != history::kNever;
    for (uint32_t index = 0; index < run.faults.size(); ++index) {
      const Period fault(run.faults[index].interval);
      if (!disrupts_node(run.faults[index], get_node_id(room, term.mixer_id)) ||
          !fault.overlaps(term.period)) {
        continue;
      }
      Failover failover{index, std::max(fault.start, term.period.start)};
      failover.stops_media = stops_media(run.faults[index]);
      failover.is_total_loss = run.expectations.max_gap_ms > to_milliseconds(kMaxGap) &&
                               are_all_mixers_down(room, run, failover.start);
      failover.end = fault.end == history::kNever ? failover.start : fault.end;
      if (needs_cause && (failover.is_total_loss || term.period.end < fault.end + 1s)) {
        failover.takeover_time = failover.end = term.period.end;
        needs_cause = false;
      }
      failover.switch_time =
          find_first_backup(room, {failover.start, std::min(fault.end, term.period.end)});
      if (!failover.switch_time) failover.switch_time = failover.takeover_time;
      failovers.push_back(failover);
    }
    if (needs_cause) {
      failovers.push_back(
          {.start = term.period.end, .takeover_time = term.period.end, .end = term.period.end});
    }
  }
  add_backup_failures(room, run, failovers);
  return failovers;
}

}  // namespace cuckoo::checker
