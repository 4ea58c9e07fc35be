#include "coordinator/recovery/request_delay.h"

#include <gtest/gtest.h>

#include "harness/simulator/world.h"
#include "protocol/room_time.h"

namespace cuckoo::coordinator {
namespace {

class RequestDelayTest : public testing::Test {
 protected:
  void run_for(std::chrono::seconds duration) {
    for (; duration > 0s; --duration) {
      world.run_for(1s);
      corrector->detect_step();
    }
  }

  void create_room(Duration mixer_error = {}) {
    run_for(3s);
    origin = process.now() - protocol::kInitialRoomTime;
    const WallTime wall_origin = process.get_wall_time() - protocol::kInitialRoomTime;
    record.set_coordinator_clock_origin_unix_ms(to_unix_ms(wall_origin));
    record.set_clock_origin_unix_ms(to_unix_ms(wall_origin + mixer_error));
    run_for(30s);
  }

  /// Returns the error of the corrected estimate of a request that took `delay`.
  int64_t measure_error_ms(Duration delay) {
    const Duration room_time = process.now() - origin;
    const RoomTimeEstimate estimate{(room_time - delay).count(), process.now()};
    world.run_for(300ms);
    return (Duration(corrector->correct_estimate(record, estimate).room_time_ns) - room_time) / 1ms;
  }

  simulator::World world{1};
  simulator::Process& process = world.create_process("coordinator", {});
  std::optional<RequestDelayCorrector> corrector{process};
  pb::RoomRecord record;
  Time origin;
};

TEST_F(RequestDelayTest, DelayedEstimateIsCorrectedAndAStaleOneIsNot) {
  create_room();
  EXPECT_EQ(measure_error_ms(1s), 0);
  EXPECT_EQ(measure_error_ms(-20ms), 0);
  EXPECT_EQ(measure_error_ms(25s), -25'000);
}

TEST_F(RequestDelayTest, SteppedClockCorrectsOnlyLaterRooms) {
  for (const Duration step : {1500ms, 100ms, -1500ms}) {
    create_room();
    EXPECT_EQ(measure_error_ms(1s), 0);
    process.jump_wall_clock(step);
    EXPECT_EQ(measure_error_ms(40ms), -40);
  }
}

TEST_F(RequestDelayTest, ClockOfARestartedCoordinatorCorrectsNothing) {
  create_room();
  process.jump_wall_clock(1s);
  corrector.emplace(process);
  EXPECT_EQ(measure_error_ms(40ms), -40);
}

TEST_F(RequestDelayTest, WrongClockOfTheMixerDoesNotAdvanceTheEstimate) {
  create_room(-1s);
  EXPECT_EQ(measure_error_ms(40ms), 0);
}

}  // namespace
}  // namespace cuckoo::coordinator
