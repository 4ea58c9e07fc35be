#include "mixer/realtime/alarm_budget.h"

#include <gtest/gtest.h>

namespace cuckoo::mixer {
namespace {

class AlarmBudgetTest : public testing::Test {
 protected:
  /// Offers a packet of a new alarm for each seat, and returns how many are admitted.
  size_t count_admitted_alarms(Time now) {
    size_t admitted_count = 0;
    for (size_t index = 0; index < kSeatLimit; ++index)
      admitted_count += budget.admit_packet(now, {.alarm_start = now});
    return admitted_count;
  }

  static constexpr size_t kSeatLimit = 1024;
  const Time start_time{1h};
  AlarmBudget budget{kSeatLimit};
};

TEST_F(AlarmBudgetTest, AdmitsAllAlarmsOfARoomAtOnceButFewOfAWholeThread) {
  EXPECT_GE(count_admitted_alarms(start_time), 3 * kMaxSeats);
  const size_t admitted_count = count_admitted_alarms(start_time + kFrameDuration);
  EXPECT_GE(admitted_count, kMaxSeats);
  EXPECT_LE(admitted_count, kSeatLimit / 50);
}

TEST_F(AlarmBudgetTest, ASpentBudgetDelaysOnlyNewAlarmsOnShortRoundTrips) {
  count_admitted_alarms(start_time);
  EXPECT_FALSE(budget.admit_packet(start_time, {.alarm_start = start_time - 29ms}));
  EXPECT_TRUE(budget.admit_packet(start_time, {.alarm_start = start_time - 30ms}));
  EXPECT_TRUE(budget.admit_packet(start_time, {.round_trip = 81ms, .alarm_start = start_time}));
}

}  // namespace
}  // namespace cuckoo::mixer
