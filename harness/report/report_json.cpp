#include "harness/report/report_json.h"

#include <fmt/core.h>

#include <cmath>

#include "harness/checker/host_stalls.h"
#include "harness/report/report.h"

namespace cuckoo::report {
namespace {

using checker::Summary;

/// Roles other than the mixer are provisioned for this CPU utilization.
constexpr double kTargetUtilization = 0.7;
constexpr size_t kListedRoomCount = 10;

double round_figure(double value) { return std::round(value * 1000) / 1000; }

double divide_or_zero(double dividend, double divisor) {
  return divisor > 0 ? round_figure(dividend / divisor) : 0;
}

Json describe_histogram(const checker::Histogram& histogram) {
  return {{"p50", round_figure(histogram.get_percentile_ms(0.5))},
          {"p99", round_figure(histogram.get_percentile_ms(0.99))},
          {"max", round_figure(histogram.get_percentile_ms(1))}};
}

Json describe_period(const checker::Quality& quality) {
  return {{"frames", quality.concealed.total},
          {"mix_lag_ms", describe_histogram(quality.lag)},
          {"concealed_percent", round_figure(quality.unscripted_concealed.get_percent())}};
}

Json describe_comparison(const checker::Comparison& comparison) {
  return {{"before", describe_period(comparison.before)},
          {"after", describe_period(comparison.after)}};
}

Json describe_checks(const Summary& summary) {
  Json checks;
  for (size_t index = 0; index < summary.checks.size(); ++index) {
    const checker::CheckResult& check = summary.checks[index];
    Json examples = Json::array();
    for (const auto& [time, text] : check.examples) {
      examples.push_back(time == 0s || time == history::kNever
                             ? text
                             : fmt::format("{:.3f} s: {}", to_seconds(time), text));
    }
    const char* status = check.case_count > 0 ? "passed" : "not exercised";
    checks[checker::kCheckNames[index]] = {
        {"cases", check.case_count},
        {"violations", check.violation_count},
        {"unjudged_under_bottleneck", check.unjudged_count},
        {"status", check.violation_count > 0 ? "failed" : status},
        {"examples", examples}};
  }
  return checks;
}

Json describe_group(const checker::GroupFigures& group) {
  const auto compute_kbit_s = [&](uint64_t byte_count) {
    return divide_or_zero(8 * static_cast<double>(byte_count),
                          static_cast<double>(group.member_milliseconds));
  };
  return {{"rooms_admitted", group.rooms_admitted},
          {"rooms_refused", group.rooms_refused},
          {"peak_singers", group.get_peak_singers()},
          {"frames_captured", group.frames_captured},
          {"frames_saved", group.frames_saved},
          {"frames_unread", group.frames_unread},
          {"takes_finished", group.takes_finished},
          {"alignment_error_ms", describe_histogram(group.alignment_error)},
          {"mix_lag_ms", describe_histogram(group.quality.lag)},
          {"failover_gap_ms", describe_histogram(group.failover_gap)},
          {"save_latency_ms", describe_histogram(group.save_latency)},
          {"finish_latency_ms", describe_histogram(group.finish_latency)},
          {"concealed_percent", round_figure(group.quality.concealed.get_percent())},
          {"takeovers", group.takeover_count},
          {"false_takeovers", group.false_takeover_count},
          {"rejoins", group.rejoin_count},
          {"uplink_kbit_s_per_member", compute_kbit_s(group.uplink_bytes)},
          {"downlink_kbit_s_per_member", compute_kbit_s(group.downlink_bytes)}};
}

/// Describes the 1% of admitted rooms for which `get_figure` is highest.
template <typename GetFigure>
Json describe_worst_rooms(const Summary& summary, GetFigure get_figure) {
  std::vector<checker::RoomFigures> rooms = summary.rooms;
  std::erase_if(rooms, [](const auto& room) { return room.room_id == 0; });
  std::ranges::stable_sort(rooms, std::greater(), get_figure);
  rooms.resize((rooms.size() + 99) / 100);
  double sum = 0;
  Json listed = Json::array();
  for (const checker::RoomFigures& room : rooms) {
    sum += get_figure(room);
    if (listed.size() == kListedRoomCount) continue;
    listed.push_back({{"room", room.room_index},
                      {"room_id", format_room_id(room.room_id)},
                      {"group", room.group_name},
                      {"seats", room.seat_count},
                      {"mix_lag_p99_ms", round_figure(room.lag_p99_ms)},
                      {"concealed_percent", round_figure(room.concealed.get_percent())}});
  }
  return {{"room_count", rooms.size()},
          {"mean", divide_or_zero(sum, static_cast<double>(rooms.size()))},
          {"rooms", listed}};
}

Json describe_faults(const Summary& summary) {
  Json faults = Json::array();
  for (uint32_t index = 0; index < summary.run.faults.size(); ++index) {
    const history::FaultRecord& fault = summary.run.faults[index];
    const checker::FaultFigures& figures = summary.faults.at(index);
    faults.push_back({{"action", fault.action},
                      {"target", fault.target},
                      {"nodes", fault.node_ids},
                      {"at_s", round_figure(to_seconds(fault.interval.start))},
                      {"fired", fault.has_fired},
                      {"rooms_hit", figures.room_count},
                      {"gap_ms", describe_histogram(figures.gap)},
                      {"long_round_trip_gap_ms", describe_histogram(figures.long_round_trip_gap)},
                      {"all_mixers_lost_gap_ms", describe_histogram(figures.recovery_gap)},
                      {"other_rooms", describe_comparison(figures.comparison)}});
  }
  return faults;
}

/// By mixer and 10 s window.
Json describe_timeliness(const Summary& summary) {
  Json mixers = Json::object();
  for (const auto& [node_id, windows] : summary.mix_windows) {
    for (const auto& [index, window] : windows) {
      mixers[node_id].push_back({{"start_s", index * 10},
                                 {"due", window.untimely.total},
                                 {"untimely", window.untimely.part},
                                 {"covered_by_stalls", window.covered_count},
                                 {"due_under_steal_cpu", window.unjudged.total},
                                 {"untimely_under_steal_cpu", window.unjudged.part}});
    }
  }
  return mixers;
}

Json describe_cpu_probes(const history::RunHistory& run) {
  Json probes = Json::array();
  for (const history::CpuProbeRecord& probe : run.cpu_probes) {
    const Duration stalled_time =
        checker::measure_stalled_time(probe, {Duration::min(), Duration::max()});
    probes.push_back({{"node", probe.node_id},
                      {"core", probe.core},
                      {"stalls", probe.stalls.size()},
                      {"stalled_ms", round_figure(to_milliseconds(stalled_time))},
                      {"steal_ms", to_milliseconds(probe.steal_time)},
                      {"confirmed", checker::is_probe_confirmed(probe)}});
  }
  return probes;
}

Json describe_efficiency(const history::RunHistory& run, const checker::GroupFigures& totals) {
  Json cpu_seconds = {{"mixer", 0}, {"store", 0}, {"coordinator", 0}, {"etcd", 0}};
  double server_seconds = 0;
  for (const auto& [role, seconds] : run.cpu_seconds) {
    if (cpu_seconds.contains(role)) server_seconds += seconds;
    cpu_seconds[role] = round_figure(seconds);
  }
  const double other_core_count = (server_seconds - cpu_seconds["mixer"].get<double>()) /
                                  to_seconds(run.duration) / kTargetUtilization;
  const auto singer_count = static_cast<double>(totals.get_peak_singers());
  return {{"cpu_seconds", cpu_seconds},
          {"singers_per_mixer_core", divide_or_zero(singer_count, run.mixer_core_count)},
          {"singers_per_server_core",
           divide_or_zero(singer_count, run.mixer_core_count + other_core_count)},
          {"server_cpu_us_per_singer_frame",
           divide_or_zero(server_seconds * 1e6, static_cast<double>(totals.frames_sent))}};
}

}  // namespace

Json build_json(const checker::Verdict& verdict) {
  const Summary& summary = verdict.summary;
  const history::RunHistory& run = summary.run;
  const checker::GroupFigures totals = summary.compute_totals();
  const char* result = verdict.get_exit_status() == 0 ? "passed" : "invalid";
  Json report = {{"valid", verdict.invalid_reasons.empty()},
                 {"mode", run.is_simulated ? "simulated" : "real"},
                 {"result", verdict.get_exit_status() == 1 ? "failed" : result},
                 {"invalid_reasons", verdict.invalid_reasons},
                 {"node_crashes", run.node_crashes},
                 {"workload", run.workload_name},
                 {"seed", run.seed},
                 {"duration_s", to_seconds(run.duration)},
                 {"advertised_seats", run.advertised_seats},
                 {"checks", describe_checks(summary)}};
  report.update(describe_group(totals));
  for (const auto& [key, lateness] :
       {std::pair("mix_lateness_ms", &summary.mix_lateness),
        {"mix_lateness_after_fault_ms", &summary.mix_lateness_after_fault}}) {
    report[key] = describe_histogram(*lateness);
    report[key]["p99.9"] = round_figure(lateness->get_percentile_ms(0.999));
  }
  report["timeliness"] = describe_timeliness(summary);
  report["cpu_probes"] = describe_cpu_probes(run);
  report["command_latency_ms"] = describe_histogram(summary.command_latency);
  report["failover_command_latency_ms"] = describe_histogram(summary.failover_command_latency);
  report["slow_etcd_command_latency_ms"] = describe_histogram(summary.slow_etcd_command_latency);
  checker::Histogram admission_latency;
  for (const checker::RoomFigures& room : summary.rooms) {
    const history::Interval request = room.admission.interval;
    admission_latency.add_value(history::to_timestamp(Duration(request.end) - request.start));
  }
  report["admission_latency_ms"] = describe_histogram(admission_latency);
  report["groups"] = Json::object();
  for (const auto& [name, group] : summary.groups) report["groups"][name] = describe_group(group);
  report["worst_1_percent_of_rooms"] = {
      {"mix_lag_p99_ms",
       describe_worst_rooms(summary, [](const auto& room) { return room.lag_p99_ms; })},
      {"concealed_percent", describe_worst_rooms(summary, [](const auto& room) {
         return room.concealed.get_percent();
       })}};
  report["faults"] = describe_faults(summary);
  report["drift"] = Json::object();
  for (const auto& [name, comparison] : summary.drift_cohorts) {
    report["drift"][name] = describe_comparison(comparison);
  }
  report["time_series"] = Json::array();
  for (const auto& [second, quality] : summary.time_series) {
    report["time_series"].emplace_back(describe_period(quality))["start_s"] = second;
  }
  report["load_generator"] = {
      {"frames", run.schedule_accuracy.frame_count},
      {"late_frames", run.schedule_accuracy.late_frame_count},
      {"max_lateness_ms", to_milliseconds(run.schedule_accuracy.max_lateness)}};
  uint64_t peak_memory_bytes = 0;
  for (const history::MemoryRecord& memory : run.mixer_memory) {
    peak_memory_bytes = std::max(peak_memory_bytes, memory.used_bytes);
  }
  report["peak_mixer_memory_bytes"] = peak_memory_bytes;
  report.update(describe_efficiency(run, totals));
  return report;
}

std::string format_json(const checker::Verdict& verdict) {
  return build_json(verdict).dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace cuckoo::report
