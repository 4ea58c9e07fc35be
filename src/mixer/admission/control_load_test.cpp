#include "mixer/admission/control_load.h"

#include <gtest/gtest.h>

namespace cuckoo::mixer {
namespace {

class ControlLoadTest : public testing::Test, public Scheduler {
 protected:
  [[nodiscard]] Time now() const override { return time_; }
  [[nodiscard]] WallTime get_wall_time() const override { return {}; }
  void schedule_at(Time time, std::function<void()> callback) override {
    due_time_ = time;
    callback_ = std::move(callback);
  }

  /// Runs each timer `delay` late, while the thread uses `core_share`.
  void run_timers(int timer_count, double core_share, Duration delay) {
    for (int index = 0; index < timer_count; ++index) {
      cpu_time_ += from_seconds(core_share * to_seconds(due_time_ + delay - time_));
      time_ = due_time_ + delay;
      std::exchange(callback_, {})();
    }
  }

  [[nodiscard]] bool is_saturated() const { return load_.is_saturated(); }

 private:
  Time time_;
  Time due_time_;
  Duration cpu_time_{};
  std::function<void()> callback_;
  WritePacer pacer_{*this, 1};
  ControlLoad load_{*this, pacer_, [this] { return cpu_time_; }};
};

TEST_F(ControlLoadTest, IsSaturatedByMostOfACoreAndRecoversWithinASecond) {
  run_timers(100, 0.75, 1ms);
  EXPECT_FALSE(is_saturated());
  run_timers(100, 0.95, 1ms);
  EXPECT_TRUE(is_saturated());
  run_timers(10, 0.5, 1ms);
  EXPECT_FALSE(is_saturated());
}

TEST_F(ControlLoadTest, IsSaturatedByDelaysOnlyWhileItHasWork) {
  run_timers(100, 0.05, 100ms);
  EXPECT_FALSE(is_saturated());
  run_timers(10, 0.3, 100ms);
  EXPECT_TRUE(is_saturated());
}

TEST_F(ControlLoadTest, StallsOfTheHostAreNoSaturationIfTheThreadCatchesUp) {
  for (int count = 0; count < 20; ++count) {
    run_timers(3, 0.6, 150ms);
    ASSERT_FALSE(is_saturated());
    run_timers(2, 0.12, 2ms);
  }
}

TEST_F(ControlLoadTest, OnePauseIsNoSaturation) {
  run_timers(100, 0.5, 1ms);
  run_timers(1, 0.5, 10s);
  EXPECT_FALSE(is_saturated());
}

}  // namespace
}  // namespace cuckoo::mixer
