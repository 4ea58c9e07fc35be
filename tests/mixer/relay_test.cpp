// A member who is cut off from the primary, or who drops its own packets to raise a false alarm.
#include <gtest/gtest.h>

#include "protocol/packet_type.h"
#include "tests/known_issue.h"
#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {
namespace {

class RelayTest : public testing::Test {
 protected:
  static constexpr RoomId kRoom = 1;

  void SetUp() override {
    ASSERT_TRUE(cluster.create_room(kRoom, 2));
    other = &cluster.add_singer(kRoom, "other");
  }

  void TearDown() override { EXPECT_EQ(cluster.mix_thread_allocation_count, 0); }

  void start_song(Duration link_delay = {}) {
    cut = &cluster.add_singer(kRoom, "cut");
    other->link_delay = cut->link_delay = link_delay;
    cluster.run_for(link_delay == Duration() ? 2s : 20s);
    ASSERT_TRUE(cluster.apply_command(kRoom, make_command(pb::COMMAND_PLAY)));
    cluster.run_for(2s);
    other->heard_stamps.clear();
    cut->heard_stamps.clear();
    cluster.run_for(1s);
  }

  auto cut_from_mixer(int rank) {
    return network.add_partition({"cut"},
                                 {cluster.get_placed_mixer(kRoom, rank).node.process.get_host()});
  }

  /// The longest run of ticks in which either singer did not hear the other.
  [[nodiscard]] Duration get_longest_gap() const {
    const Tick end_tick =
        std::max(other->heard_stamps.rbegin()->first, cut->heard_stamps.rbegin()->first);
    Tick longest = 0;
    for (const TestSinger* singer : {other, cut}) {
      Tick previous = singer->heard_stamps.begin()->first - 1;
      for (const auto& [tick, stamp] : singer->heard_stamps)
        longest = std::max(longest, tick - std::exchange(previous, tick) - 1);
      longest = std::max(longest, end_tick - previous);
    }
    return longest * kFrameDuration;
  }

  /// Between the first and the last tick in which `listener` heard the other singer.
  static size_t count_unheard_ticks(const TestSinger& listener) {
    const auto& stamps = listener.heard_stamps;
    return stamps.rbegin()->first - stamps.begin()->first + 1 - stamps.size();
  }

  void expect_whole_take_without_a_move() {
    ASSERT_TRUE(cluster.apply_command(kRoom, make_command(pb::COMMAND_STOP)));
    cluster.run_for(3s);
    ASSERT_EQ(cluster.sealed_takes.size(), 1);
    for (const TestSinger* singer : {other, cut}) {
      EXPECT_GT(singer->recorded_stamps.size(), 100);
      EXPECT_EQ(cluster.saved_stamps[singer->session->get_member().id()], singer->recorded_stamps);
      EXPECT_EQ(singer->saved_stamps, singer->recorded_stamps);
    }
    EXPECT_EQ(protocol::get_epoch_counter(cluster.read_record(kRoom).state().placement().epoch()),
              1);
  }

