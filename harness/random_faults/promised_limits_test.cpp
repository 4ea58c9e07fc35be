// Scenarios that state a looser limit than the promised one, judged at the promised value.

#include <gtest/gtest.h>

#include "harness/checker/checker.h"
#include "harness/random_faults/random_workload.h"
#include "harness/random_faults/seed_runner.h"
#include "harness/simulated_testbed/simulate.h"
#include "harness/workload/workload_file.h"
#include "tests/known_issue.h"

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

/// Returns the highest value of `share` among all mixers and windows of 10 s.
double get_max_late_percent(const checker::Summary& summary,
                            checker::Share checker::MixWindow::* share) {
  double late_percent = 0;
  for (const auto& [node_id, windows] : summary.mix_windows) {
    for (const auto& [index, window] : windows)
      late_percent = std::max(late_percent, (window.*share).get_percent());
  }
  return late_percent;
}

/// Passes while the open bug `bug_id` makes `value` exceed `limit`, and fails once it is fixed.
void expect_known_issue(const char* bug_id, double value, double limit) {
  std::cout << bug_id << ": " << value << ", with a limit of " << limit << '\n';
  EXPECT_KNOWN_ISSUE(bug_id, EXPECT_LE(value, limit));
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

TEST(SlowPromisedLimitTest, RoomThatLosesAllItsMixers) {
  for (const char* name : {"faults/room-loses-all-mixers", "faults/power-loss"}) {
    const checker::Summary summary = summarize_simulation(load_small_workload(name));
    expect_known_issue("MISS-10", get_longest_gap_ms(summary), kPromisedGapMs);
    double concealed_percent = 0;
    for (const checker::RoomFigures& room : summary.rooms)
      concealed_percent = std::max(concealed_percent, room.concealed.get_percent());
    expect_known_issue("MISS-10", concealed_percent, kDefaultConcealedPercent);
  }
}

class SlowClockDriftTest : public testing::TestWithParam<int> {};

TEST_P(SlowClockDriftTest, FailoverToAStandbyThatHasLongHadNoBeacons) {
  workload::Workload workload = *workload::parse_workload(R"(
    name = "standby-clock-drift"
    seed = 1
    duration_s = 5010
    cluster = { mixers = 3, thread_seat_limit = 30 }
    faults = [{ at_s = 5, action = "partition", target = "mixer:all", from = ["mixers"] },
              { at_s = 5000, action = "kill", target = "mixer:busiest" }]
    [links.home]
    delay_ms = 32
    jitter_ms = 2
    [[rooms]]
    count = 1
    singers = { 2 = 1 }
    links = { home = 1 }
    audio_fraction = 0
    songs = 0
  )");
  workload.seed = GetParam();
  EXPECT_LE(get_longest_gap_ms(summarize_simulation(workload)), kPromisedGapMs);
}

// The seed chooses the clocks' skews, and some pairs of mixers have nearly the same.
INSTANTIATE_TEST_SUITE_P(Seeds, SlowClockDriftTest, testing::Range(1, 13));

TEST(SlowPromisedLimitTest, MemberWhoReturnsWithoutASeat) {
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
  expect_known_issue("MISS-9", longest_wait_ms, kPromisedGapMs);
}

TEST(SlowPromisedLimitTest, ConcealmentOfAFullClusterUnderStolenCpu) {
  workload::Workload workload = load_small_workload(
      "reference", {"cluster.mixers=4", "cluster.thread_seat_limit=60", "duration_s=36"});
  workload.faults.clear();
  for (const auto action : {workload::FaultAction::kStealCpu, workload::FaultAction::kSlowCpu}) {
    workload.faults.push_back(
        {.at_s = 18, .target = "mixer:all", .duration_s = 20, .cpu_load = 0.6});
    workload.faults.back().action = action;
  }
  expect_known_issue(
      "MISS-35", summarize_simulation(workload).compute_totals().quality.concealed.get_percent(),
      1);
}

TEST(SlowPromisedLimitTest, CommandsWithASlowEtcdDisk) {
  const checker::Summary summary =
      summarize_simulation(load_small_workload("faults/etcd-commit-timeouts"));
  expect_known_issue("MISS-36", summary.slow_etcd_command_latency.get_percentile_ms(0.99), 1000);
}

TEST(SlowPromisedLimitTest, TimelinessOfSlowMixers) {
  const checker::Summary summary = summarize_simulation(load_small_workload(
      "faults/mixer-slow", {"faults[0].target='mixer:all'", "faults[0].cpu_load=1.2"}));
  expect_known_issue("MISS-37", get_max_late_percent(summary, &checker::MixWindow::untimely), 0.1);
}

TEST(SlowPromisedLimitTest, GapBehindADelaySpikeThatDrainsSlowly) {
  workload::Workload workload =
      load_small_workload("faults/mixer-slow", {"rooms[0].capacity_fraction=0.3"});
  workload.faults.clear();
  // As on a rural 5G link, the delay jumps by 280 ms, and falls by half a frame with each frame.
  emulation::DelayTrace trace(500, 0);
  for (int delay_ms = 280; delay_ms > 0; delay_ms -= 10)
    trace.push_back(static_cast<float>(delay_ms));
  workload.links.at("home").trace = std::make_shared<emulation::DelayTrace>(trace);
  expect_known_issue("MISS-39", get_longest_gap_ms(summarize_simulation(workload)), kPromisedGapMs);
}

/// Rooms are created while a standby is paused until 5.1 s. Their primary dies at `kill_time_s`.
double measure_gap_after_paused_creation_ms(double kill_time_s) {
  workload::Workload workload = *workload::parse_workload(R"(
    name = "standby-paused-at-creation"
    seed = 1
    duration_s = 8
    cluster = { mixers = 3, thread_seat_limit = 120 }
    links.wired = { delay_ms = 10 }
    faults = [{ at_s = 4, action = "pause", target = "mixer:1", duration_s = 1.1 },
              { at_s = 5, action = "kill", target = "mixer:0" }]
    [[rooms]]
    count = 60
    singers = { 2 = 1 }
    links = { wired = 1 }
    audio_fraction = 0
    start_s = [4, 4.5]
    songs = 0
  )");
  workload.faults.back().at_s = kill_time_s;
  return get_longest_gap_ms(summarize_simulation(workload));
}

TEST(SlowPromisedLimitTest, FailoverToAStandbyThatWasPausedAtTheRoomsCreation) {
  EXPECT_LE(measure_gap_after_paused_creation_ms(5.11), kPromisedGapMs);
}

TEST(SlowPromisedLimitTest, PrimaryDiesWhileItsNewStandbyIsPaused) {
  EXPECT_LE(measure_gap_after_paused_creation_ms(5.05), kPromisedGapMs);
}

TEST(SlowPromisedLimitTest, OneWayCutOfAPrimaryThatHasJustTakenOver) {
  workload::Workload workload = *workload::parse_workload(R"(
    name = "one-way-cut-after-takeover"
    seed = 1
    duration_s = 10
    cluster = { mixers = 4 }
    links.distant = { delay_ms = 85 }
    faults = [{ at_s = 4, action = "drain", target = "mixer:busiest" }]
    [[rooms]]
    count = 1
    singers = { 2 = 1 }
    links = { distant = 1 }
    audio_fraction = 0
  )");
  const auto history = simulator::simulate_workload(workload);
  const history::RoomHistory& room = history->rooms.at(0);
  const auto& mixes = room.clients.at(0).mixes;
  const auto takeover = std::ranges::find_if(mixes, [&](const history::MixRecord& mix) {
    return mix.epoch_counter > mixes.front().epoch_counter;
  });
  ASSERT_NE(takeover, mixes.end());
  const std::string& node_id = room.mixer_nodes.at(takeover->mixer_id);
  workload.faults.push_back({.at_s = to_seconds(takeover->departure_time),
                             .action = workload::FaultAction::kPartition,
                             .target = "mixer:" + node_id.substr(node_id.find('-') + 1),
                             .one_way = true});
  EXPECT_LE(get_longest_gap_ms(summarize_simulation(workload)), kPromisedGapMs);
}

/// Keeps the last to leave of each tick's mixes. Returns how many earlier copies it removed.
size_t remove_earlier_copies(history::Table<history::MixRecord>& mixes) {
  std::map<Tick, history::Timestamp> last_departures;
  for (const history::MixRecord& mix : mixes) {
    if (!mix.is_repair)
      last_departures[mix.tick] = std::max(last_departures[mix.tick], mix.departure_time);
  }
  return std::erase_if(mixes, [&](const history::MixRecord& mix) {
    return !mix.is_repair && mix.departure_time < last_departures[mix.tick];
  });
}

TEST(SlowPromisedLimitTest, TimelinessOfTheLaterOfTwoCopies) {
  auto history = simulator::simulate_workload(load_small_workload("faults/mixer-false-takeover"));
  size_t copy_count = 0;
  for (history::RoomHistory& room : history->rooms) {
    for (history::ClientHistory& client : room.clients)
      copy_count += remove_earlier_copies(client.mixes);
  }
  EXPECT_GT(copy_count, 0);
  EXPECT_LE(
      get_max_late_percent(checker::summarize_history(*history, 1), &checker::MixWindow::untimely),
      0.1);
}

TEST(SlowPromisedLimitTest, TimelinessUnderStolenCpu) {
  const checker::Summary summary =
      summarize_simulation(load_small_workload("faults/mixers-steal-cpu"));
  expect_known_issue("MISS-37", get_max_late_percent(summary, &checker::MixWindow::unjudged), 0.1);
}

TEST(SlowPromisedLimitTest, AlignmentWithMarkersInEveryRoomOfAFailingMixer) {
  for (const char* name : {"faults/mixer-thread-hang", "faults/mixer-false-takeover",
                           "faults/mixer-cut-from-clients", "faults/mixer-kill-with-clock-jumps"}) {
    workload::Workload workload =
        load_small_workload(name, {"cluster.mixers=3", "cluster.thread_seat_limit=12"});
    for (workload::RoomGroup& group : workload.rooms) group.audio_fraction = 1;
    const checker::Summary summary = summarize_simulation(workload);
    EXPECT_TRUE(std::ranges::any_of(summary.faults, [](const auto& entry) {
      return entry.second.room_count > 0;
    })) << name;
    const checker::CheckResult& alignment = summary.get_check(checker::Check::kAlignment);
    EXPECT_GT(alignment.case_count, 0) << name;
    EXPECT_EQ(alignment.violation_count, 0) << name << ": " << alignment.examples.at(0).second;
  }
}

// SeedBatch applies the limits of `survivors` and `store_isolation` only to pools of seeds. About
// 7% of seeds exceed them alone; which ones depends on the simulator's draws.
TEST(SlowPromisedLimitTest, RisesInASingleSeed) {
  uint64_t violation_count = 0;
  for (uint64_t seed = 1; seed <= 400 && violation_count == 0; ++seed) {
    const checker::Verdict verdict = checker::compute_verdict(
        summarize_simulation(*workload::parse_workload(generate_workload(seed))));
    for (const auto check : {checker::Check::kSurvivors, checker::Check::kStoreIsolation}) {
      for (const auto& [time, description] : verdict.summary.get_check(check).examples) {
        if (description.find("above the limit") == std::string::npos) continue;
        std::cout << "seed " << seed << ": " << description << '\n';
        ++violation_count;
      }
    }
  }
  expect_known_issue("MISS-35", static_cast<double>(violation_count), 0);
}

}  // namespace
}  // namespace cuckoo::random_faults
