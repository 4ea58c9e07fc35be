#include "harness/real_testbed/timer_wheel.h"

#include <gmock/gmock.h>

namespace cuckoo::load {
namespace {

using testing::ElementsAre;

class TimerWheelTest : public testing::Test {
 protected:
  void add_timer(Time time) {
    wheel.add_timer(time, {[this] { run_times.push_back(wheel.get_time() - kStartTime); }});
  }
  void run_until(Time end_time) {
    while (wheel.run_slot(end_time)) {
    }
  }

  static constexpr Time kStartTime{100s};
  TimerWheel wheel{kStartTime};
  std::vector<Duration> run_times;
};

TEST_F(TimerWheelTest, ShowsEachTimerTheEndOfItsSlot) {
  for (const Duration delay : {5001us, 130us, 5000us}) add_timer(kStartTime + delay);
  run_until(kStartTime + 5124us);
  EXPECT_THAT(run_times, ElementsAre(250us, 5000us));
  run_until(kStartTime + 1s);
  EXPECT_THAT(run_times, ElementsAre(250us, 5000us, 5125us));
}

TEST_F(TimerWheelTest, AcceptsOverdueAndDistantTimersFromACallback) {
  wheel.add_timer(kStartTime + 1ms, {[this] {
                    add_timer(wheel.get_horizon());
                    add_timer(kStartTime);
                  }});
  run_until(kStartTime + 1s);
  EXPECT_THAT(run_times, ElementsAre(1125us, 256875us));
}

}  // namespace
}  // namespace cuckoo::load
