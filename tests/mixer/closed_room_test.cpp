#include <gtest/gtest.h>

#include "tests/known_issue.h"
#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {
namespace {

TEST(ClosedRoomTest, NobodyIsHeardWhileTheLastTakeWaitsForASinger) {
  constexpr RoomId kRoom = 1;
  MixerCluster cluster;
  ASSERT_TRUE(cluster.create_room(kRoom, 3));
  const TestSinger& first = cluster.add_singer(kRoom, "first");
  cluster.add_singer(kRoom, "second");
  TestSinger& third = cluster.add_singer(kRoom, "third");
  ASSERT_TRUE(cluster.apply_command(kRoom, make_command(pb::COMMAND_PLAY)));
  cluster.run_for(2s);
  // The take stays writable for 20 s, and the other sessions last as long.
  third.node.process.kill();
  const auto close = cluster.apply_command(kRoom, make_command(pb::COMMAND_CLOSE));
  ASSERT_TRUE(close);
  cluster.run_for(5s);
  ASSERT_FALSE(first.end_status);
  EXPECT_EQ(first.heard_stamps.rbegin()->first, close->segment().start_tick() - 1);
  cluster.run_for(25s);
  EXPECT_TRUE(first.end_status);
  EXPECT_EQ(cluster.saved_stamps[first.session->get_member().id()], first.recorded_stamps);
}

TEST(ClosedRoomTest, MemberWhoTalksOnAfterTheCloseIsNotHeard) {
  constexpr RoomId kRoom = 1;
  MixerCluster cluster;
  ASSERT_TRUE(cluster.create_room(kRoom, 3));
  const TestSinger& listener = cluster.add_singer(kRoom, "listener");
  TestSinger& talker = cluster.add_singer(kRoom, "talker");
  TestSinger& vanished = cluster.add_singer(kRoom, "vanished");
  ASSERT_TRUE(cluster.apply_command(kRoom, make_command(pb::COMMAND_PLAY)));
  cluster.run_for(2s);
  vanished.node.process.kill();
  ASSERT_TRUE(cluster.apply_command(kRoom, make_command(pb::COMMAND_STOP)));
  cluster.run_for(2s);
  // The talker hears of the close neither from a mixer nor by a rejoin.
  talker.loses_media_downlink = true;
  cluster.join_caller = &vanished.node;
  const auto close = cluster.apply_command(kRoom, make_command(pb::COMMAND_CLOSE));
  ASSERT_TRUE(close);
  cluster.run_for(5s);
  ASSERT_FALSE(talker.session->get_room_state().is_closed());
  EXPECT_NEAR(listener.heard_stamps.rbegin()->first, close->tick() + 50, 2);
}

/// Fills two thirds of a cluster six times within 20 s, with rooms of 8 seats that close while
/// their takes wait for `singer_count` vanished singers. Returns how many rooms were refused.
int count_refused_rooms(int singer_count) {
  MixerCluster cluster(3);
  int refused_count = 0;
  for (RoomId first_id = 1; first_id <= 36; first_id += 6) {
    std::vector<RoomId> room_ids;
    for (RoomId room_id = first_id; room_id < first_id + 6; ++room_id) {
      if (cluster.create_room(room_id, kMaxSeats, room_id % 3)) room_ids.push_back(room_id);
    }
    refused_count += 6 - static_cast<int>(room_ids.size());
    for (const RoomId room_id : room_ids) {
      for (int index = 0; index < singer_count; ++index) {
        pb::RoomJoinRequest request;
        request.mutable_claims()->set_room_id(room_id);
        request.mutable_claims()->set_user_id(std::to_string(index));
        request.mutable_claims()->set_role(pb::ROLE_SINGER);
        request.mutable_join()->set_instance_id(1 + index);
        std::ignore = cluster.call_primary<pb::JoinGrant>(cluster.get_backend(), request);
      }
    }
    for (const pb::CommandKind kind : {pb::COMMAND_PLAY, pb::COMMAND_CLOSE}) {
      cluster.run_for(800ms);
      for (const RoomId room_id : room_ids) cluster.send_command(room_id, make_command(kind));
    }
    cluster.run_for(1s);
    for (const RoomId room_id : room_ids)
      EXPECT_EQ(cluster.read_record(room_id).state().members_size(), singer_count);
  }
  EXPECT_TRUE(cluster.sealed_takes.empty());
  return refused_count;
}

TEST(ClosedRoomSeatsTest, FreeSeatsOfClosedRoomsBlockNoAdmission) {
  EXPECT_EQ(count_refused_rooms(1), 0);
}

TEST(ClosedRoomSeatsTest, VanishedSingersOfClosedRoomsBlockNoAdmission) {
  const int refused_count = count_refused_rooms(kMaxSeats);
  EXPECT_KNOWN_ISSUE("MISS-434", EXPECT_EQ(refused_count, 0));
}

}  // namespace
}  // namespace cuckoo::test
