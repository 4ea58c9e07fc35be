#include "mix_thread/takeover_policy.h"

#include <gtest/gtest.h>

namespace cuckoo::mixer {
namespace {

bool takes_over_after_alarm(StandbyStatus standby, Duration alarm_duration) {
  standby.epoch_age = 10s;
  const Time now(1h);
  const ClientEvidence client{
      .last_heard = now, .is_streaming = true, .alarm_start = now - alarm_duration};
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

}  // namespace
}  // namespace cuckoo::mixer
