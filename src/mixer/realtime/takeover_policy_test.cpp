#include "mixer/realtime/takeover_policy.h"

#include <gtest/gtest.h>

#include "mixer/realtime/failover_timing.h"
#include "mixer/realtime/tenure_history.h"

namespace cuckoo::mixer {
namespace {

using enum StandbyAction;
using protocol::HealthRank;

/// A first standby of three members with a round trip of 40 ms.
class StandbyPolicyTest : public testing::Test {
 protected:
  static constexpr protocol::UplinkPacket kAlarm{.is_streaming = true, .alarm_time = RoomTime()};
  static constexpr protocol::UplinkPacket kConfirmedAlarm{
      .is_streaming = true, .is_alarm_confirmed = true, .alarm_time = RoomTime()};

  static protocol::UplinkPacket make_report(HealthRank primary_rank) {
    return {.is_streaming = true, .primary_health_rank = primary_rank};
  }

  /// The action once `sender_count` members have sent `packet` for `duration`.
  [[nodiscard]] StandbyAction choose_after(size_t sender_count,
                                           const protocol::UplinkPacket& packet,
                                           Duration duration) const {
    std::array<ClientEvidence, 3> clients;
    const Time end_time = Time(1h) + duration;
    for (size_t index = 0; index < clients.size(); ++index) {
      clients[index].round_trip = 40ms;
      for (Time time(1h); time <= end_time; time += kFrameDuration)
        clients[index].record_packet(time, index < sender_count ? packet : protocol::UplinkPacket(),
                                     HealthRank::kFull);
    }
    return choose_standby_action(end_time, standby_, clients);
  }

