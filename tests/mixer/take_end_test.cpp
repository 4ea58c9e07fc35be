#include <gtest/gtest.h>

#include "protocol/room_state.h"
#include "protocol/take_timeline.h"
#include "tests/known_issue.h"
#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {
namespace {

class TakeEndTest : public testing::Test {
 protected:
  static constexpr RoomId kRoom = 1;

  void SetUp() override {
    ASSERT_TRUE(cluster.create_room(kRoom, 2));
    first = &cluster.add_singer(kRoom, "first");
    second = &cluster.add_singer(kRoom, "second");
  }

  pb::RoomEvent apply_command(pb::CommandKind kind, uint32_t frame_index = 0) {
    return *cluster.apply_command(kRoom, make_command(kind, frame_index));
  }

  void set_song_length(uint32_t frame_count) {
    pb::Command command = make_command(pb::COMMAND_SET_SONG);
    command.mutable_song()->set_frame_count(frame_count);
    ASSERT_TRUE(cluster.apply_command(kRoom, command));
  }

  void kill_singers() {
    for (TestSinger* singer : {first, second}) singer->node.process.kill();
  }

  /// Kills the room's mixers, and places the room on the remaining one after `outage`.
  void recover_room_after(Duration outage) {
    std::vector<MixerHost*> hosts;
    for (const int rank : {0, 1, 2}) hosts.push_back(&cluster.get_placed_mixer(kRoom, rank));
    for (MixerHost* host : hosts) host->node.process.kill();
    cluster.run_for(outage);
    const pb::RecoverRoomRequest request = cluster.make_recovery_request(kRoom);
    for (MixerHost& host : cluster.mixers) {
      if (std::ranges::count(hosts, &host) != 0) continue;
      ASSERT_TRUE(
          cluster.simulation.world.wait_for(cluster.get_backend().transport.call<pb::RoomState>(
              host.node.process.get_host(), request, 1s)));
    }
  }

