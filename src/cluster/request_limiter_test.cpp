#include "cluster/request_limiter.h"

#include <gtest/gtest.h>

#include "harness/simulator/simulation.h"

namespace cuckoo::cluster {
namespace {

/// Requests take 100 ms, so the limiter passes 2,560 a second.
class RequestLimiterTest : public testing::Test {
 protected:
  ~RequestLimiterTest() override { process.kill(); }

  Detached send_request(WorkClass work_class = WorkClass::kSinging) {
    const Time start_time = process.now();
    const Status status = co_await limiter.start_request(work_class);
    longest_wait = std::max(longest_wait, process.now() - start_time);
    rejected_count += status.has_error(ErrorCode::kRateLimited);
    if (!status) co_return;
    ++served_counts[work_class];
    EXPECT_LE(++running_count, 256);
    co_await process.sleep_for(100ms);
    --running_count;
    limiter.finish_request();
  }

  void send_requests(int requests_per_ms, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      for (int index = 0; index < requests_per_ms; ++index) send_request();
      simulation.world.run_for(1ms);
    }
  }

  simulator::Simulation simulation;
  simulator::Process& process = simulation.world.create_process("coordinator");
  RequestLimiter limiter{process, 256};
  size_t running_count = 0;
  size_t rejected_count = 0;
  std::map<WorkClass, size_t> served_counts;
  Duration longest_wait{};
};

TEST_F(RequestLimiterTest, QueuesABurst) {
  send_requests(1000, 5ms);
  send_requests(0, 3s);
  EXPECT_EQ(rejected_count, 0);
  EXPECT_GT(longest_wait, 1500ms);
}

TEST_F(RequestLimiterTest, ShedsASustainedOverloadQuicklyAndRecoversWhenItEnds) {
  send_requests(5, 6s);
  EXPECT_TRUE(limiter.is_overloaded());
  longest_wait = {};
  rejected_count = 0;
  send_requests(5, 1s);
  EXPECT_NEAR(rejected_count, 5000 - 2560, 100);
  EXPECT_LE(longest_wait, 101ms);

  send_requests(1, 300ms);
  EXPECT_FALSE(limiter.is_overloaded());
  rejected_count = 0;
  send_requests(1, 1s);
  EXPECT_EQ(rejected_count, 0);
}

TEST_F(RequestLimiterTest, FiveTimesTheCapacityShedsOnlyTheLowerClasses) {
  for (int elapsed_ms = 0; elapsed_ms < 20'000; ++elapsed_ms) {
    for (int index = 0; index < 10; ++index) send_request(WorkClass::kNewRoom);
    for (int index = 0; index < 2; ++index) send_request(WorkClass::kJoining);
    send_request(WorkClass::kSinging);
    simulation.world.run_for(1ms);
  }
  send_requests(0, 3s);
  EXPECT_EQ(served_counts[WorkClass::kSinging], 20'000);
  EXPECT_GT(served_counts[WorkClass::kJoining], 20 * 1500);
}

TEST_F(RequestLimiterTest, FirstClassOutlastsAStallWhileJoinsAreShed) {
  for (int elapsed_ms = 0; elapsed_ms < 6000; ++elapsed_ms) {
    for (int index = 0; index < 5; ++index) send_request(WorkClass::kJoining);
    simulation.world.run_for(1ms);
  }
  ASSERT_GT(rejected_count, 0);
  send_requests(1000, 1ms);
  send_requests(0, 1s);
  EXPECT_EQ(served_counts[WorkClass::kSinging], 1000);
}

TEST_F(RequestLimiterTest, RefusesNewRoomsAtOnceWhileOtherRequestsQueue) {
  send_requests(2000, 1ms);
  send_requests(0, RequestLimiter::kBacklogAge);
  send_request(WorkClass::kNewRoom);
  EXPECT_EQ(rejected_count, 1);
  send_requests(0, 1s);
  send_request(WorkClass::kNewRoom);
  EXPECT_EQ(served_counts[WorkClass::kNewRoom], 1);
}

TEST_F(RequestLimiterTest, KeepsSheddingAfterTheQueueWasBrieflyEmpty) {
  send_requests(5, 6s);
  send_requests(0, 200ms);
  longest_wait = {};
  send_requests(5, 2s);
  EXPECT_LE(longest_wait, 101ms);

  send_requests(0, 2s);
  rejected_count = 0;
  send_requests(1000, 5ms);
  send_requests(0, 3s);
  EXPECT_EQ(rejected_count, 0);
}

}  // namespace
}  // namespace cuckoo::cluster
