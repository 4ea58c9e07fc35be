#include "tests/singing/singing_fixture.h"

namespace cuckoo::test {
namespace {

class LagTest : public SingingFixture {
 protected:
  /// Two singers on wired links and the given third.
  void start_trio(const MemberSetup& third = {}) {
    add_member({.client = third.client});
    add_member({.client = third.client});
    add_member(third);
    start_song();
  }
};

TEST_F(LagTest, ASingerWhoStallsIsConcealedAndSavedAndDelaysNobody) {
  start_trio();
  const PairQuality before = measure_pair(members[0], members[1], 20s);
  members[2].link.set_profile(
      {.delay_ms = 10, .jitter_ms = 1, .stall_every_s = 10, .stall_ms = 3000});
  const PairQuality during = measure_pair(members[0], members[1], 60s);
  EXPECT_LT(during.p99_lag_ms, before.p99_lag_ms + 20);
  EXPECT_LT(during.concealed_percent, 0.5);
  EXPECT_NEAR(measure_pair(members[2], members[1], 30s).concealed_percent, 30, 2);

  apply_command(pb::COMMAND_STOP);
  cluster.run_for(10s);
  EXPECT_GT(members[2].recorded_frame_count, 5400);
  EXPECT_EQ(members[2].saved_frame_count, members[2].recorded_frame_count);
}

TEST_F(LagTest, LossWithoutRepairDoesNotGrowTheDeadline) {
  start_trio({.client = {.session = {.uplink_repair = session::LossRepair::kNone,
                                     .downlink_repair = session::LossRepair::kNone}}});
  const PairQuality before = measure_pair(members[2], members[1], 20s);
  for (RecordingMember& member : members)
    member.link.set_profile({.delay_ms = 10, .loss_percent = 5});
  EXPECT_LT(measure_pair(members[2], members[1], 60s).p99_lag_ms, before.p99_lag_ms + 2);
}

TEST_F(LagTest, LossGrowsTheDeadlineOnlyIfRepairLowersTheCost) {
  start_trio({.link = {.delay_ms = 10, .loss_percent = 0.1}});
  const PairQuality rare_loss = measure_pair(members[2], members[1], 60s);
  EXPECT_LT(rare_loss.p99_lag_ms, 65);
  members[2].link.set_profile({.delay_ms = 10, .loss_percent = 10});
  cluster.run_for(20s);
  const PairQuality heavy_loss = measure_pair(members[2], members[1], 60s);
  EXPECT_LT(heavy_loss.p99_lag_ms, rare_loss.p99_lag_ms + 25);
  EXPECT_LT(heavy_loss.concealed_percent, 2);
}

TEST_F(LagTest, RecoversWithinTwentySecondsAfterHighJitter) {
  start_trio();
  const PairQuality before = measure_pair(members[2], members[1], 20s);
  for (const Duration jitter_duration : {5s, 90s}) {
    for (const size_t index : {1, 2})
      members[index].link.set_profile({.delay_ms = 80, .jitter_ms = 30});
    cluster.run_for(jitter_duration);
    EXPECT_GT(measure_pair(members[2], members[1], 1s).median_lag_ms, 250);
    for (const size_t index : {1, 2}) members[index].link.set_profile(MemberSetup().link);
    cluster.run_for(19s);
    EXPECT_LT(measure_pair(members[2], members[1], 1s).median_lag_ms, before.median_lag_ms + 20);
  }
}

TEST_F(LagTest, LinksWithoutJitterLeaveEnoughMargin) {
  for (const double skew_ppm : {-100, -50, 30, 100}) {
    add_member({.link = {.delay_ms = 10}, .sound_card = {.skew_ppm = skew_ppm}});
  }
  start_song();
  for (size_t index = 0; index < members.size(); ++index) {
    EXPECT_LT(
        measure_pair(members[index], members[(index + 1) % members.size()], 100s).concealed_percent,
        0.05);
  }
}

TEST_F(LagTest, WithLeadAPairsLagDependsOnlyOnItsOwnLinks) {
  start_trio({.link = {.delay_ms = 90}});
  EXPECT_LT(measure_pair(members[0], members[1], 30s).p99_lag_ms, 70);
}

TEST_F(LagTest, WithoutLeadEveryPairsLagIncludesTheSlowestUplink) {
  start_trio({.link = {.delay_ms = 90}, .client = {.uses_lead = false}});
  EXPECT_GT(measure_pair(members[0], members[1], 30s).median_lag_ms, 125);
}

using Skews = std::pair<double, double>;

class DriftTest : public SingingFixture, public testing::WithParamInterface<Skews> {
 protected:
  double measure_lag_change_ms(Duration duration, bool steers_clock) {
    for (const double skew_ppm : {GetParam().first, GetParam().second}) {
      add_member({.sound_card = {.skew_ppm = skew_ppm}, .client = {.steers_clock = steers_clock}});
    }
    start_song();
    cluster.run_for(30s);
    const double early_lag_ms = measure_pair(members[0], members[1], 30s).median_lag_ms;
    for (Duration elapsed = 90s; elapsed < duration; elapsed += 150s) {
      simulator::Process& primary = cluster.get_placed_mixer(kRoomId, 0).node.process;
      if (steers_clock) primary.pause();
      cluster.run_for(40ms);
      primary.resume();
      cluster.run_for(150s);
    }
    return measure_pair(members[0], members[1], 30s).median_lag_ms - early_lag_ms;
  }
};

TEST_P(DriftTest, MedianLagHoldsForAnHourOfMixerPauses) {
  EXPECT_NEAR(measure_lag_change_ms(1h, true), 0, 2);
}

TEST_P(DriftTest, LagDriftsByTheSkewDifferenceWithoutSteering) {
  const double expected_ms = (GetParam().first - GetParam().second) * 180e-3;
  EXPECT_NEAR(measure_lag_change_ms(240s, false), expected_ms, 3);
}

INSTANTIATE_TEST_SUITE_P(Slow, DriftTest,
                         testing::Values(Skews(100, 100), Skews(-100, -100), Skews(100, -100)));

}  // namespace
}  // namespace cuckoo::test
