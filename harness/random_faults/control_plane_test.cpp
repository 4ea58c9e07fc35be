// An etcd that is short of CPU, and a cluster of many nodes.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "cluster/keys.h"
#include "harness/checker/checker.h"
#include "harness/simulated_testbed/simulate.h"
#include "harness/workload/workload_file.h"
#include "tests/known_issue.h"

namespace cuckoo::random_faults {
namespace {

constexpr double kMaxFinishLatencyMs = 30'000;
constexpr double kMaxFailoverCommandLatencyMs = 2000;

workload::Workload load_etcd_cut_workload(int seat_limit, std::vector<std::string> overrides) {
  overrides.emplace_back("rooms[0].audio_fraction=0");
  overrides.push_back(fmt::format("cluster.thread_seat_limit={}", seat_limit));
  return *workload::load_workload("workloads/faults/mixer-cut-from-etcd.toml", overrides);
}

/// All rooms stop at once, while each request takes etcd `service_time` for 50 s. Returns the
/// time from then until the last take is finished, and expects every frame to be read back.
double measure_finish_latency_ms(int seat_limit, Duration service_time, int seed_offset = 0) {
  workload::Workload workload =
      load_etcd_cut_workload(seat_limit, {"duration_s=8", "faults[0].at_s=4"});
  workload.faults.clear();
  workload.seed += seed_offset;
  const auto starve_etcd = [service_time](simulator::Etcd& etcd, simulator::World& world) {
    simulator::Process& process = world.create_process("fault");
    process.schedule_after(9s, [&etcd, service_time] { etcd.set_service_time(service_time); });
    process.schedule_after(59s, [&etcd] { etcd.set_service_time({}); });
  };
  const auto history = simulator::simulate_workload(workload, {}, {.adjust_etcd = starve_etcd});
  const checker::Summary summary = checker::summarize_history(*history, 1);
  const checker::GroupFigures totals = summary.compute_totals();
  EXPECT_GT(totals.rooms_admitted, 0);
  EXPECT_EQ(totals.takes_finished, totals.rooms_admitted);
  EXPECT_EQ(summary.get_check(checker::Check::kSavedDurable).violation_count, 0);
  Duration last_finish_time{};
  for (const history::RoomHistory& room : history->rooms) {
    for (const history::TakeHistory& take : room.takes)
      last_finish_time = std::max<Duration>(last_finish_time, take.finish_time);
  }
  return to_milliseconds(last_finish_time - from_seconds(workload.duration_s));
}

/// A primary is cut from an etcd whose commits take 180 ms. Returns the slowest command's latency.
double measure_command_latency_ms(int idle_node_count, int seed) {
  const workload::Workload workload = load_etcd_cut_workload(
      40, {"rooms[0].commands_per_minute={seek=60}", fmt::format("seed={}", seed)});
  const auto add_nodes = [idle_node_count](simulator::Etcd& etcd, simulator::World& world) {
    etcd.set_commit_delay(180ms);
    // Only after the start, which waits for every registered node.
    world.create_process("fault").schedule_after(10s, [&etcd, idle_node_count] {
      for (int index = 0; index < idle_node_count; ++index) {
        pb::NodeRecord node;
        node.set_id(fmt::format("idle-{}", index));
        EXPECT_TRUE(etcd.get_key_space().commit(
            {.puts = {{cluster::kNodePrefix + node.id(), node.SerializeAsString()}}}));
      }
    });
  };
  return checker::summarize_history(
             *simulator::simulate_workload(workload, {}, {.adjust_etcd = add_nodes}), 1)
      .failover_command_latency.get_percentile_ms(1);
}

TEST(SlowControlPlaneLimitTest, WaveOfStopsOnASlowEtcd) {
  const double latency_ms = measure_finish_latency_ms(100, 4ms);
  std::cout << "latency: " << latency_ms << " ms\n";
  EXPECT_LE(latency_ms, kMaxFinishLatencyMs);
}

TEST(SlowControlPlaneLimitTest, WaveOfStopsOnAStarvedEtcd) {
  // A single seed can finish in time by chance.
  double latency_ms = 0;
  for (int seed_offset = 0; seed_offset < 4 && latency_ms <= kMaxFinishLatencyMs; ++seed_offset)
    latency_ms = measure_finish_latency_ms(60, 12ms, seed_offset);
  std::cout << "HANG-22: " << latency_ms << " ms\n";
  EXPECT_KNOWN_ISSUE("HANG-22", EXPECT_LE(latency_ms, kMaxFinishLatencyMs));
}

TEST(SlowControlPlaneLimitTest, PrimaryCutFromEtcdInALargeCluster) {
  EXPECT_LE(measure_command_latency_ms(0, 1), kMaxFailoverCommandLatencyMs);
  double latency_ms = 0;
  for (int seed = 1; seed <= 4; ++seed)
    latency_ms = std::max(latency_ms, measure_command_latency_ms(290, seed));
  std::cout << "latency: " << latency_ms << " ms\n";
  EXPECT_LE(latency_ms, kMaxFailoverCommandLatencyMs);
}

}  // namespace
}  // namespace cuckoo::random_faults
