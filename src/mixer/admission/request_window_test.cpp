#include "mixer/admission/request_window.h"

#include <gtest/gtest.h>

#include "harness/simulator/world.h"

namespace cuckoo::mixer {
namespace {

class RequestWindowTest : public testing::Test {
 protected:
  /// A coordinator's.
  static constexpr Duration kCallerTimeout = 3s;

  ~RequestWindowTest() override { world.kill_all(); }

  /// The requests share one queue, in which each takes `service_time`.
  Future<Status> serve_request(Duration extra_delay) {
    queue_end_time = std::max(queue_end_time, process.now()) + service_time;
    co_await process.sleep_for(queue_end_time - process.now() + extra_delay);
    co_return Status();
  }

  /// Sends a request every `interval`. One in ten takes `rare_delay` longer.
  void run_requests(Duration duration, Duration interval, Duration rare_delay = {}) {
    timely_count = refused_count = 0;
    for (int64_t index = 0; index < duration / interval; ++index) {
      const Duration extra_delay = base_delay + (index % 10 == 0 ? rare_delay : 0s);
      window.run_request<Unit>(request, [this, extra_delay] { return serve_request(extra_delay); })
          .then([this, start_time = process.now()](const Status& status) {
            timely_count += status && process.now() - start_time < kCallerTimeout;
            refused_count += status.has_error(ErrorCode::kRateLimited);
          });
      world.run_for(interval);
    }
  }

  pb::RoomCommandRequest request;
  size_t room_count = 0;
  simulator::World world;
  simulator::Process& process = world.create_process("mixer");
  RequestWindow window{process, [this] { return room_count; }};
  Duration service_time = 5ms;
  Duration base_delay = 20ms;
  Time queue_end_time = process.now();
  int timely_count = 0;
  int refused_count = 0;
};

TEST_F(RequestWindowTest, ThreeTimesTheCapacityIsShedAndTheRestServedInTime) {
  run_requests(15s, service_time / 3);
  run_requests(10s, service_time / 3);
  EXPECT_GE(timely_count, 0.95 * (10s / service_time));
  EXPECT_TRUE(window.has_backlog());
  run_requests(3s, 2 * service_time);
  run_requests(3s, 2 * service_time);
  EXPECT_EQ(refused_count, 0);
  EXPECT_FALSE(window.has_backlog());
}

TEST_F(RequestWindowTest, ConstantLatencyAndAFewSlowRequestsShedNothing) {
  service_time = 0s;
  base_delay = 900ms;
  run_requests(20s, 2ms, 4s);
  EXPECT_EQ(refused_count, 0);
  EXPECT_FALSE(window.has_backlog());
}

TEST_F(RequestWindowTest, WindowReopensAfterAStallThoughLatencyStaysHigh) {
  service_time = 0s;
  base_delay = 4s;
  run_requests(30s, 5ms);
  base_delay = 900ms;
  run_requests(20s, 5ms);
  run_requests(5s, 5ms);
  EXPECT_EQ(refused_count, 0);
}

TEST_F(RequestWindowTest, UsualRequestsPassASlowNetwork) {
  service_time = 0s;
  base_delay = 2s;
  room_count = 1000;
  run_requests(30s, 10ms);
  EXPECT_EQ(refused_count, 0);
}

TEST_F(RequestWindowTest, LeavesThatWaitForStoresShedNothing) {
  service_time = 0s;
  base_delay = 4s;
  request.mutable_command()->set_kind(pb::COMMAND_LEAVE);
  run_requests(20s, 5ms);
  EXPECT_EQ(refused_count, 0);
  base_delay = 20ms;
  request.mutable_command()->set_kind(pb::COMMAND_SEEK);
  run_requests(1s, 5ms);
  EXPECT_EQ(refused_count, 0);
  EXPECT_FALSE(window.has_backlog());
}

TEST_F(RequestWindowTest, ElectionOfEtcdShedsNothing) {
  service_time = 1ms;
  run_requests(1s, 5ms);
  queue_end_time = process.now() + 2s;
  run_requests(6s, 5ms);
  EXPECT_EQ(refused_count, 0);
}

}  // namespace
}  // namespace cuckoo::mixer
