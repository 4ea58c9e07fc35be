// The clock of a room that is placed again while etcd is slow.
#include <gtest/gtest.h>

#include "mixer/failover/peer_rpc.pb.h"
#include "tests/known_issue.h"
#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {
namespace {

class RecoveryDelayTest : public testing::Test {
 protected:
  static constexpr RoomId kRoom = 1;

  void SetUp() override {
    ASSERT_TRUE(cluster.create_room(kRoom, 2));
    cluster.add_singer(kRoom, "first");
    ASSERT_TRUE(cluster.apply_command(kRoom, make_command(pb::COMMAND_PLAY)));
    cluster.run_for(2s);
    for (const int rank : {0, 1, 2}) lost_hosts.push_back(&cluster.get_placed_mixer(kRoom, rank));
  }

  simulator::Process& get_backend() { return cluster.get_backend().process; }

  void kill_mixers() {
    for (MixerHost* host : lost_hosts) host->node.process.kill();
  }

  /// Places the room on the remaining mixer. Returns how far its clock is ahead of the former one.
  Duration recover_room(Duration read_delay) {
    const auto host = std::ranges::find_if(cluster.mixers, [&](MixerHost& candidate) {
      return std::ranges::count(lost_hosts, &candidate) == 0;
    });
    const Time start_time = get_backend().now();
    pb::RecoverRoomRequest request = cluster.make_recovery_request(kRoom);
    request.set_coordinator_unix_ms(to_unix_ms(get_backend().get_wall_time()));
    for (const size_t index : {0, 1, 2})
      cluster.simulation.etcd.get_member(index).stall_for(read_delay);
    EXPECT_TRUE(call_mixer<pb::RoomState>(*host, request));
    pb::RoomClockRequest clock_request;
    clock_request.set_room_id(kRoom);
    const Result<pb::RoomClock> clock = call_mixer<pb::RoomClock>(*host, clock_request);
    return Duration(clock->room_time_ns() - request.room_time_ns()) -
           (get_backend().now() - start_time);
  }

  template <typename Response>
  Result<Response> call_mixer(MixerHost& host, const auto& request) {
    return cluster.simulation.world.wait_for(
        cluster.get_backend().transport.call<Response>(host.node.process.get_host(), request, 3s));
  }

  MixerCluster cluster;
  std::vector<MixerHost*> lost_hosts;
};

TEST_F(RecoveryDelayTest, SlowReadOfTheRecordDoesNotSetTheClockBack) {
  kill_mixers();
  cluster.run_for(1s);
  EXPECT_LT(std::chrono::abs(recover_room(400ms)), 5ms);
}

TEST_F(RecoveryDelayTest, UnannouncedSeekAfterSlowCommitsDoesNotAdvanceTheClock) {
  cluster.simulation.etcd.set_commit_delay(1200ms);
  ASSERT_TRUE(cluster.apply_command(kRoom, make_command(pb::COMMAND_SEEK, 100)));
  const uint32_t sequence = cluster.read_record(kRoom).state().sequence();
  // The primary expects another slow commit, and so chooses a distant position.
  cluster.simulation.etcd.set_commit_delay({});
  cluster.send_command(kRoom, make_command(pb::COMMAND_SEEK, 200));
  while (cluster.read_record(kRoom).state().sequence() == sequence) cluster.run_for(100us);
  kill_mixers();
  EXPECT_KNOWN_ISSUE("MISS-135", EXPECT_LT(recover_room({}), 5ms));
}

}  // namespace
}  // namespace cuckoo::test
