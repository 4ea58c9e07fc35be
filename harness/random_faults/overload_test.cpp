// Mixers that are short of CPU, or have unequal seat limits.

#include <gtest/gtest.h>

#include "harness/checker/checker.h"
#include "harness/simulated_testbed/simulate.h"
#include "harness/workload/workload_file.h"

namespace cuckoo::random_faults {
namespace {

using checker::Check;

workload::Workload load_scenario(const std::string& name, std::vector<std::string> overrides) {
  overrides.emplace_back("rooms[0].audio_fraction=0");
  return *workload::load_workload("workloads/faults/" + name + ".toml", overrides);
}

checker::Summary simulate_and_summarize(const workload::Workload& workload,
                                        simulator::ClusterHooks hooks = {}) {
  const auto history = simulator::simulate_workload(workload, {}, std::move(hooks));
  return checker::compute_verdict(checker::summarize_history(*history, 1)).summary;
}

void expect_passed(const checker::Summary& summary, std::initializer_list<Check> checks) {
  for (const Check check : checks) {
    const checker::CheckResult& result = summary.get_check(check);
    EXPECT_GT(result.case_count, 0);
    EXPECT_EQ(result.violation_count, 0) << result.examples.front().second;
  }
}

class SlowMixerTest : public testing::TestWithParam<double> {
 protected:
  static checker::Summary simulate_slow_cpu(const std::string& target) {
    workload::Workload workload = load_scenario(
        "mixer-slow",
        {"cluster.mixers=3", "cluster.thread_seat_limit=200", "duration_s=9", "faults[0].at_s=6"});
    workload.faults.front().target = target;
    workload.faults.front().cpu_load = GetParam();
    checker::Summary summary = simulate_and_summarize(workload);
    expect_passed(summary,
                  {Check::kMonotonic, Check::kSeekPosition, Check::kExactlyOnce, Check::kAllSaved});
    return summary;
  }
};

TEST_P(SlowMixerTest, OneSlowMixerCausesNoLongGap) {
  expect_passed(simulate_slow_cpu("mixer:0"), {Check::kFailoverGap, Check::kSurvivors});
}

TEST_P(SlowMixerTest, RoomsStayIfAllMixersAreSlow) {
  const checker::GroupFigures totals = simulate_slow_cpu("mixer:all").compute_totals();
  EXPECT_LT(totals.takeover_count, totals.rooms_admitted / 10);
}

INSTANTIATE_TEST_SUITE_P(Slow, SlowMixerTest, testing::Values(1.2, 2.0));

TEST(SlowControlThreadTest, ASuccessorMixesTheAnnouncedSegmentWithoutIt) {
  const workload::Workload workload = load_scenario(
      "mixer-kill-during-seeks", {"cluster.thread_seat_limit=40", "faults[0].target='mixer:0'"});
  const auto adjust_mixer = [&](Scheduler& scheduler, mixer::MixerOptions&) {
    auto& process = dynamic_cast<simulator::Process&>(scheduler);
    if (process.get_host() != "mixer-1") return;
    const Duration kill_time = from_seconds(workload.faults.front().at_s);
    process.schedule_after(kill_time - 2s, [&process] { process.pause(); });
  };
  expect_passed(simulate_and_summarize(workload, {.adjust_mixer = adjust_mixer}),
                {Check::kSeekPosition, Check::kMonotonic});
}

TEST(SlowRecoveryTest, AFailedCommandBringsAllMembersFromCutOffMixersBeforeTheNextOne) {
  workload::Workload workload =
      load_scenario("room-mixers-cut-off", {"cluster.thread_seat_limit=40", "duration_s=28"});
  workload.rooms.front().commands_per_minute.seek = 120;
  const auto history = simulator::simulate_workload(workload);
  const checker::Summary summary = checker::summarize_history(*history, 1);
  EXPECT_EQ(checker::compute_verdict(summary).get_exit_status(), 0);
  expect_passed(summary, {Check::kSeekPosition, Check::kMonotonic, Check::kFailoverGap,
                          Check::kCommandOrder, Check::kAllSaved});
  const Duration cut_time = from_seconds(workload.faults.front().at_s);
  for (const history::RoomHistory& room : history->rooms) {
    if (room.room_id == 0) continue;
    EXPECT_TRUE(std::ranges::any_of(room.commands,
                                    [&](const history::CommandRecord& command) {
                                      return command.request.error_code == 0 &&
                                             command.request.interval.start > cut_time &&
                                             command.request.interval.end < cut_time + 12s;
                                    }))
        << "room " << room.room_index;
  }
}

TEST(SlowRebalancingTest, RoomsDoNotFlapBetweenUnequalMixers) {
  size_t mixer_index = 0;
  const auto adjust_mixer = [&](Scheduler&, mixer::MixerOptions& options) {
    options.thread_seat_limit = std::array{80, 96, 84, 100, 76, 90}.at(mixer_index++);
  };
  expect_passed(simulate_and_summarize(load_scenario("mixer-cut-from-etcd", {}),
                                       {.adjust_mixer = adjust_mixer}),
                {Check::kFailoverGap});
}

}  // namespace
}  // namespace cuckoo::random_faults