  MixerCluster cluster;
  TestSinger* first = nullptr;
  TestSinger* second = nullptr;
};

TEST_F(TakeEndTest, TalkAfterTheSongIsHeardAndNotSavedWhileEtcdDelaysTheStop) {
  set_song_length(200);
  apply_command(pb::COMMAND_PLAY);
  cluster.run_for(2s);
  simulator::Network& network = cluster.simulation.network;
  const auto partition = network.add_partition({"etcd-0", "etcd-1", "etcd-2"},
                                               {"mixer-0", "mixer-1", "mixer-2", "mixer-3"});
  cluster.run_for(10s);
  EXPECT_GT(first->heard_stamps.rbegin()->second.frame_index, 500);
  network.heal_partition(partition);
  cluster.run_for(15s);
  EXPECT_FALSE(cluster.sealed_takes.empty());
  EXPECT_EQ(cluster.saved_stamps[first->session->get_member().id()].size(), 200);
}

TEST_F(TakeEndTest, OnlyAPausePastTheSongsEndStopsTheTake) {
  set_song_length(500);
  for (const uint32_t frame_index : {490, 499}) {
    EXPECT_TRUE(cluster.sealed_takes.empty());
    apply_command(pb::COMMAND_PLAY);
    cluster.run_for(2s);
    apply_command(pb::COMMAND_SEEK, frame_index);
    apply_command(pb::COMMAND_PAUSE);
    cluster.run_for(4s);
    if (frame_index == 490) apply_command(pb::COMMAND_SEEK, 0);
  }
  EXPECT_EQ(cluster.sealed_takes.size(), 1);
  EXPECT_EQ(cluster.saved_stamps[first->session->get_member().id()], first->recorded_stamps);
}

TEST_F(TakeEndTest, GracePeriodRestartsAfterARecovery) {
  apply_command(pb::COMMAND_PLAY);
  cluster.run_for(2s);
  kill_singers();
  apply_command(pb::COMMAND_STOP);
  cluster.run_for(12s);
  recover_room_after(6s);
  cluster.run_for(12s);
  EXPECT_KNOWN_ISSUE("MISS-85", EXPECT_FALSE(cluster.sealed_takes.empty()));
  cluster.run_for(12s);
  EXPECT_FALSE(cluster.sealed_takes.empty());
}

TEST_F(TakeEndTest, ShorterNextSongCutsNothingFromAStoppingTake) {
  apply_command(pb::COMMAND_PLAY);
  cluster.run_for(3s);
  const pb::RoomEvent stop = apply_command(pb::COMMAND_STOP);
  set_song_length(10);
  cluster.run_for(3s);
  EXPECT_EQ(first->saved_stamps.size(), stop.segment().left_frame_index());
}

TEST_F(TakeEndTest, TakeWithoutASongLengthDoesNotGrowWhileNobodyPlaysIt) {
  apply_command(pb::COMMAND_PLAY);
  cluster.run_for(3s);
  kill_singers();
  recover_room_after(2min);
  cluster.run_for(1min);
  EXPECT_LE(protocol::get_played_end(cluster.sealed_takes.at(0), 0), 150);
  EXPECT_TRUE(cluster.sealed_takes.at(0).is_interrupted());
}

TEST_F(TakeEndTest, TakeIncludesAnOutageThatItsSingersOutlast) {
  apply_command(pb::COMMAND_PLAY);
  cluster.run_for(3s);
  recover_room_after(8s);
  const pb::RoomEvent stop = apply_command(pb::COMMAND_STOP);
  cluster.run_for(10s);
  EXPECT_EQ(protocol::get_played_end(cluster.sealed_takes.at(0), 0),
            stop.segment().left_frame_index());
}

TEST_F(TakeEndTest, EmptyRoomStaysOpenForTwoMinutesAfterItsTake) {
  set_song_length(130s / kFrameDuration);
  apply_command(pb::COMMAND_PLAY);
  kill_singers();
  cluster.run_for(130s + protocol::kEmptyRoomTimeout - 2s);
  EXPECT_TRUE(cluster.read_record(kRoom).has_state());
  cluster.run_for(4s);
  EXPECT_FALSE(cluster.read_record(kRoom).has_state());
}

TEST_F(TakeEndTest, GracePeriodOfAPausedTakeCountsFromItsStop) {
  apply_command(pb::COMMAND_PLAY);
  first->node.process.kill();
  apply_command(pb::COMMAND_PAUSE);
  cluster.run_for(25s);
  apply_command(pb::COMMAND_STOP);
  cluster.run_for(protocol::kSealGracePeriod - 1s);
  EXPECT_TRUE(cluster.sealed_takes.empty());
  cluster.run_for(2s);
  EXPECT_EQ(cluster.sealed_takes.size(), 1);
}

TEST_F(TakeEndTest, FrameFromBeforeAnUnmuteIsNotRecorded) {
  apply_command(pb::COMMAND_PLAY);
  pb::Command command = make_command(pb::COMMAND_SET_MUTED);
  command.set_user_id("first");
  command.set_flag(true);
  const Tick tick = cluster.apply_command(kRoom, command)->tick() + 100;
  cluster.run_for(4s);
  command.set_flag(false);
  cluster.send_command(kRoom, command);
  session::Session& session = *first->session;
  ASSERT_TRUE(cluster.simulation.world.run_until([&] { return !session.get_member().is_muted(); }));
  const Stamp stamp = protocol::make_timeline(session.get_room_state()).get_stamp(tick);
  EXPECT_FALSE(session.submit_frame({tick, stamp, as_byte_span(std::string_view("voice"))}));
}

TEST_F(TakeEndTest, WindowEndsWithTheAnnouncementOfADelayedMute) {
  apply_command(pb::COMMAND_PLAY);
  pb::Command command = make_command(pb::COMMAND_SET_MUTED);
  command.set_user_id("first");
  for (const Duration slow_time : {Duration(100ms), Duration(5s)}) {
    cluster.run_for(3s);
    cluster.simulation.etcd.set_commit_delay(900ms);
    command.set_flag(true);
    cluster.send_command(kRoom, command);
    cluster.run_for(slow_time);
    cluster.simulation.etcd.set_commit_delay({});
    cluster.run_for(3s);
    const pb::TakeDescription take = cluster.read_record(kRoom).open_takes(0);
    const Tick last_tick =
        take.segments(0).start_tick() + first->recorded_stamps.rbegin()->frame_index;
    EXPECT_NEAR(take.participants(0).windows().rbegin()->end_tick(), last_tick + 14, 3);
    command.set_flag(false);
    ASSERT_TRUE(cluster.apply_command(kRoom, command));
  }
}

TEST_F(TakeEndTest, RoomWhoseLogIsNeverIdleFinishesItsTakeAndReplacesItsStandby) {
  apply_command(pb::COMMAND_PLAY);
  MixerHost& standby = cluster.get_placed_mixer(kRoom, 2);
  cluster.simulation.etcd.set_commit_delay(280ms);
  pb::Command command = make_command(pb::COMMAND_SET_READY);
  command.set_user_id("first");
  for (int step = 0; step < 100; ++step, cluster.run_for(250ms)) {
    cluster.send_command(kRoom, step % 2 == 0 ? command : make_command(pb::COMMAND_SEEK));
    if (step != 4) continue;
    cluster.send_command(kRoom, make_command(pb::COMMAND_STOP));
    standby.node.process.kill();
  }
  const pb::RoomRecord record = cluster.read_record(kRoom);
  EXPECT_TRUE(record.open_takes().empty());
  EXPECT_NE(record.state().placement().mixers(2).node_id(), standby.node.process.get_host());
}

TEST_F(TakeEndTest, SuccessorDatesAnUnannouncedMuteAgain) {
  apply_command(pb::COMMAND_PLAY);
  cluster.run_for(3s);
  pb::Command command = make_command(pb::COMMAND_SET_MUTED);
  command.set_user_id("first");
  command.set_flag(true);
  cluster.simulation.etcd.set_commit_delay(400ms);
  cluster.send_command(kRoom, command);
  cluster.run_for(390ms);
  cluster.mixers[0].node.process.kill();
  cluster.run_for(5s);
  const pb::TakeDescription take = cluster.read_record(kRoom).open_takes(0);
  EXPECT_GT(take.participants(0).windows(0).end_tick(),
            take.segments(0).start_tick() + first->recorded_stamps.rbegin()->frame_index);
}

}  // namespace
}  // namespace cuckoo::test
