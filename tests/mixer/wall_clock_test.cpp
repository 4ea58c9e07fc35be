// The clock of a room that is placed again without a member's estimate.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "mixer/recovered_clock.h"
#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {
namespace {

/// Creates a room on mixer 0, replaces all mixers, and recovers the room on mixer `mixer_count`.
/// `prepare_creation` runs just before the creation. Returns the absolute error of the room's
/// clock, in milliseconds.
int64_t measure_clock_error_ms(size_t mixer_count, size_t wrong_index, Duration wall_clock_error,
                               const std::function<void(MixerCluster&)>& prepare_creation = {}) {
  constexpr RoomId kRoomId = 1;
  MixerCluster cluster(0);
  simulator::Node& backend = cluster.get_backend();
  const auto replace_mixers = [&] {
    for (MixerHost& host : cluster.mixers) host.node.process.kill();
    for (size_t count = 0; count < mixer_count; ++count) {
      const size_t index = cluster.mixers.size();
      MixerHost& host = cluster.mixers.emplace_back(cluster, "mixer-" + std::to_string(index));
      if (index == wrong_index) host.node.process.jump_wall_clock(wall_clock_error);
    }
    cluster.run_for(30s);
  };
  const auto place_room = [&](size_t index, auto request) {
    request.set_room_id(kRoomId);
    request.set_coordinator_unix_ms(to_unix_ms(backend.process.get_wall_time()));
    EXPECT_TRUE(cluster.simulation.world.wait_for(backend.transport.call<pb::RoomState>(
        cluster.mixers[index].node.process.get_host(), request, 1s)));
  };
  replace_mixers();
  if (prepare_creation) prepare_creation(cluster);
  const Time clock_origin = backend.process.now() - mixer::kInitialRoomTime;
  pb::CreateRoomRequest creation;
  creation.mutable_settings()->set_seat_count(2);
  place_room(0, creation);
  replace_mixers();
  pb::RecoverRoomRequest recovery;
  recovery.set_lost_epoch(cluster.read_record(kRoomId).state().placement().epoch());
  place_room(mixer_count, recovery);
  const Tick claim_tick = cluster.read_record(kRoomId).recent_events().rbegin()->tick();
  return std::chrono::abs(get_tick_start(claim_tick) -
                          RoomTime(backend.process.now() - clock_origin)) /
         1ms;
}

TEST(WallClockTest, OneMixersWrongClockDoesNotMoveARecoveredRoom) {
  for (const size_t mixer_count : {2, 3}) {
    for (size_t wrong_index = 0; wrong_index < 2 * mixer_count; ++wrong_index) {
      for (const Duration error : {20s, -600s}) {
        EXPECT_LT(measure_clock_error_ms(mixer_count, wrong_index, error), 200)
            << mixer_count << " mixers, wrong_index " << wrong_index;
      }
    }
  }
}

TEST(WallClockTest, PeerReadingsFromBeforeAClockStepDoNotDateARoom) {
  for (const Duration step : {1h, -1h}) {
    const auto correct_all_clocks = [step](MixerCluster& cluster) {
      for (MixerHost& host : cluster.mixers) host.node.process.jump_wall_clock(-step);
      cluster.run_for(10s);
      for (MixerHost& host : cluster.mixers) host.node.process.jump_wall_clock(step);
    };
    EXPECT_LT(measure_clock_error_ms(3, 0, 0s, correct_all_clocks), 200);
  }
}

TEST(WallClockTest, ExpectedFailureWrong101MixerWithoutPeers) {
  const int64_t error_ms = measure_clock_error_ms(1, 0, 20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(error_ms, 200) << "WRONG-101", "WRONG-101");
}

}  // namespace
}  // namespace cuckoo::test
