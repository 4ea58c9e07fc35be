#include "mixer/take_links.h"

#include <gtest/gtest.h>

#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {
namespace {

TEST(TakeLinksTest, FiguresCoverEveryPrimaryOfTheTake) {
  constexpr RoomId kRoomId = 7;
  MixerCluster cluster(5);
  ASSERT_TRUE(cluster.create_room(kRoomId, 4));
  TestSinger& stalled_singer = cluster.add_singer(kRoomId, "ana");
  cluster.add_singer(kRoomId, "bo");
  cluster.run_for(2s);
  ASSERT_TRUE(cluster.apply_command(kRoomId, make_command(pb::COMMAND_PLAY)));
  cluster.run_for(10s);
  stalled_singer.node.process.pause();
  cluster.run_for(1s);
  stalled_singer.node.process.resume();
  // The last primary was not one of the room's mixers during the gap.
  for (int crash_index = 0; crash_index < 3; ++crash_index) {
    cluster.run_for(10s);
    cluster.get_placed_mixer(kRoomId, 0).node.process.kill();
  }
  cluster.run_for(9s);
  ASSERT_TRUE(cluster.apply_command(kRoomId, make_command(pb::COMMAND_STOP)));
  cluster.run_for(5s);

  const auto& participants = cluster.sealed_takes.at(0).participants();
  EXPECT_NEAR(participants.at(0).link().longest_gap_ms(), 1000, 100);
  EXPECT_NEAR(participants.at(0).link().concealed_frames(), 50, 15);
  EXPECT_LT(participants.at(1).link().longest_gap_ms(), 100);
  // The take has 2,500 frames, and each crash loses the count of at most 1.25 s.
  EXPECT_GT(participants.at(1).link().mixed_frames(), 2300);
  EXPECT_LT(participants.at(1).link().mixed_frames(), 2520);
}

TEST(TakeLinksTest, SingersFiguresCoverTheTimeOfAMute) {
  constexpr RoomId kRoomId = 7;
  MixerCluster cluster(3);
  ASSERT_TRUE(cluster.create_room(kRoomId, 4));
  cluster.add_singer(kRoomId, "ana");
  ASSERT_TRUE(cluster.apply_command(kRoomId, make_command(pb::COMMAND_PLAY)));
  cluster.run_for(2s);
  pb::Command mute = make_command(pb::COMMAND_SET_MUTED);
  mute.set_user_id("ana");
  mute.set_flag(true);
  ASSERT_TRUE(cluster.apply_command(kRoomId, mute));
  cluster.run_for(18s);
  ASSERT_TRUE(cluster.apply_command(kRoomId, make_command(pb::COMMAND_STOP)));
  cluster.run_for(5s);

  const pb::LinkReport& link = cluster.sealed_takes.at(0).participants(0).link();
  EXPECT_LT(link.mixed_frames() + link.concealed_frames(), 150);
  EXPECT_NEAR(link.frame_count(), 1000, 75);
}

TEST(TakeLinksTest, ListenersFiguresCoverItsTimeInTheTakeAndNameNoUser) {
  constexpr RoomId kRoomId = 7;
  MixerCluster cluster(3);
  ASSERT_TRUE(cluster.create_room(kRoomId, 4));
  cluster.add_singer(kRoomId, "ana");
  ASSERT_TRUE(cluster.apply_command(kRoomId, make_command(pb::COMMAND_PLAY)));
  cluster.run_for(10s);
  cluster.add_singer(kRoomId, "listener-id", "", pb::ROLE_LISTENER);
  cluster.run_for(10s);
  cluster.get_placed_mixer(kRoomId, 0).node.process.kill();
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.apply_command(kRoomId, make_command(pb::COMMAND_STOP)));
  cluster.run_for(5s);

  const pb::TakeDescription& take = cluster.sealed_takes.at(0);
  EXPECT_EQ(take.participants_size(), 1);
  ASSERT_EQ(take.listeners_size(), 1);
  const pb::ListenerLink& listener = take.listeners(0);
  EXPECT_NEAR(listener.frame_count(), 1000, 75);
  EXPECT_TRUE(listener.link().is_partial());
  EXPECT_EQ(take.SerializeAsString().find("listener-id"), std::string::npos);
}

TEST(TakeLinksTest, ListenersBeyondTheLimitHaveNoFigures) {
  mixer::TakeLinks::Shares shares;
  for (MemberId member_id = 1; member_id <= 100; ++member_id) {
    pb::LinkShare& share = *shares.Add();
    share.set_member_id(member_id);
    share.set_is_listener(true);
  }
  mixer::TakeLinks links(1);
  links.merge_shares(shares);
  EXPECT_EQ(links.describe_take({}).listeners_size(), mixer::TakeLinks::kMaxListenerShareCount);
}

