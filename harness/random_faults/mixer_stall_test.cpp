// Full mixers that stall or lose CPU time together, and one mixer with a slow link.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "harness/checker/checker.h"
#include "harness/checker/failovers.h"
#include "harness/simulated_testbed/simulate.h"
#include "harness/workload/workload_file.h"

namespace cuckoo::random_faults {
namespace {

using checker::Check;
using workload::FaultAction;

class FullMixersTest : public testing::Test {
 protected:
  static constexpr int kFaultTimeS = 7;

  FullMixersTest() {
    for (workload::RoomGroup& group : workload_.rooms) group.audio_fraction = 0;
  }

  void use_distant_links() {
    for (auto& [name, link] : workload_.links) link.delay_ms = 70;
  }

  void add_pause(double delay_s, double duration_s, double stagger_s = 0) {
    workload_.faults.push_back({.at_s = kFaultTimeS + delay_s,
                                .action = FaultAction::kPause,
                                .target = "mixer:all",
                                .duration_s = duration_s,
                                .stagger_s = stagger_s});
  }

  void add_theft(double duration_s, double cpu_fraction) {
    workload_.faults.push_back({.at_s = kFaultTimeS,
                                .action = FaultAction::kStealCpu,
                                .target = "mixer:all",
                                .duration_s = duration_s,
                                .cpu_fraction = cpu_fraction});
  }

  static void expect_passed(const checker::Summary& summary, std::initializer_list<Check> checks) {
    for (const Check check : checks) {
      const checker::CheckResult& result = summary.get_check(check);
      EXPECT_GT(result.case_count, 0);
      EXPECT_EQ(result.violation_count, 0) << result.examples.front().second;
    }
  }

  /// Expects that no room moves, no promise of order breaks, and second `normal_time_s` is normal.
  checker::Summary simulate_until_normal(int normal_time_s) {
    workload_.duration_s = normal_time_s + 2;
    const auto history = simulator::simulate_workload(workload_);
    checker::Summary summary =
        checker::compute_verdict(checker::summarize_history(*history, 1)).summary;
    expect_passed(
        summary, {Check::kSeekPosition, Check::kMonotonic, Check::kCommandOrder, Check::kAllSaved});
    EXPECT_EQ(summary.compute_totals().takeover_count, 0);
    const checker::Quality& before = summary.time_series.at(kFaultTimeS - 2);
    const checker::Quality& after = summary.time_series.at(normal_time_s);
    // The limits of `survivors`.
    for (const double quantile : {0.5, 0.99})
      EXPECT_LE(after.lag.get_percentile_ms(quantile), before.lag.get_percentile_ms(quantile) + 10);
    EXPECT_LE(after.unscripted_concealed.get_percent(),
              before.unscripted_concealed.get_percent() + 0.2);
    return summary;
  }

  static double get_longest_gap_ms(const checker::Summary& summary) {
    return summary.compute_totals().failover_gap.get_percentile_ms(1);
  }

