#include <fmt/core.h>

#include "harness/checker/checker.h"
#include "harness/checker/faults.h"

namespace cuckoo::checker {
namespace {

constexpr double kMaxUntimelyPercent = 0.1;
constexpr double kMaxLagRiseMs = 10;
constexpr double kMaxConcealmentRise = 0.2;
constexpr Duration kMaxAdmissionLatency = 1s;
constexpr Duration kSeatReleaseTime = 5s;

/// Adds a violation if `value` exceeds `limit`.
void evaluate_limit(CheckResult& check, Duration time, std::string_view quantity, double value,
                    double limit) {
  if (value <= limit) return;
  check.add_violation(history::to_timestamp(time), [&] {
    return fmt::format("{} is {:.6g}, above the limit of {:.6g}", quantity, value, limit);
  });
}

void evaluate_timeliness(Summary& summary) {
  CheckResult& check = summary.get_check(Check::kTimeliness);
  Share overall;
  for (const auto& [node_id, windows] : summary.mix_windows) {
    for (const auto& [index, window] : windows) {
      const Share untimely = window.untimely;
      overall = {overall.total + untimely.total, overall.part + untimely.part};
      evaluate_limit(
          check, index * 10s,
          fmt::format("{}: the percentage of {} mix frames due in 10 s that were not sent "
                      "within 5 ms",
                      node_id, untimely.total),
          untimely.get_percent(), kMaxUntimelyPercent);
    }
  }
  check.case_count += overall.total;
  if (check.violation_count > 0) {
    std::ranges::copy(summary.untimely_examples.examples, std::back_inserter(check.examples));
  }
  // A mixer that waits for missing frames is late more often when one is missing. The constant
  // allows for chance.
  const Share held_up = summary.held_up_mixes;
  const Share others{overall.total - held_up.total, overall.part - held_up.part};
  evaluate_limit(summary.get_check(Check::kConcealment), 0s,
                 "the number of late mixes among those that lacked a frame",
                 static_cast<double>(held_up.part),
                 3 + (2 * others.get_percent() + 0.1) / 100 * static_cast<double>(held_up.total));
}

void evaluate_comparison(CheckResult& check, Duration time, std::string_view name,
                         const Comparison& comparison, std::initializer_list<int> lag_percentiles) {
  const auto& [before, after] = comparison;
  if (before.lag.count == 0) return;
  for (const int percentile : lag_percentiles) {
    const double baseline_ms = before.lag.get_percentile_ms(percentile / 100.0);
    evaluate_limit(check, time, fmt::format("{}: lag p{} in ms", name, percentile),
                   after.lag.get_percentile_ms(percentile / 100.0), baseline_ms + kMaxLagRiseMs);
  }
  evaluate_limit(check, time,
                 fmt::format("{}: the concealed percentage of {} frames", name,
                             after.unscripted_concealed.total),
                 after.unscripted_concealed.get_percent(),
                 before.unscripted_concealed.get_percent() + kMaxConcealmentRise);
}

/// Whether open rooms hold at least 90% of the advertised seats at `time`.
bool is_cluster_full(const Summary& summary, Duration time) {
  uint64_t seat_count = 0;
  for (const RoomFigures& room : summary.rooms) {
    if (room.room_id != 0 && room.admission.interval.end <= time && time < room.close_time)
      seat_count += room.seat_count;
  }
  return seat_count * 10 >= uint64_t{summary.run.advertised_seats} * 9;
}

void evaluate_comparisons(Summary& summary) {
  for (const auto& [name, comparison] : summary.drift_cohorts) {
    evaluate_comparison(summary.get_check(Check::kDrift), summary.run.duration, name, comparison,
                        {50});
  }
  CheckResult& isolation = summary.get_check(Check::kStoreIsolation);
  for (uint32_t index = 0; index < summary.run.faults.size(); ++index) {
    const history::FaultRecord& fault = summary.run.faults[index];
    const Comparison& comparison = summary.faults[index].comparison;
    const std::string name = fault.action + " " + fault.target;
    const uint64_t case_count =
        comparison.before.lag.count > 0 ? comparison.after.concealed.total : 0;
    if (fault.role == history::NodeRole::kMixer) {
      CheckResult& survivors = summary.get_check(Check::kSurvivors);
      evaluate_comparison(survivors, fault.interval.start, name, comparison, {50, 99});
      // Any mixer fault is judged, but only a failover in a full cluster gives cases.
      if (summary.faults[index].room_count > 0 && is_cluster_full(summary, fault.interval.start)) {
        survivors.case_count += case_count;
        survivors.is_required |= comparison.before.concealed.total > 0;
      }
    } else {
      isolation.case_count += case_count;
      evaluate_comparison(isolation, fault.interval.start, name, comparison, {99});
    }
  }
  for (const history::MemoryRecord& memory : summary.run.mixer_memory) {
    evaluate_limit(isolation, memory.time, memory.node_id + ": memory in MB",
                   static_cast<double>(memory.used_bytes) / 1e6,
                   static_cast<double>(memory.cap_bytes) / 1e6);
  }
}

void evaluate_latencies(Summary& summary, const GroupFigures& totals) {
  CheckResult& lag = summary.get_check(Check::kLag);
  lag.case_count += totals.quality.concealed.total;
  evaluate_limit(lag, 0s, "lag p99 in ms", totals.quality.lag.get_percentile_ms(0.99),
                 summary.run.expectations.max_mix_lag_p99_ms);
  const Share concealed = summary.run.expectations.excludes_client_outages
                              ? summary.connected_concealed
                              : totals.quality.concealed;
  evaluate_limit(lag, 0s, "the concealed percentage", concealed.get_percent(),
                 summary.run.expectations.max_concealed_percent);
  CheckResult& order = summary.get_check(Check::kCommandOrder);
  evaluate_limit(order, 0s, "command latency p99 in ms",
                 summary.command_latency.get_percentile_ms(0.99), 1000);
  evaluate_limit(order, 0s, "command latency p99 across failovers in ms",
                 summary.failover_command_latency.get_percentile_ms(0.99), 2000);
  evaluate_limit(order, 0s, "command latency p99 with a slow etcd disk in ms",
                 summary.slow_etcd_command_latency.get_percentile_ms(0.99),
                 summary.run.expectations.max_slow_etcd_command_ms);
  evaluate_limit(summary.get_check(Check::kAllSaved), 0s, "save latency p99 without faults in ms",
                 summary.fault_free_save_latency.get_percentile_ms(0.99), 1000);
}

/// Returns the seats that admitted rooms may hold from each time on.
std::map<Duration, int64_t> compute_occupancy(const std::vector<RoomFigures>& rooms) {
  std::map<Duration, int64_t> occupancy{{Duration::min(), 0}};
  for (const RoomFigures& room : rooms) {
    if (room.room_id == 0) continue;
    occupancy[room.admission.interval.start] += room.seat_count;
    occupancy[room.close_time + kSeatReleaseTime] -= room.seat_count;
  }
  int64_t seat_count = 0;
  for (auto& [time, change] : occupancy) change = seat_count += change;
  return occupancy;
}

/// Whether every coordinator was dead, frozen or cut off, so that nothing could receive `request`.
bool has_no_receiver(const history::RunHistory& run, Period request) {
  return std::ranges::any_of(run.faults, [&](const history::FaultRecord& fault) {
    return fault.target == "coordinator:all" && fault.node_ids.size() > 1 &&
           (fault.action == "pause" || fault.action == "kill" || fault.is_cut_from_clients) &&
           Period(fault.interval).overlaps({request.start, request.start + kMaxAdmissionLatency});
  });
}

void evaluate_admission(Summary& summary, const GroupFigures& totals) {
  const history::RunHistory& run = summary.run;
  CheckResult& check = summary.get_check(Check::kAdmission);
  const std::map<Duration, int64_t> occupancy = compute_occupancy(summary.rooms);
  for (const RoomFigures& room : summary.rooms) {
    ++check.case_count;
    const Period request(room.admission.interval);
    if (!has_no_receiver(run, request)) {
      evaluate_limit(check, request.start,
                     fmt::format("room {}: the time to an answer in ms", room.room_index),
                     to_milliseconds(request.end - request.start),
                     to_milliseconds(kMaxAdmissionLatency));
    }
    const int64_t seat_count = std::prev(occupancy.upper_bound(request.end))->second;
    const int64_t capacity = run.advertised_seats;
    if (room.room_id == 0 && is_cluster_healthy(run, request) && seat_count * 10 < capacity * 9 &&
        seat_count + room.seat_count <= capacity) {
      check.add_violation(room.admission.interval.start, [&] {
        return fmt::format("room {} was refused with code {} while {} of {} seats were taken",
                           room.room_index, room.admission.error_code, seat_count, capacity);
      });
    }
  }
  if (totals.rooms_refused < run.expectations.min_refused_rooms ||
      totals.rooms_refused > run.expectations.max_refused_rooms) {
    check.add_violation(0s, [&] {
      return fmt::format("{} rooms were refused; the workload expects {} to {}",
                         totals.rooms_refused, run.expectations.min_refused_rooms,
                         run.expectations.max_refused_rooms);
    });
  }
}

void evaluate_admitted_rooms(Summary& summary) {
  CheckResult& check = summary.get_check(Check::kAdmission);
  const bool was_full =
      std::ranges::any_of(compute_occupancy(summary.rooms), [&](const auto& entry) {
        return entry.second * 10 > int64_t{summary.run.advertised_seats} * 9;
      });
  if (was_full && check.violation_count == 0 &&
      std::ranges::any_of(summary.checks, &CheckResult::violation_count)) {
    check.add_violation(0s, [] { return "rooms admitted to a full cluster failed another check"; });
  }
}

/// Whether `timeliness` alone is violated, and would hold without the mixes that stalls cover.
bool is_only_stalled(const Summary& summary) {
  uint64_t violation_count = 0;
  for (const CheckResult& check : summary.checks) violation_count += check.violation_count;
  uint64_t covered_window_count = 0;
  for (const auto& [node_id, windows] : summary.mix_windows) {
    for (const auto& [index, window] : windows) {
      const Share uncovered{window.untimely.total, window.untimely.part - window.covered_count};
      if (window.untimely.get_percent() > kMaxUntimelyPercent &&
          uncovered.get_percent() <= kMaxUntimelyPercent)
        ++covered_window_count;
    }
  }
  return violation_count > 0 && violation_count == covered_window_count;
}

void evaluate_coverage(Summary& summary) {
  for (const Check check : {Check::kMixComplete, Check::kTimeliness, Check::kLag, Check::kMonotonic,
                            Check::kCommandOrder, Check::kSeekPosition, Check::kExactlyOnce,
                            Check::kAllSaved, Check::kAdmission}) {
    summary.get_check(check).is_required = true;
  }
  summary.get_check(Check::kSavedDurable).is_required = find_last_store_loss(summary.run) > 0s;
  for (CheckResult& check : summary.checks) {
    if (check.is_required && check.case_count == 0) {
      check.add_violation(0s, [] { return "no cases, although the workload should give some"; });
    }
  }
}

std::vector<std::string> find_invalid_reasons(const Summary& summary) {
  const history::RunHistory& run = summary.run;
  std::vector<std::string> reasons = run.harness_errors;
  for (const history::FaultRecord& fault : run.faults) {
    if (!fault.has_fired) {
      reasons.push_back(fmt::format("the fault {} {} did not fire", fault.action, fault.target));
    }
  }
  if (run.schedule_accuracy.late_frame_count * 1000 > run.schedule_accuracy.frame_count) {
    reasons.push_back(fmt::format("the load generator sent {} of {} frames more than 5 ms late",
                                  run.schedule_accuracy.late_frame_count,
                                  run.schedule_accuracy.frame_count));
  }
  if (summary.shard_indexes.size() != run.shard_count) {
    reasons.push_back(fmt::format("only {} of {} shards were checked", summary.shard_indexes.size(),
                                  run.shard_count));
  }
  return reasons;
}

}  // namespace

int Verdict::get_exit_status() const {
  if (summary.unconditional_violation_count > 0 || !summary.run.node_crashes.empty()) return 1;
  if (!invalid_reasons.empty()) return 3;
  return std::ranges::any_of(summary.checks, &CheckResult::violation_count) ? 1 : 0;
}

int combine_exit_statuses(const std::vector<int>& exit_statuses) {
  if (std::ranges::count(exit_statuses, 1) > 0) return 1;
  return 2 * std::ranges::count(exit_statuses, 0) > std::ssize(exit_statuses) ? 0 : 3;
}

Verdict compute_verdict(Summary summary) {
  const GroupFigures totals = summary.compute_totals();
  evaluate_timeliness(summary);
  evaluate_comparisons(summary);
  evaluate_latencies(summary, totals);
  evaluate_admission(summary, totals);
  evaluate_coverage(summary);
  std::vector<std::string> invalid_reasons = find_invalid_reasons(summary);
  if (is_only_stalled(summary)) {
    invalid_reasons.emplace_back(
        "`timeliness` was missed only while the host stalled a mixer's CPU");
  }
  evaluate_admitted_rooms(summary);
  return {std::move(summary), std::move(invalid_reasons)};
}

}  // namespace cuckoo::checker
