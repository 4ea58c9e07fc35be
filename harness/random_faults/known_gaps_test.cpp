// Expected failures of the limits on gaps and lag. Each has a control run without its trigger.

#include <gtest/gtest.h>

#include "harness/checker/checker.h"
#include "harness/simulated_testbed/simulate.h"
#include "harness/workload/workload_file.h"
#include "tests/known_issue.h"

namespace cuckoo::random_faults {
namespace {

class SlowKnownGapTest : public testing::Test {
 protected:
  static constexpr double kGapLimitMs = 300;
  static constexpr double kLagP99LimitMs = 250;

  struct Maxima {
    double gap_ms = 0;
    double lag_p99_ms = 0;
  };

  /// Returns `room_count` rooms of three singers on the link `home`, which `settings` defines.
  static workload::Workload make_workload(const std::string& settings, int room_count) {
    return *workload::parse_workload(settings + R"(
      name = "known-gap"
      seed = 1
      duration_s = 16
      [[rooms]]
      singers = { 3 = 1 }
      links = { home = 1 }
      audio_fraction = 0
      count = )" + std::to_string(room_count));
  }

  /// Pools several seeds, so that no test depends on one seed's random draws.
  static Maxima measure_maxima(workload::Workload workload, uint64_t seed_count = 8) {
    Maxima maxima;
    for (; workload.seed <= seed_count; ++workload.seed) {
      const auto totals =
          checker::summarize_history(*simulator::simulate_workload(workload), 1).compute_totals();
      maxima.gap_ms = std::max(maxima.gap_ms, totals.failover_gap.get_percentile_ms(1));
      maxima.lag_p99_ms = std::max(maxima.lag_p99_ms, totals.quality.lag.get_percentile_ms(0.99));
    }
    std::cout << "gap " << maxima.gap_ms << " ms, lag p99 " << maxima.lag_p99_ms << " ms\n";
    return maxima;
  }
};

TEST_F(SlowKnownGapTest, MixersAreDrainedDuringAMembersOutage) {
  constexpr const char* kSettings = R"(
    cluster = { mixers = 6 }
    links = { home = { delay_ms = 20 }, distant = { delay_ms = 85 } }
    faults = [{ at_s = 5, action = "drain", target = "room:mixers", stagger_s = 2 }]
    client_events = [{ at_s = 4, action = "outage", on_link = "distant", duration_s = 8 }])";
  workload::Workload workload = make_workload(kSettings, 1);
  workload.rooms[0].first_singer_link = "distant";
  EXPECT_KNOWN_ISSUE("MISS-9", EXPECT_LE(measure_maxima(workload).gap_ms, kGapLimitMs));
  workload.faults.clear();
  EXPECT_LE(measure_maxima(workload).gap_ms, kGapLimitMs);
}

TEST_F(SlowKnownGapTest, MembersReturnToTheirLastMixerDuringAnEtcdElection) {
  constexpr const char* kSettings = R"(
    cluster = { mixers = 4 }
    links.home = { delay_ms = 20 }
    faults = [{ at_s = 8, action = "kill", target = "room:primary_and_standby" },
              { at_s = 11, action = "kill", target = "coordinator:leader" }]
    client_events = [{ at_s = 4, action = "outage", duration_s = 8 }])";
  workload::Workload workload = make_workload(kSettings, 1);
  EXPECT_KNOWN_ISSUE("MISS-9", EXPECT_LE(measure_maxima(workload).gap_ms, kGapLimitMs));
  workload.faults.pop_back();
  EXPECT_LE(measure_maxima(workload).gap_ms, kGapLimitMs);
}

TEST_F(SlowKnownGapTest, FailoverOnASlowLossyUplink) {
  const auto measure_gap_ms = [](int uplink_kbit_s, uint64_t seed_count) {
    const std::string settings = R"(
      faults = [{ at_s = 8, action = "kill", target = "mixer:busiest" }]
      links.home.delay_ms = 20
      links.home.loss_percent = 3
      links.home.uplink_kbit_s = )";
    return measure_maxima(make_workload(settings + std::to_string(uplink_kbit_s), 4), seed_count)
        .gap_ms;
  };
  // About one seed in eight misses the limit.
  EXPECT_KNOWN_ISSUE("MISS-9", EXPECT_LE(measure_gap_ms(200, 24), kGapLimitMs));
  EXPECT_LE(measure_gap_ms(10'000, 8), kGapLimitMs);
}

TEST_F(SlowKnownGapTest, GapAndLagWhileEveryMixerIsSlow) {
  constexpr const char* kSettings = R"(
    links.home = { delay_ms = 75 }
    faults = [{ at_s = 4, action = "slow_cpu", target = "mixer:all", duration_s = 6 }])";
  workload::Workload workload = make_workload(kSettings, 4);
  const Maxima maxima = measure_maxima(workload);
  EXPECT_KNOWN_ISSUE("MISS-37", EXPECT_LE(maxima.gap_ms, kGapLimitMs));
  EXPECT_LE(maxima.lag_p99_ms, kLagP99LimitMs);
  workload.faults.clear();
  EXPECT_LE(measure_maxima(workload).lag_p99_ms, kLagP99LimitMs);
}

}  // namespace
}  // namespace cuckoo::random_faults
