// Scenarios that state a looser limit than the promised one, judged at the promised value.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "harness/checker/checker.h"
#include "harness/simulated_testbed/simulate.h"
#include "harness/workload/workload_file.h"

namespace cuckoo::random_faults {
namespace {

constexpr double kPromisedGapMs = 300;
constexpr double kDefaultConcealedPercent = 3;

workload::Workload load_small_workload(const std::string& name,
                                       std::vector<std::string> overrides = {}) {
  overrides.insert(overrides.begin(), "cluster.thread_seat_limit=40");
  workload::Workload workload = *workload::load_workload("workloads/" + name + ".toml", overrides);
  for (workload::RoomGroup& group : workload.rooms) group.audio_fraction = 0;
  return workload;
}

checker::Summary summarize_simulation(const workload::Workload& workload) {
  return checker::summarize_history(*simulator::simulate_workload(workload), 1);
}

double get_longest_gap_ms(const checker::Summary& summary) {
  const checker::Histogram gaps = summary.compute_totals().failover_gap;
  EXPECT_GT(gaps.count, 0);
  return gaps.get_percentile_ms(1);
}

/// Passes while the open bug `bug_id` makes `value` exceed `limit`, and fails once it is fixed.
void expect_known_miss(const char* bug_id, double value, double limit) {
  std::cout << bug_id << ": " << value << ", with a limit of " << limit << '\n';
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(value, limit) << bug_id, bug_id);
}

TEST(SlowPromisedLimitTest, GapOfARoomWhoseMixersAreCutOff) {
  EXPECT_LE(get_longest_gap_ms(summarize_simulation(
                load_small_workload("faults/room-mixers-cut-off", {"duration_s=32"}))),
            kPromisedGapMs);
}

TEST(SlowPromisedLimitTest, ConcealmentBeyondWhatTheScriptedLinksLose) {
  for (const char* name : {"faults/client-stalls", "faults/client-suspend",
                           "faults/client-long-absences", "lossy", "worst-case"}) {
    const checker::Share concealed = summarize_simulation(load_small_workload(name))
                                         .compute_totals()
                                         .quality.unscripted_concealed;
    EXPECT_GT(concealed.total, 0) << name;
    EXPECT_LE(concealed.get_percent(), kDefaultConcealedPercent) << name;
  }
}

TEST(SlowPromisedLimitTest, LagBeyondAScriptedDeviceLatency) {
  const workload::Workload workload = load_small_workload("faults/client-device-changes");
  constexpr double kScriptedLatencyMs = 270;
  EXPECT_LE(summarize_simulation(workload).compute_totals().quality.lag.get_percentile_ms(0.99),
            250 + kScriptedLatencyMs);
}

TEST(SlowExpectedFailureTest, Miss10RoomThatLosesAllItsMixers) {
  for (const char* name : {"faults/room-loses-all-mixers", "faults/power-loss"}) {
    const checker::Summary summary = summarize_simulation(load_small_workload(name));
    expect_known_miss("MISS-10", get_longest_gap_ms(summary), kPromisedGapMs);
    double concealed_percent = 0;
    for (const checker::RoomFigures& room : summary.rooms)
      concealed_percent = std::max(concealed_percent, room.concealed.get_percent());
    expect_known_miss("MISS-10", concealed_percent, kDefaultConcealedPercent);
  }
}

TEST(SlowExpectedFailureTest, Miss9MemberWhoReturnsWithoutASeat) {
  const auto history = simulator::simulate_workload(
      load_small_workload("faults/client-long-absences", {"client_events[0].fraction=0.6"}));
  double longest_wait_ms = 0;
  for (const history::RoomHistory& room : history->rooms) {
    for (const history::ClientHistory& client : room.clients) {
      if (client.joins.size() < 2) continue;
      const history::Timestamp return_time = client.client_events.at(0).interval.end;
      const auto mix = std::ranges::find_if(client.mixes, [&](const history::MixRecord& record) {
        return record.departure_time > return_time;
      });
      if (mix == client.mixes.end()) continue;
      longest_wait_ms =
          std::max(longest_wait_ms, to_milliseconds(mix->departure_time - return_time));
    }
  }
  expect_known_miss("MISS-9", longest_wait_ms, kPromisedGapMs);
}

TEST(SlowExpectedFailureTest, Miss35ConcealmentOfAFullClusterUnderStolenCpu) {
  workload::Workload workload = load_small_workload(
      "reference", {"cluster.mixers=4", "cluster.thread_seat_limit=60", "duration_s=36"});
  workload.faults.clear();
  for (const auto action : {workload::FaultAction::kStealCpu, workload::FaultAction::kSlowCpu}) {
    workload.faults.push_back(
        {.at_s = 18, .target = "mixer:all", .duration_s = 20, .cpu_load = 0.6});
    workload.faults.back().action = action;
  }
  expect_known_miss("MISS-35",
                    summarize_simulation(workload).compute_totals().quality.concealed.get_percent(),
                    1);
}

TEST(SlowExpectedFailureTest, Miss36CommandsWithASlowEtcdDisk) {
  const checker::Summary summary =
      summarize_simulation(load_small_workload("faults/etcd-commit-timeouts"));
  expect_known_miss("MISS-36", summary.slow_etcd_command_latency.get_percentile_ms(0.99), 1000);
}

TEST(SlowExpectedFailureTest, Miss37TimelinessOfSlowMixers) {
  const checker::Summary summary = summarize_simulation(load_small_workload(
      "faults/mixer-slow", {"faults[0].target='mixer:all'", "faults[0].cpu_load=1.2"}));
  double untimely_percent = 0;
  for (const auto& [node_id, windows] : summary.mix_windows) {
    for (const auto& [index, window] : windows)
      untimely_percent = std::max(untimely_percent, window.untimely.get_percent());
  }
  expect_known_miss("MISS-37", untimely_percent, 0.1);
}

TEST(SlowExpectedFailureTest, Miss39GapBehindADelaySpikeThatDrainsSlowly) {
  workload::Workload workload =
      load_small_workload("faults/mixer-slow", {"rooms[0].capacity_fraction=0.3"});
  workload.faults.clear();
  // As on a rural 5G link, the delay jumps by 280 ms, and falls by half a frame with each frame.
  emulation::DelayTrace trace(500, 0);
  for (int delay_ms = 280; delay_ms > 0; delay_ms -= 10)
    trace.push_back(static_cast<float>(delay_ms));
  workload.links.at("home").trace = std::make_shared<emulation::DelayTrace>(trace);
  expect_known_miss("MISS-39", get_longest_gap_ms(summarize_simulation(workload)), kPromisedGapMs);
}

}  // namespace
}  // namespace cuckoo::random_faults
