#include <gtest/gtest.h>

#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {
namespace {

class RoomErasureTest : public testing::Test {
 protected:
  static constexpr RoomId kRoom = 1;

  void SetUp() override {
    ASSERT_TRUE(cluster.create_room(kRoom, 3));
    member = &cluster.add_singer(kRoom, "member");
    cluster.add_singer(kRoom, "erased-user");
    cluster.run_for(1s);
  }

  void remove_and_erase_user() {
    for (const pb::CommandKind kind : {pb::COMMAND_REMOVE, pb::COMMAND_ERASE_USER}) {
      pb::Command command = make_command(kind);
      command.set_user_id("erased-user");
      ASSERT_TRUE(cluster.apply_command(kRoom, command));
    }
  }

  MixerCluster cluster{3};
  simulator::Network& network = cluster.simulation.network;
  TestSinger* member = nullptr;
};

TEST_F(RoomErasureTest, MemberWhoWasBehindGetsNoIdAndFreesTheSeat) {
  const auto partition =
      network.add_partition({member->node.process.get_host()}, {"mixer-0", "mixer-1", "mixer-2"});
  member->events.clear();
  remove_and_erase_user();
  network.heal_partition(partition);
  cluster.run_for(2s);
  ASSERT_EQ(member->events.size(), 2);
  EXPECT_EQ(member->events[0].first.command().user_id(), "");
  EXPECT_EQ(member->session->get_room_state().members_size(), 1);
}

TEST_F(RoomErasureTest, OtherUsersKeepTheEntriesThatEarlierMixersRead) {
  cluster.add_singer(kRoom, "other-user");
  for (const char* user_id : {"other-user", "erased-user"}) {
    for (const pb::CommandKind kind : {pb::COMMAND_SET_MUTED, pb::COMMAND_REMOVE}) {
      pb::Command command = make_command(kind);
      command.set_user_id(user_id);
      command.set_flag(true);
      ASSERT_TRUE(cluster.apply_command(kRoom, command));
    }
  }
  remove_and_erase_user();
  const pb::RoomRecord record = cluster.read_record(kRoom);
  EXPECT_EQ(record.SerializeAsString().find("erased-user"), std::string::npos);
  EXPECT_EQ(record.revocations(0).user_id(), "other-user");
  EXPECT_EQ(record.restrictions(0).user_id(), "other-user");
}

TEST_F(RoomErasureTest, GrantOfAKeptSeatNamesEveryMissedTakeBeforeAGap) {
  const uint32_t applied_sequence = member->session->get_room_state().sequence();
  std::set<uint32_t> expected_takes;
  const auto record_take = [&] {
    expected_takes.insert(cluster.apply_command(kRoom, make_command(pb::COMMAND_PLAY))->sequence());
    ASSERT_TRUE(cluster.apply_command(kRoom, make_command(pb::COMMAND_STOP)));
    cluster.run_for(5s);
  };
  pb::RoomJoinRequest request;
  request.mutable_claims()->set_room_id(kRoom);
  request.mutable_claims()->set_user_id("member");
  request.mutable_join()->set_instance_id(member->session->get_member().instance_id());
  request.mutable_join()->set_is_resumption(true);
  const auto check_grant = [&] {
    const pb::JoinGrant grant = *cluster.simulation.world.wait_for(
        cluster.call_primary<pb::JoinGrant>(cluster.get_backend(), request));
    std::set<uint32_t> takes;
    uint32_t sequence = applied_sequence;
    for (const pb::RoomEvent& event : grant.recent_events()) {
      if (event.sequence() != sequence + 1) continue;
      ++sequence;
      if (event.command().kind() == pb::COMMAND_PLAY) takes.insert(sequence);
    }
    EXPECT_EQ(takes, expected_takes);
    EXPECT_LT(sequence, grant.state().sequence()) << "the client must replace its state";
  };
  record_take();
  remove_and_erase_user();
  check_grant();
  record_take();
  check_grant();
}

TEST_F(RoomErasureTest, SuccessorThatWasBehindDoesNotRestoreTheUser) {
  MixerHost& primary = cluster.get_placed_mixer(kRoom, 0);
  const simulator::Network::HostSet standbys = {
      cluster.get_placed_mixer(kRoom, 1).node.process.get_host(),
      cluster.get_placed_mixer(kRoom, 2).node.process.get_host()};
  network.add_partition(standbys, {primary.node.process.get_host()});
  const auto partition =
      network.add_partition(standbys, {"backend", member->node.process.get_host(), "erased-user"});
  remove_and_erase_user();
  member->node.process.kill();
  primary.node.process.kill();
  network.heal_partition(partition);
  // The play joins the claim's write, which the slow commit makes the successor repeat.
  cluster.simulation.etcd.set_commit_delay(400ms);
  pb::AwaitTakeoverRequest wait;
  wait.set_room_id(kRoom);
  wait.set_timeout_ms(20'000);
  pb::RoomCommandRequest play;
  play.set_room_id(kRoom);
  *play.mutable_command() = make_command(pb::COMMAND_PLAY);
  play.mutable_command()->set_id(1);
  Transport& transport = cluster.get_backend().transport;
  for (const std::string& host : standbys) {
    transport.call<pb::Empty>(host, wait, 20s).then([&, host](const Result<pb::Empty>&) {
      transport.call<pb::RoomEvent>(host, play, 3s);
    });
  }
  cluster.run_for(25s);
  const pb::RoomRecord record = cluster.read_record(kRoom);
  EXPECT_EQ(record.SerializeAsString().find("erased-user"), std::string::npos);
  ASSERT_EQ(record.state().playback(), pb::PLAYBACK_PLAYING);
  ASSERT_EQ(record.revocations_size(), 1);
  EXPECT_NE(record.revocations(0).user_hash(), 0);
}

}  // namespace
}  // namespace cuckoo::test