  MixerCluster cluster;
  simulator::Network& network = cluster.simulation.network;
  TestSinger* other = nullptr;
  TestSinger* cut = nullptr;
};

TEST_F(RelayTest, LastingAlarmNeitherMovesTheRoomNorRaisesAnotherMembersUplink) {
  start_song();
  const size_t start_count = other->sent_datagram_count;
  cut_from_mixer(0);
  cluster.run_for(100s);
  EXPECT_LE(other->sent_datagram_count - start_count, 100 * (50 + 3));
  EXPECT_LE(get_longest_gap(), 100ms);
  expect_whole_take_without_a_move();
}

TEST_F(RelayTest, GapIsWithinTheLimitUpToARoundTripOf180Milliseconds) {
  start_song(89ms);
  cut_from_mixer(0);
  cluster.run_for(8s);
  std::cout << "gap: " << get_longest_gap() / 1ms << " ms\n";
  EXPECT_LE(get_longest_gap(), 300ms);
  expect_whole_take_without_a_move();
}

// The relay waits one more round trip, for the alarm's confirmation.
TEST_F(RelayTest, GapOfADistantMemberWhoOnlyFailsToHearThePrimary) {
  start_song(89ms);
  network.add_partition({"mixer-0"}, {"cut"}, true);
  cluster.run_for(8s);
  std::cout << "gap: " << get_longest_gap() / 1ms << " ms\n";
  EXPECT_KNOWN_ISSUE("MISS-2", EXPECT_LE(get_longest_gap(), 300ms));
  EXPECT_LE(get_longest_gap(), 500ms);
  expect_whole_take_without_a_move();
}

// The mixer drops the old session at the Hello, and the member uses it until the Welcome.
TEST_F(RelayTest, MemberWithoutADownlinkIsStillHeardDuringANewHandshake) {
  start_song(89ms);
  cut->loses_media_downlink = true;
  cluster.run_for(2s);
  EXPECT_EQ(count_unheard_ticks(*other), 0);
  cluster.run_for(2s);
  cut->loses_media_downlink = false;
  cluster.run_for(2s);
  std::cout << "unheard ticks: " << count_unheard_ticks(*other) << "\n";
  EXPECT_KNOWN_ISSUE("MISS-89", EXPECT_EQ(count_unheard_ticks(*other), 0));
  expect_whole_take_without_a_move();
}

TEST_F(RelayTest, SecondStandbyRelaysForAMemberWhoReachesNoOtherMixer) {
  start_song();
  cut_from_mixer(0);
  cut_from_mixer(1);
  cluster.run_for(8s);
  EXPECT_LE(get_longest_gap(), 100ms);
  expect_whole_take_without_a_move();
}

TEST_F(RelayTest, RelaySurvivesTheLossOfItsStandby) {
  start_song();
  cut_from_mixer(0);
  cluster.run_for(3s);
  cluster.get_placed_mixer(kRoom, 1).node.process.kill();
  cluster.run_for(8s);
  EXPECT_LE(get_longest_gap(), 300ms);
  expect_whole_take_without_a_move();
}

TEST_F(RelayTest, MemberWhoHasNeverReachedThePrimarySings) {
  network.add_partition({"cut"}, {"mixer-0"});
  // The fixture's join goes to the primary, and not through a coordinator.
  cluster.join_caller = &cluster.get_backend();
  start_song();
  cluster.run_for(15s);
  EXPECT_LE(get_longest_gap(), 20ms);
  expect_whole_take_without_a_move();
}

TEST_F(RelayTest, LostFramesAreResentThroughTheStandby) {
  start_song();
  cut_from_mixer(0);
  cut->loss_period = 7;
  cluster.run_for(8s);
  expect_whole_take_without_a_move();
}

TEST_F(RelayTest, CutInOneDirectionIsRelayedToo) {
  start_song();
  for (const bool is_uplink : {true, false}) {
    const auto partition = is_uplink ? network.add_partition({"cut"}, {"mixer-0"}, true)
                                     : network.add_partition({"mixer-0"}, {"cut"}, true);
    cluster.run_for(8s);
    network.heal_partition(partition);
    cluster.run_for(2s);
  }
  EXPECT_LE(get_longest_gap(), 140ms);
  expect_whole_take_without_a_move();
}

TEST_F(RelayTest, AShortBurstOfUplinkLossRaisesNoAlarm) {
  start_song();
  const size_t start_count = cut->sent_datagram_count;
  for (int second = 0; second < 3; ++second) {
    const auto partition = network.add_partition({"cut"}, {"mixer-0"}, true);
    cluster.run_for(3 * kFrameDuration);
    network.heal_partition(partition);
    cluster.run_for(1s - 3 * kFrameDuration);
  }
  // A frame per tick, and a keepalive per second to each standby.
  EXPECT_NEAR(cut->sent_datagram_count - start_count, 3 * (50 + 2), 2);
  expect_whole_take_without_a_move();
}

TEST_F(RelayTest, RelayEndsWhenThePathReturns) {
  start_song();
  const auto partition = cut_from_mixer(0);
  cluster.run_for(8s);
  network.heal_partition(partition);
  cluster.run_for(2s);
  const size_t sent_count = cut->sent_datagram_count;
  const size_t mix_count = cut->received_mix_count;
  cluster.run_for(10s);
  EXPECT_LE(cut->sent_datagram_count - sent_count, 10 * (50 + 3));
  EXPECT_NEAR(cut->received_mix_count - mix_count, 10 * 50, 2);
  EXPECT_LE(get_longest_gap(), 100ms);
  expect_whole_take_without_a_move();
}

TEST_F(RelayTest, RelayedMemberFollowsAFailover) {
  start_song();
  cut_from_mixer(0);
  cluster.run_for(3s);
  cluster.mixers[0].node.process.kill();
  cluster.run_for(3s);
  EXPECT_LE(get_longest_gap(), 300ms);
  EXPECT_NE(&cluster.get_placed_mixer(kRoom, 0), &cluster.mixers[0]);
}

}  // namespace
}  // namespace cuckoo::test
