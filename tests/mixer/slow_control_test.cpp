// Control threads that get CPU time only at long intervals, while the mix threads run on.
#include <gtest/gtest.h>

#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {
namespace {

/// The parameter is the mean time between two turns of a control thread, in milliseconds.
class SlowControlTest : public testing::TestWithParam<int> {
 protected:
  static constexpr RoomId kRoomCount = 12;

  void SetUp() override {
    cluster.separates_mix_threads = true;
    for (int index = 0; index < 3; ++index)
      cluster.mixers.emplace_back(cluster, "mixer-" + std::to_string(index));
    cluster.run_for(4s);
    for (RoomId room_id = 1; room_id <= kRoomCount; ++room_id) {
      ASSERT_TRUE(cluster.create_room(room_id, 2, room_id % 3));
      ASSERT_TRUE(cluster.apply_command(room_id, make_command(pb::COMMAND_PLAY)));
    }
    cluster.simulation.etcd.set_commit_delay(20ms);
    cluster.run_for(2s);
  }

  Detached starve_control_thread(MixerHost& host) {
    while (true) {
      const Duration stall_time =
          from_seconds(GetParam() / 1e3 * (0.75 + backend.random.draw_fraction() / 2));
      host.node.process.stall_for(stall_time);
      co_await backend.process.sleep_for(stall_time + 10us);
    }
  }

  Detached send_seeks(RoomId room_id) {
    pb::RoomCommandRequest request;
    request.set_room_id(room_id);
    while (true) {
      co_await backend.process.sleep_for(from_seconds(2 * backend.random.draw_fraction()));
      *request.mutable_command() = make_command(pb::COMMAND_SEEK, 100);
      request.mutable_command()->set_id(++sent_count);
      const Time start_time = backend.process.now();
      const auto event = co_await backend.transport.call<pb::RoomEvent>(
          cluster.mixers[room_id % 3].node.process.get_host(), request, 10s);
      latency_sum += backend.process.now() - start_time;
      ++(event ? applied_count : failed_count);
    }
  }

  MixerCluster cluster{0};
  simulator::Node& backend = cluster.get_backend();
  uint64_t sent_count = 0;
  int applied_count = 0;
  int failed_count = 0;
  Duration latency_sum{};
};

TEST_P(SlowControlTest, CommandsNeedFewWrites) {
  const simulator::KeySpace& key_space = cluster.simulation.etcd.get_key_space();
  const cluster::Revision start_revision = key_space.get_revision();
  for (MixerHost& host : cluster.mixers) starve_control_thread(host);
  for (RoomId room_id = 1; room_id <= kRoomCount; ++room_id) send_seeks(room_id);
  cluster.run_for(30s);
  EXPECT_EQ(failed_count, 0);
  EXPECT_LE(key_space.get_revision() - start_revision, 3 * applied_count);
  EXPECT_LE(latency_sum / applied_count, 12 * GetParam() * 1ms);
}

INSTANTIATE_TEST_SUITE_P(Intervals, SlowControlTest, testing::Values(60, 100, 130, 200, 300));

}  // namespace
}  // namespace cuckoo::test