  /// Each mix thread is 65% busy.
  workload::Workload workload_ = *workload::load_workload(
      "workloads/reference.toml",
      {"cluster.mixers=3", "cluster.thread_seat_limit=150", "rooms[0].start_s=[0, 2]",
       "rooms[1].start_s=[0, 2]",
       "faults=[{at_s = 5, action = 'slow_cpu', target = 'mixer:all', cpu_load = 0.65}]"});
};

class SharedStallTest : public FullMixersTest, public testing::WithParamInterface<int> {};

TEST_P(SharedStallTest, CostsAtMost150MsMoreThanItsLength) {
  const int stall_ms = GetParam();
  // The fewer the seats, the longer slow_cpu makes each datagram of a full socket take.
  if (stall_ms > 1000) workload_.cluster.thread_seat_limit = 240;
  add_pause(0, stall_ms / 1000.0);
  const int normal_time_s = kFaultTimeS + 2 + stall_ms / 1000;
  EXPECT_LE(get_longest_gap_ms(simulate_until_normal(normal_time_s)), stall_ms + 150);
}

INSTANTIATE_TEST_SUITE_P(Slow, SharedStallTest, testing::Values(150, 500, 2000));

using SlowFullMixersTest = FullMixersTest;

TEST_F(SlowFullMixersTest, AStallIsNoLongerOnLongRoundTrips) {
  use_distant_links();
  add_pause(0, 0.15);
  EXPECT_LE(get_longest_gap_ms(simulate_until_normal(kFaultTimeS + 2)), 300);
}

TEST_F(SlowFullMixersTest, AlarmsOnLongRoundTripsDoNotFeedTheLossOfHalfTheCpu) {
  use_distant_links();
  add_theft(5, 0.5);
  const checker::Summary summary = simulate_until_normal(kFaultTimeS + 10);
  // Half a core can send 73% of the mixes, and some of those leave too late.
  for (int time_s = kFaultTimeS + 1; time_s < kFaultTimeS + 4; ++time_s)
    EXPECT_LT(summary.time_series.at(time_s).concealed.get_percent(), 50);
}

TEST_F(SlowFullMixersTest, MixersWithAQuarterOfTheirCpuStillMixAndAnnounce) {
  for (const auto& [delay_s, cpu_load] : {std::pair(0.0, 2.5), {4.0, 0.65}}) {
    workload_.faults.push_back({.at_s = kFaultTimeS + delay_s,
                                .action = FaultAction::kSlowCpu,
                                .target = "mixer:all",
                                .cpu_load = cpu_load});
  }
  const checker::Summary summary = simulate_until_normal(kFaultTimeS + 9);
  EXPECT_LT(summary.time_series.at(kFaultTimeS + 2).concealed.get_percent(), 80);
}

TEST_F(SlowFullMixersTest, UnevenStallsOnABusyHostMoveNoRoom) {
  add_theft(6, 0.3);
  add_pause(2, 0.35, 0.5);
  add_pause(4, 0.35, 0.1);
  simulate_until_normal(kFaultTimeS + 11);
}

TEST_F(SlowFullMixersTest, CommandsLeaveAPrimaryWithoutEtcdForStandbysThatStall) {
  workload_.cluster.thread_seat_limit = 60;
  workload_.duration_s = kFaultTimeS + 8;
  workload_.faults.clear();
  for (workload::RoomGroup& group : workload_.rooms) {
    group.capacity_fraction /= 2;
    group.commands_per_minute.seek = 20;
  }
  add_theft(10, 0.25);
  workload_.faults.push_back({.at_s = kFaultTimeS + 2,
                              .action = FaultAction::kPartition,
                              .target = "mixer:0",
                              .duration_s = 8,
                              .from = {workload::PeerGroup::kCoordinators}});
  const auto history = simulator::simulate_workload(workload_);
  expect_passed(checker::compute_verdict(checker::summarize_history(*history, 1)).summary,
                {Check::kCommandOrder, Check::kSeekPosition});
}

/// The queues between mixer-0 and all other hosts fill to 480 ms and drain once a second.
Detached vary_link_delay(simulator::Network& network) {
  simulator::Process& process = network.get_world().create_process("queue", {});
  std::vector<std::string> hosts{simulator::SimulatedCluster::kClientHost};
  for (const char* role : {"mixer", "store", "coordinator", "etcd"}) {
    for (int index = 0; index < 6; ++index) hosts.push_back(fmt::format("{}-{}", role, index));
  }
  co_await process.sleep_for(12s);
  for (int step = 0; step <= 1000; ++step) {
    const Duration delay = Duration(480ms) * std::min(step % 100, 100 - step % 100) / 50;
    for (const std::string& host : hosts) {
      network.set_link_delay("mixer-0", host, delay);
      network.set_link_delay(host, "mixer-0", delay);
    }
    co_await process.sleep_for(10ms);
  }
}

TEST_F(SlowFullMixersTest, OneMixersSlowLinkHarmsNoRoomOfAnotherPrimary) {
  workload_.cluster.mixers = 6;
  workload_.cluster.thread_seat_limit = 40;
  workload_.duration_s = 22;
  workload_.faults.clear();
  for (workload::RoomGroup& group : workload_.rooms) group.commands_per_minute.seek = 10;
  auto history = simulator::simulate_workload(workload_, {}, {.adjust_network = vary_link_delay});
  const auto compute_verdict = [&] {
    return checker::compute_verdict(checker::summarize_history(*history, 1));
  };
  EXPECT_GT(compute_verdict().summary.get_check(Check::kLag).violation_count, 0);
  std::erase_if(history->rooms, [](const history::RoomHistory& room) {
    return room.room_id == 0 ||
           checker::get_node_id(room, room.clients.front().mixes.begin()->mixer_id) == "mixer-0";
  });
  const auto verdict = compute_verdict();
  EXPECT_EQ(verdict.get_exit_status(), 0);
  EXPECT_EQ(verdict.summary.compute_totals().takeover_count, 0);
}

}  // namespace
}  // namespace cuckoo::random_faults
