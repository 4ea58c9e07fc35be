#include "mixer/realtime/takeover_policy.h"

#include <gtest/gtest.h>

namespace cuckoo::mixer {
namespace {

bool takes_over_after_alarm(StandbyStatus standby, Duration alarm_duration) {
  standby.epoch_age = 10s;
  const Time now(1h);
  const ClientEvidence client{.last_heard = now,
                              .is_streaming = true,
                              .alarm_start = now - alarm_duration,
                              .is_alarm_confirmed = true};
  return decide_takeover(now, standby, std::array{client, client}) == TakeoverDecision::kTakeOver;
}

TEST(AlarmBackoff, AppliesAfterManyTakeoversOrAtTheSeatLimitUnlessThePrimaryIsSilent) {
  EXPECT_TRUE(takes_over_after_alarm({.recent_takeover_count = 3}, 200ms));
  for (StandbyStatus standby :
       {StandbyStatus{.recent_takeover_count = 100}, StandbyStatus{.has_reserve = false}}) {
    EXPECT_FALSE(takes_over_after_alarm(standby, 7s));
    EXPECT_TRUE(takes_over_after_alarm(standby, 9s));
    standby.primary_silence = 1s;
    EXPECT_TRUE(takes_over_after_alarm(standby, 200ms));
  }
}

/// A duet whose members have both been alarmed for 200 ms, while heartbeats continue.
class AlarmedDuet : public testing::Test {
 protected:
  static constexpr Time kNow{1h};
  static constexpr ClientEvidence kAlarmedClient{.last_heard = kNow,
                                                 .is_streaming = true,
                                                 .alarm_start = kNow - 200ms,
                                                 .is_alarm_confirmed = true};

  [[nodiscard]] bool takes_over() const {
    return decide_takeover(kNow, standby_, clients_) == TakeoverDecision::kTakeOver;
  }

  StandbyStatus standby_{.member_count = 2, .epoch_age = 10s};
  std::array<ClientEvidence, 2> clients_{kAlarmedClient, kAlarmedClient};
};

TEST_F(AlarmedDuet, AnAlarmNeedsConfirmationUnlessTheRoundTripIsLong) {
  EXPECT_TRUE(takes_over());
  clients_[0].is_alarm_confirmed = false;
  EXPECT_FALSE(takes_over());
  clients_[0].round_trip = 150ms;
  EXPECT_TRUE(takes_over());
  clients_[0].is_alarm_late = true;
  EXPECT_FALSE(takes_over());
}

TEST_F(AlarmedDuet, OneNewAlarmDoesNotSufficeForAStandbyThatMayBeCutOff) {
  clients_ = {
      {{.last_heard = kNow, .is_streaming = true, .alarm_start = kNow}, {.last_heard = kNow}}};
  standby_.primary_silence = 130ms;
  EXPECT_TRUE(takes_over());
  standby_.may_be_cut_off = true;
  EXPECT_FALSE(takes_over());
}

TEST_F(AlarmedDuet, AlarmsGetTimeToBeWithdrawnWhenHeartbeatsResume) {
  standby_.heartbeat_resumption_time = kNow - 50ms;
  EXPECT_FALSE(takes_over());
  standby_.heartbeat_resumption_time = kNow - 150ms;
  EXPECT_TRUE(takes_over());
}

TEST_F(AlarmedDuet, OneConfirmedAlarmSufficesOnlyIfThePrimaryIsSilent) {
  clients_[1] = {.last_heard = kNow - 500ms};
  EXPECT_FALSE(takes_over());
  standby_.primary_silence = 2s;
  EXPECT_TRUE(takes_over());
}

TEST_F(AlarmedDuet, TheOnlyConnectedMemberSufficesIfNobodyHearsThePrimary) {
  clients_[1] = {};
  EXPECT_FALSE(takes_over());
  standby_.is_primary_unheard = true;
  EXPECT_TRUE(takes_over());
}

TEST_F(AlarmedDuet, TheHeartbeatTimeoutGrowsWithJitterAndWithoutAMajority) {
  clients_.fill({.last_heard = kNow, .is_streaming = true, .alarm_start = kNow});
  standby_.primary_silence = 50ms;
  EXPECT_TRUE(takes_over());
  clients_[1] = {.last_heard = kNow};
  EXPECT_FALSE(takes_over());
  standby_.primary_silence = 70ms;
  EXPECT_TRUE(takes_over());
  standby_.heartbeat_jitter = 250ms;
  EXPECT_FALSE(takes_over());
  standby_.primary_silence = 155ms;
  EXPECT_TRUE(takes_over());
}

TEST_F(AlarmedDuet, OneShortAlarmSufficesIfOnlyThePrimaryIsOverloaded) {
  clients_ = {{{.last_heard = kNow, .is_streaming = true, .alarm_start = kNow - 1ms},
               {.last_heard = kNow}}};
  EXPECT_FALSE(takes_over());
  standby_.is_primary_overloaded = true;
  EXPECT_TRUE(takes_over());
  standby_.is_saturated = true;
  clients_.fill(kAlarmedClient);
  EXPECT_FALSE(takes_over());
  standby_.primary_silence = 155ms;
  EXPECT_TRUE(takes_over());
}

}  // namespace
}  // namespace cuckoo::mixer
