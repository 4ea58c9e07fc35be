// The loss of a rack with a third of every role, and of all three mixers of a room.

#include <gtest/gtest.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include "harness/checker/checker.h"
#include "harness/checker/failovers.h"
#include "harness/simulated_testbed/simulate.h"
#include "harness/workload/workload_file.h"

namespace cuckoo::random_faults {
namespace {

struct CheckedRun {
  history::History history;
  checker::Summary summary;
  std::string warnings;
};

/// Expects every check to pass.
CheckedRun simulate_scenario(const std::string& name, const std::vector<std::string>& overrides) {
  workload::Workload workload =
      *workload::load_workload("workloads/faults/" + name + ".toml", overrides);
  for (workload::RoomGroup& group : workload.rooms) group.audio_fraction = 0;
  std::ostringstream warnings;
  const auto previous_logger = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      "warnings", std::make_shared<spdlog::sinks::ostream_sink_st>(warnings)));
  spdlog::default_logger()->set_level(spdlog::level::warn);
  auto history = simulator::simulate_workload(workload);
  spdlog::set_default_logger(previous_logger);
  const checker::Verdict verdict =
      checker::compute_verdict(checker::summarize_history(*history, 1));
  for (const checker::CheckResult& check : verdict.summary.checks)
    EXPECT_EQ(check.violation_count, 0) << check.examples.at(0).second;
  return {std::move(*history), verdict.summary, warnings.str()};
}

TEST(SlowZoneLossTest, RoomsAreAdmittedAndTakesAreReadThroughTwoLosses) {
  const CheckedRun run = simulate_scenario("zone-loss", {"cluster.thread_seat_limit=60"});
  for (const checker::RoomFigures& room : run.summary.rooms) {
    const Duration request_time = room.admission.interval.start;
    const auto is_recent = [&](const history::FaultRecord& fault) {
      return request_time > fault.interval.start - 1s && request_time < fault.interval.start + 3s;
    };
    EXPECT_TRUE(room.room_id != 0 || std::ranges::any_of(run.summary.run.faults, is_recent))
        << "a room was refused at " << to_seconds(request_time) << " s";
  }
  // Rooms are handed over to restore the reserve only once an empty rack has seats for them. The
  // checker does not know the primary of a room that had no mix before the loss.
  const history::Interval outage = run.history.run.faults.front().interval;
  const auto has_cause = [&](const checker::Failover& failover) {
    return failover.fault_index || failover.start > outage.end ||
           (failover.start > outage.start && failover.start < outage.start + 1s);
  };
  for (const history::RoomHistory& room : run.history.rooms) {
    for (const checker::Failover& failover : checker::find_failovers(room, run.history.run)) {
      EXPECT_TRUE(has_cause(failover))
          << "a room changed its primary at " << to_seconds(failover.start) << " s";
    }
  }
  EXPECT_EQ(run.warnings.find("cannot play take"), std::string::npos) << run.warnings;
}

/// The parameter is the one-way delay of the members' links, in ms.
class SlowLostMixersTest : public testing::TestWithParam<int> {};

TEST_P(SlowLostMixersTest, RoomSingsAgainWithinTwoSeconds) {
  const CheckedRun run = simulate_scenario(
      "room-loses-all-mixers",
      {"cluster.thread_seat_limit=40", "duration_s=20", "expect.max_mix_lag_p99_ms=400",
       fmt::format("links.home.delay_ms={}", GetParam())});
  const double gap_ms = run.summary.compute_totals().failover_gap.get_percentile_ms(1);
  EXPECT_GT(gap_ms, 600);
  EXPECT_LE(gap_ms, 2000);
}

INSTANTIATE_TEST_SUITE_P(Delays, SlowLostMixersTest, testing::Values(18, 85));

}  // namespace
}  // namespace cuckoo::random_faults
