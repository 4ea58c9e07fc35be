#include <gtest/gtest.h>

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

}  // namespace
}  // namespace cuckoo::test
