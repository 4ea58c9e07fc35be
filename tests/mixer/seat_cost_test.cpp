#include <gtest/gtest.h>

#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {
namespace {

TEST(SeatCostAdmissionTest, AThreadWhoseSeatsCostMoreThanCalibratedRefusesOnlyNewRooms) {
  MixerCluster cluster(0);
  Duration busy_time{};
  cluster.edit_options = [&](MixerHost&, mixer::MixerOptions& options) {
    options.threads[0].read_busy_time = [&] { return busy_time; };
  };
  const auto run_at_load = [&](int load_percent) {
    for (Duration elapsed{}; elapsed < 5s; elapsed += 10ms) {
      busy_time += Duration(10ms) * load_percent / 100;
      cluster.run_for(10ms);
    }
  };
  cluster.mixers.emplace_back(cluster, "mixer-0");
  cluster.run_for(4s);
  ASSERT_TRUE(cluster.create_room(1, kMaxSeats));
  const TestSinger& singer = cluster.add_singer(1, "first");
  for (size_t index = 1; index < kMaxSeats; ++index) cluster.add_singer(1, std::to_string(index));

  // The thread has time for 17 such seats, and not for its 36.
  run_at_load(43);
  EXPECT_TRUE(cluster.create_room(2, kMaxSeats));
  EXPECT_TRUE(cluster.create_room(3, 2).has_error(ErrorCode::kNoCapacity));

  const size_t mix_count = singer.heard_stamps.size();
  run_at_load(100);
  EXPECT_NEAR(singer.heard_stamps.size() - mix_count, 5s / kFrameDuration, 2);
  EXPECT_TRUE(cluster.apply_command(1, make_command(pb::COMMAND_PLAY)));

  run_at_load(20);
  EXPECT_TRUE(cluster.create_room(3, 2));
}

}  // namespace
}  // namespace cuckoo::test
