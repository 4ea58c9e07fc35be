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
    play_time = cluster.simulation.world.get_true_time();
    cluster.run_for(3s);
    for (MixerHost& host : cluster.mixers) host.node.process.kill();
    cluster.mixers.emplace_back(cluster, "mixer-4").node.process.jump_wall_clock(GetParam());
    cluster.run_for(30s);
  }

  Result<pb::RoomState> recover_room(pb::ClockFallback fallback, bool is_singer_online = false) {
    if (!is_singer_online) singer->node.process.kill();
    pb::RecoverRoomRequest request = cluster.make_recovery_request(kRoom);
    request.clear_room_time_ns();
    request.set_clock_fallback(fallback);
    return call_mixer<pb::RoomState>(request);
  }

  template <typename Response>
  Result<Response> call_mixer(const auto& request) {
    return cluster.simulation.world.wait_for(
        cluster.get_backend().transport.call<Response>("mixer-4", request, 1s));
  }

  /// Makes one attempt, as the backend.
  Result<pb::RoomEvent> try_command(pb::CommandKind kind, const std::string& user_id = "first") {
    pb::RoomCommandRequest request;
    request.set_room_id(kRoom);
    pb::Command& command = *request.mutable_command();
    command.set_id(++last_command_id);
    command.set_kind(kind);
    command.set_user_id(user_id);
    command.set_flag(true);
    return call_mixer<pb::RoomEvent>(request);
  }

  MixerCluster cluster;
  TestSinger* singer = nullptr;
  Time play_time;
  uint64_t last_command_id = 0;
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

TEST_P(WallClockTest, NoMuteOrRemovalIsConfirmedWhileAnOfflineSingerMayBeSinging) {
  ASSERT_TRUE(recover_room(pb::CLOCK_FALLBACK_INTERRUPT_SONG));
  cluster.add_singer(kRoom, "second");
  while (cluster.simulation.world.get_true_time() < play_time + 4min + 1s) {
    for (const auto kind : {pb::COMMAND_SET_MUTED, pb::COMMAND_REMOVE})
      ASSERT_TRUE(try_command(kind).has_error(ErrorCode::kUnavailable));
    cluster.run_for(1s);
  }
  EXPECT_TRUE(try_command(pb::COMMAND_SET_MUTED, "second"));
  // The room does not know that its mixers were lost for 30 s.
  cluster.run_for(35s);
  const Result<pb::RoomEvent> mute = try_command(pb::COMMAND_SET_MUTED);
  ASSERT_TRUE(mute);
  EXPECT_FALSE(mute->is_capture_position_unknown());
}

TEST_P(WallClockTest, MuteSaysThatItMissesARunThatReturnsAndKeepsItsClock) {
  ASSERT_TRUE(recover_room(pb::CLOCK_FALLBACK_INTERRUPT_SONG, true));
  cluster.run_for(14s);
  const Result<pb::RoomEvent> mute = try_command(pb::COMMAND_SET_MUTED);
  ASSERT_TRUE(mute);
  EXPECT_TRUE(mute->is_capture_position_unknown());
}

TEST_P(WallClockTest, MuteAfterASecondJoinSaysThatItMissesTheFirstRun) {
  ASSERT_TRUE(recover_room(pb::CLOCK_FALLBACK_INTERRUPT_SONG));
  cluster.add_singer(kRoom, "first");
  cluster.run_for(2s);
  const Result<pb::RoomEvent> mute = try_command(pb::COMMAND_SET_MUTED);
  ASSERT_TRUE(mute);
  EXPECT_TRUE(mute->is_capture_position_unknown());
}

TEST_P(WallClockTest, MuteAfterASecondJoinRefusesLaterFramesOfTheFirstRun) {
  ASSERT_TRUE(recover_room(pb::CLOCK_FALLBACK_INTERRUPT_SONG));
  cluster.add_singer(kRoom, "first");
  cluster.run_for(2s);
  ASSERT_TRUE(try_command(pb::COMMAND_SET_MUTED));
  cluster.run_for(30s);
  const pb::TakeDescription& take = cluster.sealed_takes.at(0);
  const protocol::CapturePermit permit(take, take.participants(0),
                                       singer->session->get_member().instance_id());
  Stamp stamp = *singer->recorded_stamps.rbegin();
  stamp.frame_index += 1min / kFrameDuration;
  EXPECT_KNOWN_ISSUE("SEC-22", EXPECT_FALSE(permit.allows_tick(*permit.find_capture_tick(stamp))));
}

TEST_P(WallClockTest, RunThatRejoinsWithoutASessionCannotDelayItsRemoval) {
  ASSERT_TRUE(recover_room(pb::CLOCK_FALLBACK_INTERRUPT_SONG));
  cluster.run_for(20s);
  pb::RoomJoinRequest request;
  request.mutable_claims()->set_room_id(kRoom);
  request.mutable_claims()->set_user_id("first");
  request.mutable_join()->set_instance_id(singer->session->get_member().instance_id());
  request.mutable_join()->set_is_resumption(true);
  ASSERT_TRUE(call_mixer<pb::JoinGrant>(request));
  const Result<pb::RoomEvent> removal = try_command(pb::COMMAND_REMOVE);
  ASSERT_TRUE(removal);
  EXPECT_TRUE(removal->is_capture_position_unknown());
}

TEST_P(WallClockTest, RemovalDoesNotWaitAfterASongThatHasEnded) {
  ASSERT_TRUE(recover_room(pb::CLOCK_FALLBACK_SONG_ENDED));
  cluster.run_for(20s);
  const Result<pb::RoomEvent> removal = try_command(pb::COMMAND_REMOVE);
  ASSERT_TRUE(removal);
  EXPECT_FALSE(removal->is_capture_position_unknown());
}

TEST_P(WallClockTest, TakeOfASongThatHasEndedIsNotInterrupted) {
  ASSERT_TRUE(recover_room(pb::CLOCK_FALLBACK_SONG_ENDED));
  cluster.run_for(30s);
  EXPECT_FALSE(cluster.sealed_takes.at(0).is_interrupted());
}

INSTANTIATE_TEST_SUITE_P(Errors, WallClockTest, testing::Values(-20s, 0s, 600s));

}  // namespace
}  // namespace cuckoo::test
