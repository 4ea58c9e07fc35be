#include "platform/event_loop.h"

#include <gmock/gmock.h>

#include <thread>

namespace cuckoo::platform {
namespace {

TEST(EventLoopTest, RunsTimersByTimeAndThenInTheOrderScheduled) {
  EventLoop loop;
  std::vector<int> order;
  const Time start = loop.now();
  for (const auto& [label, delay] : {std::pair(3, 2ms), {4, 2ms}, {1, -1ms}, {2, 1ms}}) {
    loop.schedule_at(start + delay, [&, label = label, time = start + delay] {
      EXPECT_GE(loop.now(), time);
      order.push_back(label);
    });
  }
  EXPECT_THAT(order, testing::IsEmpty());
  loop.run_until_ready(loop.sleep_for(2ms));
  EXPECT_THAT(order, testing::ElementsAre(1, 2, 3, 4));
}

TEST(ThreadedEventLoopTest, StopsWhileATimerKeepsReschedulingItself) {
  EventLoop loop;
  std::atomic<int> run_count = 0;
  const std::function<void()> reschedule = [&] {
    ++run_count;
    loop.schedule_at(Time(), reschedule);
  };
  reschedule();
  const std::jthread stop_thread([&] {
    while (run_count < 10) std::this_thread::yield();
    loop.stop();
  });
  loop.run();
  EXPECT_GE(run_count, 10);
}

}  // namespace
}  // namespace cuckoo::platform
