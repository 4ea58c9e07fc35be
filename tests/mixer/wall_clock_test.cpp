// A room that is placed again without a member's clock, by a mixer whose wall clock is wrong.
#include <gtest/gtest.h>

#include "protocol/capture_permit.h"
#include "tests/known_issue.h"
#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {
namespace {

class WallClockTest : public testing::TestWithParam<Duration> {
 protected:
  static constexpr RoomId kRoom = 1;

  void SetUp() override {
    ASSERT_TRUE(cluster.create_room(kRoom, 2));
    singer = &cluster.add_singer(kRoom, "first");
    pb::Command command = make_command(pb::COMMAND_SET_SONG);
    command.mutable_song()->set_frame_count(4min / kFrameDuration);
    ASSERT_TRUE(cluster.apply_command(kRoom, command));
    ASSERT_TRUE(cluster.apply_command(kRoom, make_command(pb::COMMAND_PLAY)));
    cluster.run_for(3s);
    for (MixerHost& host : cluster.mixers) host.node.process.kill();
    cluster.mixers.emplace_back(cluster, "mixer-4").node.process.jump_wall_clock(GetParam());
    cluster.run_for(30s);
    singer->node.process.kill();
  }

  Result<pb::RoomState> recover_room(pb::ClockFallback fallback) {
    pb::RecoverRoomRequest request = cluster.make_recovery_request(kRoom);
    request.clear_room_time_ns();
    request.set_clock_fallback(fallback);
    return cluster.simulation.world.wait_for(
        cluster.get_backend().transport.call<pb::RoomState>("mixer-4", request, 1s));
  }

  MixerCluster cluster;
  TestSinger* singer = nullptr;
};

TEST_P(WallClockTest, SongIsNotContinued) {
  EXPECT_TRUE(recover_room(pb::CLOCK_FALLBACK_NONE).has_error(ErrorCode::kInvalidArgument));
}

TEST_P(WallClockTest, InterruptedTakePermitsEveryFrameOfARunThatIsThenReplaced) {
  ASSERT_TRUE(recover_room(pb::CLOCK_FALLBACK_INTERRUPT_SONG));
  cluster.add_singer(kRoom, "first");
  cluster.run_for(30s);
  const pb::TakeDescription& take = cluster.sealed_takes.at(0);
  EXPECT_TRUE(take.is_interrupted());
  const protocol::CapturePermit permit(take, take.participants(0),
                                       singer->session->get_member().instance_id());
  const Stamp last_stamp = *singer->recorded_stamps.rbegin();
  EXPECT_GT(last_stamp.frame_index, 30s / kFrameDuration);
  EXPECT_TRUE(permit.allows_tick(*permit.find_capture_tick(last_stamp)));
}

TEST_P(WallClockTest, MuteInAnInterruptedTakeRefusesLaterFrames) {
  ASSERT_TRUE(recover_room(pb::CLOCK_FALLBACK_INTERRUPT_SONG));
  pb::Command mute = make_command(pb::COMMAND_SET_MUTED);
  mute.set_user_id("first");
  mute.set_flag(true);
  ASSERT_TRUE(cluster.apply_command(kRoom, mute));
  const pb::TakeDescription take = cluster.read_record(kRoom).open_takes(0);
  const protocol::CapturePermit permit(take, take.participants(0),
                                       singer->session->get_member().instance_id());
  const int64_t later_tick =
      *permit.find_capture_tick(*singer->recorded_stamps.rbegin()) + 2min / kFrameDuration;
  EXPECT_KNOWN_ISSUE("SEC-22", EXPECT_FALSE(permit.allows_tick(later_tick)));
}

TEST_P(WallClockTest, TakeOfASongThatHasEndedIsNotInterrupted) {
  ASSERT_TRUE(recover_room(pb::CLOCK_FALLBACK_SONG_ENDED));
  cluster.run_for(30s);
  EXPECT_FALSE(cluster.sealed_takes.at(0).is_interrupted());
}

INSTANTIATE_TEST_SUITE_P(Errors, WallClockTest, testing::Values(-20s, 0s, 600s));

}  // namespace
}  // namespace cuckoo::test