  StandbyStatus standby_{.member_count = 3, .epoch_age = 1min};
};

TEST_F(StandbyPolicyTest, SilenceAloneAndOneMembersAlarmAloneChangeNoOwner) {
  EXPECT_EQ(choose_after(1, kAlarm, 30s), kWatch);
  EXPECT_EQ(choose_after(1, kConfirmedAlarm, 30s), kWatch);
  standby_.primary_silence = 400ms;
  EXPECT_EQ(choose_after(0, kAlarm, 1s), kIdle);
}

TEST_F(StandbyPolicyTest, BacksUpASilentPrimaryAtOnceButOwnsOnlyAfterTheLongestStall) {
  standby_.primary_silence = 40ms;
  EXPECT_EQ(choose_after(1, kAlarm, 0ms), kBackUp);
  standby_.primary_silence = kMaxStall + kHeartbeatInterval;
  EXPECT_EQ(choose_after(3, kConfirmedAlarm, kMaxStall), kBackUp);
  standby_.primary_silence = kOwnershipTimeout + 1ms;
  EXPECT_EQ(choose_after(2, kAlarm, 0ms), kTakeOver);
  standby_.is_next_in_rank = false;
  EXPECT_EQ(choose_after(2, kAlarm, 200ms), kBackUp);
}

TEST_F(StandbyPolicyTest, AnOldSilenceNeedsOneLastingConfirmedAlarm) {
  standby_.primary_silence = 10s;
  EXPECT_EQ(choose_after(3, {.is_streaming = true}, 5s), kWatch);
  EXPECT_EQ(choose_after(3, kAlarm, 5s), kBackUp);
  EXPECT_EQ(choose_after(1, kConfirmedAlarm, 200ms), kBackUp);
  EXPECT_EQ(choose_after(1, kConfirmedAlarm, 400ms), kTakeOver);
}

TEST_F(StandbyPolicyTest, WithHeartbeatsOnlyAMajorityOfAlarmsStartsTheFirstStandbyAtOnce) {
  EXPECT_EQ(choose_after(2, kAlarm, 0ms), kBackUp);
  EXPECT_EQ(choose_after(1, kConfirmedAlarm, 60ms), kWatch);
  standby_.room_time += 1s;
  EXPECT_EQ(choose_after(2, kAlarm, 0ms), kWatch) << "these alarms began in an outage";
  standby_.room_time = {};
  standby_.is_next_in_rank = false;
  EXPECT_EQ(choose_after(2, kConfirmedAlarm, 60ms), kWatch);
  EXPECT_EQ(choose_after(2, kConfirmedAlarm, 100ms), kBackUp);
}

TEST_F(StandbyPolicyTest, WithHeartbeatsOwningNeedsALastingConfirmedMajority) {
  EXPECT_EQ(choose_after(2, kConfirmedAlarm, 540ms), kBackUp);
  EXPECT_EQ(choose_after(2, kConfirmedAlarm, 560ms), kTakeOver);
  EXPECT_EQ(choose_after(3, kAlarm, 30s), kBackUp);
}

TEST_F(StandbyPolicyTest, DepartedMembersDoNotOutvoteTheRemainingOne) {
  std::array<ClientEvidence, 3> clients;
  const Time end_time(1h);
  clients[0].record_packet(end_time - 1600ms, {}, HealthRank::kFull);
  clients[1].record_packet(end_time - 300ms, kAlarm, HealthRank::kFull);
  for (Time time = end_time - 1s; time <= end_time; time += kFrameDuration)
    clients[2].record_packet(time, kConfirmedAlarm, HealthRank::kFull);
  EXPECT_EQ(choose_standby_action(end_time, standby_, clients), kTakeOver);
}

TEST_F(StandbyPolicyTest, AnOverloadedStandbyBacksUpOnlyAPrimaryThatStaysSilent) {
  standby_.is_saturated = standby_.is_overloaded = true;
  standby_.primary_silence = 60ms;
  EXPECT_EQ(choose_after(3, kAlarm, 200ms), kWatch);
  standby_.primary_silence = 150ms;
  EXPECT_EQ(choose_after(3, kAlarm, 100ms), kBackUp);
}

TEST_F(StandbyPolicyTest, AnOverloadedStandbyBacksUpAHealthyPrimaryThatIsCutOffFromItsMembers) {
  standby_.is_saturated = standby_.is_overloaded = true;
  EXPECT_EQ(choose_after(3, kAlarm, 100ms), kWatch);
  EXPECT_EQ(choose_after(3, kAlarm, 120ms), kBackUp);
  standby_.is_primary_overloaded = true;
  EXPECT_EQ(choose_after(3, kAlarm, 1s), kWatch);
}

TEST_F(StandbyPolicyTest, AlarmsFromAStallCountOnlyOnceMembersCouldHaveHeardThePrimaryAgain) {
  standby_.primary_stall = {Time(1h - 70ms), Time(1h + 100ms)};
  EXPECT_EQ(choose_after(3, kConfirmedAlarm, 160ms), kWatch);
  EXPECT_EQ(choose_after(3, kConfirmedAlarm, 180ms), kBackUp);
  standby_.primary_silence = 40ms;
  EXPECT_EQ(choose_after(3, kConfirmedAlarm, 160ms), kBackUp) << "the primary is silent again";
}

TEST_F(StandbyPolicyTest, AlarmsAboutAnOverloadedPrimaryChangeNoOwner) {
  standby_.is_primary_overloaded = true;
  EXPECT_EQ(choose_after(3, kConfirmedAlarm, 30s), kBackUp);
}

TEST_F(StandbyPolicyTest, ABackoffDelaysTakeoversButNoHandoverOrBackup) {
  standby_.backoff_level = 2;
  EXPECT_EQ(choose_after(3, kAlarm, 0ms), kBackUp);
  EXPECT_EQ(choose_after(3, kConfirmedAlarm, 4s), kBackUp);
  EXPECT_EQ(choose_after(3, kConfirmedAlarm, 5s), kTakeOver);
  const protocol::UplinkPacket report =
      make_report(protocol::Health{.has_lost_stores = true}.get_rank());
  EXPECT_EQ(choose_after(3, report, 120ms), kHandOver);
  EXPECT_EQ(choose_after(3, make_report(HealthRank::kDraining), 120ms), kHandOver);
  standby_.backoff_level = 100;
  standby_.primary_silence = 1100ms;
  EXPECT_EQ(choose_after(3, kConfirmedAlarm, 1s), kBackUp);
  standby_.primary_silence = 1140ms;
  EXPECT_EQ(choose_after(3, kConfirmedAlarm, 1s), kTakeOver);
  EXPECT_EQ(choose_after(3, kAlarm, 1s), kTakeOver) << "members who only probe confirm no alarm";
}

TEST(TenureHistoryTest, CountsConsecutiveShortTenuresThatEndedAgainstTheMixersWill) {
  TenureHistory history;
  Time now(1h);
  const auto hold_room = [&](Duration tenure, bool is_loss_voluntary) {
    history.record_takeover(now += 5s);
    history.record_loss(now += tenure, is_loss_voluntary);
    return history.get_failure_count(now);
  };
  history.record_loss(now, false);
  EXPECT_EQ(history.get_failure_count(now), 0) << "the room's first primary took it from nobody";
  EXPECT_EQ(hold_room(2s, true), 0);
  EXPECT_EQ(hold_room(2s, false), 1);
  EXPECT_EQ(hold_room(20s, false), 2);
  EXPECT_EQ(history.get_failure_count(now + 1min), 0);
  EXPECT_EQ(hold_room(40s, false), 0);
}

TEST_F(StandbyPolicyTest, ADrainWarmsUpAndWaitsALimitedTimeForTheLastMember) {
  const protocol::UplinkPacket report = make_report(HealthRank::kDraining);
  EXPECT_EQ(choose_after(3, report, 100ms), kBackUp);
  EXPECT_EQ(choose_after(3, report, 120ms), kHandOver);
  EXPECT_EQ(choose_after(2, report, 380ms), kBackUp);
  EXPECT_EQ(choose_after(2, report, 400ms), kHandOver);
}

TEST_F(StandbyPolicyTest, ALossOfEtcdMovesTheRoomSlowlyUnlessACommandWaits) {
  const protocol::UplinkPacket report =
      make_report(protocol::Health{.has_lost_etcd = true}.get_rank());
  EXPECT_EQ(choose_after(3, report, 1s), kWatch);
  EXPECT_EQ(choose_after(3, report, 1400ms), kHandOver);
  standby_.command_wait = 0ms;
  EXPECT_EQ(choose_after(3, report, 120ms), kHandOver);
  standby_.is_next_in_rank = false;
  EXPECT_EQ(choose_after(3, report, 1s), kWatch) << "the first standby is due at this moment";
}

TEST_F(StandbyPolicyTest, RoomsOfAnOverloadedPrimaryAreBackedUpAtOnceAndMoveInTurn) {
  const protocol::UplinkPacket report = make_report(HealthRank::kOverloaded);
  standby_.is_primary_overloaded = true;
  standby_.command_wait = 1s;
  EXPECT_EQ(choose_after(3, report, 0ms), kBackUp);
  EXPECT_EQ(choose_after(3, report, 1400ms), kHandOver);
  standby_.transfer_order = 0.5;
  EXPECT_EQ(choose_after(3, report, 1400ms), kBackUp);
}

TEST_F(StandbyPolicyTest, OneAlarmNeitherStartsABackupNorMovesTheRoomWhileAllStream) {
  std::array<ClientEvidence, 3> clients;
  for (Time now(1h); now < Time(1h + 1min); now += kFrameDuration) {
    clients[0].record_packet(now, kConfirmedAlarm, HealthRank::kFull);
    for (const size_t index : {1, 2})
      clients[index].record_packet(now, {.is_streaming = true}, HealthRank::kFull);
    ASSERT_EQ(choose_standby_action(now, standby_, clients), kWatch);
  }
}

}  // namespace
}  // namespace cuckoo::mixer
