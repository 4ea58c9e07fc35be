// A small `reference` whose hosts take a quarter of every mixer's time.

#include <gtest/gtest.h>

#include "harness/checker/checker.h"
#include "harness/simulated_testbed/simulate.h"
#include "harness/workload/workload_file.h"

namespace cuckoo::random_faults {
namespace {

using checker::Check;

class SlowStolenCpuTest : public testing::Test {
 protected:
  /// The simulator's CPU is otherwise free. This is what a full mixer needs in production.
  static constexpr double kFullCpuLoad = 0.6;

  SlowStolenCpuTest() {
    for (workload::RoomGroup& group : workload_.rooms) group.audio_fraction = 0;
  }

  /// `cpu_load` is for the rooms that sing at `at_s`.
  checker::Summary simulate_theft(double at_s, double duration_s, double cpu_load,
                                  std::initializer_list<Check> passing_checks) {
    workload::Fault fault{
        .at_s = at_s, .target = "mixer:all", .duration_s = duration_s, .cpu_load = cpu_load};
    workload_.faults.clear();
    for (const auto action : {workload::FaultAction::kStealCpu, workload::FaultAction::kSlowCpu}) {
      fault.action = action;
      workload_.faults.push_back(fault);
    }
    const auto history = simulator::simulate_workload(workload_);
    checker::Summary summary =
        checker::compute_verdict(checker::summarize_history(*history, 1)).summary;
    for (const Check check : passing_checks) {
      const checker::CheckResult& result = summary.get_check(check);
      EXPECT_GT(result.case_count, 0);
      EXPECT_EQ(result.violation_count, 0) << result.examples.front().second;
    }
    EXPECT_EQ(summary.compute_totals().takeover_count, 0);
    return summary;
  }

  workload::Workload workload_ = *workload::load_workload(
      "workloads/reference.toml",
      {"cluster.mixers=4", "cluster.thread_seat_limit=60", "duration_s=36"});
};

TEST_F(SlowStolenCpuTest, AdmissionClosesBeforeTheAdmittedRoomsFailLag) {
  workload_.rooms[0].capacity_fraction = 0.15;
  workload_.rooms[0].start_s = {0, 2};
  workload_.rooms[1] = workload_.rooms[0];
  workload_.rooms[1].name = "arriving";
  workload_.rooms[1].capacity_fraction = 0.8;
  workload_.rooms[1].start_s = {6, 20};
  const checker::Summary summary =
      simulate_theft(5, 40, 0.15 * kFullCpuLoad, {Check::kLag, Check::kFailoverGap});
  EXPECT_GT(summary.groups.at("arriving").rooms_refused,
            summary.groups.at("arriving").rooms_admitted);
}

TEST_F(SlowStolenCpuTest, AFullClusterKeepsItsRoomsAndIsNormal5SecondsLater) {
  const checker::Summary summary =
      simulate_theft(18, 10, kFullCpuLoad,
                     {Check::kFailoverGap, Check::kSeekPosition, Check::kMonotonic,
                      Check::kCommandOrder, Check::kAllSaved});
  const checker::Quality& before = summary.time_series.at(17);
  const checker::Quality& after = summary.time_series.at(33);
  // The limits of `survivors`.
  for (const double quantile : {0.5, 0.99})
    EXPECT_LE(after.lag.get_percentile_ms(quantile), before.lag.get_percentile_ms(quantile) + 10);
  EXPECT_LE(after.concealed.get_percent(), before.concealed.get_percent() + 0.2);
}

}  // namespace
}  // namespace cuckoo::random_faults
