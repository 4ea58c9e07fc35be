#include <fmt/format.h>
#include <gtest/gtest.h>

#include "harness/checker/checker.h"
#include "harness/checker/failovers.h"
#include "harness/simulated_testbed/simulate.h"
#include "harness/workload/workload_file.h"

namespace cuckoo::random_faults {
namespace {

using checker::Check;

/// A small `reference` whose mixers also pause for 20 to 38 ms, one every 3 s.
workload::Workload make_pausing_workload(uint64_t seed) {
  workload::Workload workload = *workload::load_workload(
      "workloads/reference.toml", {"cluster.mixers=6", "cluster.thread_seat_limit=24"});
  workload.seed = seed;
  for (workload::RoomGroup& group : workload.rooms) group.audio_fraction = 0;
  workload.faults.front().target = "mixer:5";
  for (int index = 0; index < 19; ++index) {
    workload.faults.push_back({.at_s = 2.0 + 3 * index,
                               .action = workload::FaultAction::kPause,
                               .target = fmt::format("mixer:{}", index % 5),
                               .duration_s = 0.02 + 0.001 * index});
  }
  return workload;
}

/// Can be below the fault's `room_count`, which includes rooms that lost only a mixing standby.
uint64_t count_takeovers_of_fault(const history::History& history, uint32_t fault_index) {
  uint64_t takeover_count = 0;
  for (const history::RoomHistory& room : history.rooms) {
    for (const checker::Failover& failover : checker::find_failovers(room, history.run)) {
      if (failover.fault_index == fault_index && failover.takeover_time &&
          failover.start < room.close_time)
        ++takeover_count;
    }
  }
  return takeover_count;
}

class NetworkStallTest : public testing::TestWithParam<int> {
 protected:
  /// Expects the promises that do not depend on the network's delay, and every gap within 300 ms.
  void simulate_stalls(Duration max_length) {
    const auto history = simulator::simulate_workload(
        make_pausing_workload(GetParam()), {}, {.adjust_network = [=](simulator::Network& network) {
          network.enable_stalls({.mean_interval = 150ms, .max_length = max_length});
        }});
    ASSERT_TRUE(history) << history.error().message;
    const checker::Summary summary = checker::summarize_history(*history, 1);
    const checker::GroupFigures totals = summary.compute_totals();
    const auto kill = std::ranges::find(summary.run.faults, "kill", &history::FaultRecord::action);
    const auto kill_index = static_cast<uint32_t>(kill - summary.run.faults.begin());
    const checker::FaultFigures& crash = summary.faults.at(kill_index);
    room_count_ = totals.rooms_admitted;
    extra_takeover_count_ = totals.takeover_count - count_takeovers_of_fault(*history, kill_index);
    fmt::print(
        "{} rooms, {} changes of primary besides the crash; longest gap {:.0f} ms at the crash, "
        "{:.0f} ms overall; {:.2f}% concealed; uplink {} kbit/s\n",
        room_count_, extra_takeover_count_, crash.gap.get_percentile_ms(1),
        totals.failover_gap.get_percentile_ms(1), totals.quality.concealed.get_percent(),
        8 * totals.uplink_bytes / totals.member_milliseconds);

    for (const Check check :
         {Check::kFailoverGap, Check::kMonotonic, Check::kCommandOrder, Check::kSeekPosition,
          Check::kSavedDurable, Check::kExactlyOnce, Check::kAllSaved}) {
      const checker::CheckResult& result = summary.get_check(check);
      // No store is lost, which `saved_durable` needs for a case.
      EXPECT_EQ(result.case_count > 0, check != Check::kSavedDurable);
      EXPECT_EQ(result.violation_count, 0) << result.examples.front().second;
    }
  }

  uint64_t room_count_ = 0;
  /// Includes the moves that rebalance the mixers after the crash.
  uint64_t extra_takeover_count_ = 0;
};

TEST_P(NetworkStallTest, StallsOfUpTo120MsMoveFewRooms) {
  simulate_stalls(120ms);
  EXPECT_LT(extra_takeover_count_, room_count_ / 2);
}

TEST_P(NetworkStallTest, StallsOfUpTo250MsMoveFewRooms) {
  simulate_stalls(250ms);
  EXPECT_LT(extra_takeover_count_, room_count_ / 2);
}

INSTANTIATE_TEST_SUITE_P(Slow, NetworkStallTest, testing::Range(1, 4));

}  // namespace
}  // namespace cuckoo::random_faults
