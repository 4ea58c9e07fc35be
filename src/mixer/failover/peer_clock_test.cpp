#include "mixer/failover/peer_clock.h"

#include <gtest/gtest.h>

namespace cuckoo::mixer {
namespace {

pb::ClockReading make_reading(Duration time, uint64_t incarnation = 1) {
  pb::ClockReading reading;
  reading.set_incarnation(incarnation);
  reading.set_time_ns(time.count());
  return reading;
}

TEST(PeerClock, DatesADelayedMessageByTheLeastDelayedReply) {
  PeerClock clock;
  clock.record_reading(make_reading(100s), Time(10s), Time(10s + 1ms));
  clock.record_reading(make_reading(101s), Time(11s), Time(13s));
  EXPECT_EQ(clock.convert_reading(make_reading(102s), Time(15s)), Time(12s + 3ms));
}

TEST(PeerClock, KnowsNothingOfAnotherProcess) {
  PeerClock clock;
  EXPECT_EQ(clock.convert_reading({}, Time(15s)), Time(15s));
  clock.record_reading(make_reading(100s), Time(10s), Time(10s));
  EXPECT_EQ(clock.convert_reading(make_reading(102s, 2), Time(15s)), Time(15s));
}

TEST(PeerClock, FollowsAClockThatHasStopped) {
  PeerClock clock;
  clock.record_reading(make_reading(100s), Time(10s), Time(10s));
  clock.record_reading(make_reading(101s), Time(60s), Time(60s));
  EXPECT_EQ(clock.convert_reading(make_reading(102s), Time(61s)), Time(61s));
}

}  // namespace
}  // namespace cuckoo::mixer