/// A singer has a gap of about 20 frames, and the primary crashes `crash_delay` after its end.
uint32_t measure_min_concealed_count(Duration crash_delay) {
  constexpr RoomId kRoomId = 7;
  uint32_t min_concealed_count = UINT32_MAX;
  // These span the interval at which mixers exchange their figures.
  for (Duration start_delay = 5s; start_delay < 6s; start_delay += 50ms) {
    MixerCluster cluster(3);
    EXPECT_TRUE(cluster.create_room(kRoomId, 4));
    TestSinger& stalled_singer = cluster.add_singer(kRoomId, "ana");
    cluster.add_singer(kRoomId, "bo");
    cluster.run_for(2s);
    EXPECT_TRUE(cluster.apply_command(kRoomId, make_command(pb::COMMAND_PLAY)));
    cluster.run_for(start_delay);
    stalled_singer.node.process.pause();
    cluster.run_for(400ms);
    stalled_singer.node.process.resume();
    cluster.run_for(crash_delay);
    cluster.get_placed_mixer(kRoomId, 0).node.process.kill();
    cluster.run_for(5s);
    EXPECT_TRUE(cluster.apply_command(kRoomId, make_command(pb::COMMAND_STOP)));
    cluster.run_for(5s);
    const pb::LinkReport& link = cluster.sealed_takes.at(0).participants().at(0).link();
    EXPECT_TRUE(link.is_partial());
    min_concealed_count = std::min(min_concealed_count, link.concealed_frames());
  }
  return min_concealed_count;
}

TEST(TakeLinksTest, FiguresHaveAGapThatEndsHalfASecondBeforeACrash) {
  EXPECT_GE(measure_min_concealed_count(500ms), 15);
}

TEST(TakeLinksTest, FiguresThatOmitAGapJustBeforeACrashArePartial) {
  EXPECT_LT(measure_min_concealed_count(0ms), 10) << "of about 20";
}

TEST(TakeLinksTest, FiguresOfASinglePrimaryAreNotPartial) {
  constexpr RoomId kRoomId = 7;
  MixerCluster cluster(3);
  ASSERT_TRUE(cluster.create_room(kRoomId, 4));
  cluster.add_singer(kRoomId, "ana");
  cluster.run_for(2s);
  for (const pb::CommandKind kind : {pb::COMMAND_PLAY, pb::COMMAND_STOP}) {
    ASSERT_TRUE(cluster.apply_command(kRoomId, make_command(kind)));
    cluster.run_for(5s);
  }
  const pb::LinkReport& link = cluster.sealed_takes.at(0).participants().at(0).link();
  EXPECT_GT(link.mixed_frames(), 200);
  EXPECT_FALSE(link.is_partial());
}

class TakeLinksOutageTest : public testing::Test {
 protected:
  static constexpr RoomId kRoomId = 7;
  static constexpr uint32_t kSongFrameCount = 1000;

  void SetUp() override {
    ASSERT_TRUE(cluster.create_room(kRoomId, 4));
    for (const char* user_id : {"ana", "bo"}) cluster.add_singer(kRoomId, user_id);
    pb::Command command = make_command(pb::COMMAND_SET_SONG);
    command.mutable_song()->set_frame_count(kSongFrameCount);
    ASSERT_TRUE(cluster.apply_command(kRoomId, command));
    ASSERT_TRUE(cluster.apply_command(kRoomId, make_command(pb::COMMAND_PLAY)));
    cluster.run_for(3s);
  }

  void cut_singers(const simulator::Network::HostSet& hosts, Duration duration) {
    const auto partition = cluster.simulation.network.add_partition(
        hosts, {"mixer-0", "mixer-1", "mixer-2", "mixer-3"});
    cluster.run_for(duration);
    cluster.simulation.network.heal_partition(partition);
  }

  pb::LinkReport read_first_link() {
    cluster.run_for(45s);
    return cluster.sealed_takes.at(0).participants().at(0).link();
  }

  MixerCluster cluster;
};

TEST_F(TakeLinksOutageTest, FiguresEndWithTheTakesLastFrame) {
  const pb::LinkReport link = read_first_link();
  EXPECT_EQ(link.mixed_frames() + link.concealed_frames(), kSongFrameCount);
}

TEST_F(TakeLinksOutageTest, GapOutlastsTheSingersChannel) {
  cut_singers({"ana"}, 14s);
  const pb::LinkReport link = read_first_link();
  EXPECT_NEAR(link.longest_gap_ms(), 14'000, 200);
  EXPECT_EQ(link.mixed_frames() + link.concealed_frames(), kSongFrameCount);
}

TEST_F(TakeLinksOutageTest, OutageOfAllSingersUntilAfterTheStopIsConcealed) {
  cut_singers({"ana", "bo"}, 50s);
  const pb::LinkReport link = read_first_link();
  EXPECT_LT(link.mixed_frames(), 150);
  EXPECT_EQ(link.mixed_frames() + link.concealed_frames(), kSongFrameCount);
  EXPECT_FALSE(link.is_partial());
}

TEST_F(TakeLinksOutageTest, FiguresAfterALossOfAllMixersArePartial) {
  for (MixerHost& host : cluster.mixers) host.node.process.kill();
  for (const char* node_id : {"mixer-4", "mixer-5"}) cluster.mixers.emplace_back(cluster, node_id);
  cluster.run_for(8s);
  ASSERT_TRUE(cluster.simulation.world.wait_for(cluster.get_backend().transport.call<pb::RoomState>(
      "mixer-4", cluster.make_recovery_request(kRoomId), 1s)));
  const pb::LinkReport link = read_first_link();
  EXPECT_GT(link.mixed_frames(), 0);
  EXPECT_TRUE(link.is_partial());
}

}  // namespace
}  // namespace cuckoo::test
