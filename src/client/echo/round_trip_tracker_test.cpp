#include "client/echo/round_trip_tracker.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

namespace cuckoo::echo {
namespace {

constexpr Duration kReportedRoundTrip = 60ms;

class RoundTripTrackerTest : public testing::Test {
 protected:
  /// `get_lag` gets the round trip that was in use when the window's output was played.
  void run_windows(int count, const std::function<std::optional<Duration>(Duration)>& get_lag) {
    for (int index = 0; index < count; ++index) {
      tracker.record_window(get_lag(used[used.size() - 2]), kReportedRoundTrip, true);
      used.push_back(tracker.get_round_trip().value_or(kReportedRoundTrip));
    }
  }

  void hear_own_echo(int count, Duration lag) {
    run_windows(count, [&](Duration) { return lag; });
  }

  void hear_other_speaker(int count, Duration offset) {
    run_windows(count, [&](Duration round_trip) { return round_trip + offset; });
  }

  RoundTripTracker tracker;
  std::vector<Duration> used{kReportedRoundTrip, kReportedRoundTrip};
};

TEST_F(RoundTripTrackerTest, AdoptsTheOwnEchoAfterATrialAndFollowsAnUnderrunAtOnce) {
  hear_own_echo(4, 100ms);
  EXPECT_TRUE(tracker.is_confirmed());
  EXPECT_EQ(used.back(), 100ms);
  hear_own_echo(1, 170ms);
  EXPECT_EQ(used.back(), 170ms);
  hear_own_echo(3, 170ms);
  EXPECT_TRUE(tracker.is_confirmed() && tracker.has_own_echo());
  hear_own_echo(4, 173ms);
  EXPECT_EQ(used.back(), 173ms);
}

TEST_F(RoundTripTrackerTest, AnotherSpeakerKeepsACalibratedVoiceOnTheBeat) {
  for (const Duration offset : {71ms, 3ms, -7ms, -30ms}) {
    tracker = {};
    tracker.record_calibration(100ms);
    used.assign(2, 100ms);
    hear_other_speaker(1000, offset);
    for (const Duration round_trip : used) ASSERT_LT(std::chrono::abs(round_trip - 100ms), 10ms);
    EXPECT_GT(std::ranges::count(used, 100ms), 950);
  }
}

TEST_F(RoundTripTrackerTest, AnotherSpeakerConfirmsNoRoundTrip) {
  for (int index = 0; index < 300; ++index) {
    hear_other_speaker(1, 0ms);
    ASSERT_FALSE(tracker.is_confirmed() || tracker.has_own_echo());
  }
}

TEST_F(RoundTripTrackerTest, ACorrectionIsUndoneIfItsLagWasAnotherSpeakers) {
  hear_own_echo(10, 100ms);
  hear_other_speaker(5, 71ms);
  used.assign(2, used.back());
  hear_other_speaker(100, 71ms);
  EXPECT_EQ(std::ranges::count(used, 100ms), std::ssize(used));
}

}  // namespace
}  // namespace cuckoo::echo
