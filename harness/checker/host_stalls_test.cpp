// Adds stalls of the host, and the late mixes that they cause, to a passing simulated run.

#include "harness/checker/room_view.h"
#include "harness/checker/test_workload.h"

namespace cuckoo::checker {
namespace {

using history::to_timestamp;

class HostStall : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(has_passed(evaluate_history()));
    const uint32_t mixer_id = room.clients.front().mixes.front().mixer_id;
    probe = {.node_id = room.mixer_nodes.at(mixer_id),
             .media_port = room.mixer_ports.at(mixer_id),
             .priority = 10,
             .mixer_priority = 1,
             .steal_time = 1s};
  }

  /// Makes the first client's mixes of `rows` leave `lateness` after their due times, at which its
  /// mixer's CPU stalls for `stall_length`.
  void delay_mixes(std::initializer_list<size_t> rows, Duration lateness, Duration stall_length) {
    Summary summary;
    const RoomView view(room, history.run, summary);
    for (const size_t row : rows) {
      history::MixRecord& mix = room.clients.front().mixes.at(row);
      const Duration due_time = view.get_due_time(view.clients.front(), mix);
      mix.departure_time = to_timestamp(due_time + lateness);
      probe.stalls.push_back({to_timestamp(due_time), to_timestamp(due_time + stall_length)});
    }
  }

  Verdict evaluate_history() {
    history.run.cpu_probes = {probe};
    return compute_verdict(summarize_history(history, 1));
  }

  testing::AssertionResult fails_timeliness() {
    return has_violation(evaluate_history(), Check::kTimeliness, "not sent within 5 ms");
  }

  history::History history = *simulator::simulate_workload(make_test_workload());
  history::RoomHistory& room = history.rooms.front();
  history::CpuProbeRecord probe;
};

TEST_F(HostStall, MakesTheRunInvalidAndKeepsTheRawResult) {
  delay_mixes({100, 150, 200}, 12ms, 8ms);
  history.run.advertised_seats = 12;
  const Verdict verdict = evaluate_history();
  EXPECT_EQ(verdict.get_exit_status(), 3);
  EXPECT_EQ(verdict.summary.get_check(Check::kTimeliness).violation_count, 1);
  EXPECT_EQ(verdict.summary.get_check(Check::kAdmission).violation_count, 1);
}

TEST_F(HostStall, DoesNotCoverAMixerThatIsSixMillisecondsLateBesides) {
  delay_mixes({100, 150, 200}, 14ms, 8ms);
  EXPECT_TRUE(fails_timeliness());
}

TEST_F(HostStall, DoesNotCoverOtherLateMixes) {
  delay_mixes({100, 150, 200}, 12ms, 8ms);
  delay_mixes({250, 260}, 6ms, 0ms);
  EXPECT_TRUE(fails_timeliness());
}

TEST_F(HostStall, DoesNotCoverUnsentMixes) {
  delay_mixes({100, 101}, 12ms, 19ms);
  auto& mixes = room.clients.front().mixes;
  mixes.erase(mixes.begin() + 100, mixes.begin() + 102);
  EXPECT_TRUE(fails_timeliness());
}

TEST_F(HostStall, CoversNothingAboveOnePercentOfAWindow) {
  delay_mixes({100, 150, 200}, 12ms, 8ms);
  probe.stalls.push_back({7000ms, 7050ms});
  EXPECT_EQ(evaluate_history().get_exit_status(), 3);
  probe.stalls.back().end = 7060ms;
  EXPECT_TRUE(fails_timeliness());
}

TEST_F(HostStall, NeedsAConfirmedProbeOnTheSameCpu) {
  delay_mixes({100, 150, 200}, 12ms, 8ms);
  probe.steal_time = 20ms;
  EXPECT_EQ(evaluate_history().get_exit_status(), 3);
  const history::CpuProbeRecord confirmed_probe = probe;
  probe.steal_time = 10ms;
  EXPECT_TRUE(fails_timeliness());
  (probe = confirmed_probe).priority = 1;
  EXPECT_TRUE(fails_timeliness());
  ++(probe = confirmed_probe).media_port;
  EXPECT_TRUE(fails_timeliness());
  (probe = confirmed_probe).node_id = "mixer-9";
  EXPECT_TRUE(fails_timeliness());
}

TEST_F(HostStall, ExcusesNoOtherCheck) {
  delay_mixes({100, 150, 200}, 12ms, 8ms);
  room.admission.interval.end += 1s;
  EXPECT_TRUE(fails_timeliness());
}

TEST_F(HostStall, ScriptedByStealCpuIsReportedForItsTargetAndDurationOnly) {
  delay_mixes({100, 150, 200}, 12ms, 0ms);
  history.run.faults = {{.action = "steal_cpu",
                         .node_ids = {probe.node_id},
                         .interval = {1s, 6s},
                         .has_fired = true}};
  const Verdict verdict = evaluate_history();
  EXPECT_TRUE(has_passed(verdict));
  EXPECT_EQ(verdict.summary.mix_windows.at(probe.node_id).at(0).unjudged.part, 3);
  history.run.faults.front().interval.end = 1500ms;
  EXPECT_TRUE(fails_timeliness());
  history.run.faults.front() = {
      .action = "steal_cpu", .node_ids = {"mixer-9"}, .interval = {1s, 6s}, .has_fired = true};
  EXPECT_TRUE(fails_timeliness());
}

}  // namespace
}  // namespace cuckoo::checker
