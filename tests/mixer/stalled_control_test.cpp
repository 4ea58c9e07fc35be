// A control thread that stalls during a seek, while its mixer's mix thread runs on.
#include <gtest/gtest.h>

#include "protocol/room_state.h"
#include "tests/known_issue.h"
#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {
namespace {

/// The parameter is the time from the seek's sending to the stall. Its values span the write, the
/// consent and the announcement.
class StalledControlTest : public testing::TestWithParam<int> {
 protected:
  static constexpr RoomId kRoomId = 1;

  void SetUp() override {
    cluster.separates_mix_threads = true;
    for (int index = 0; index < 4; ++index)
      cluster.mixers.emplace_back(cluster, "mixer-" + std::to_string(index));
    cluster.run_for(4s);
    ASSERT_TRUE(cluster.create_room(kRoomId, 4));
    singer = &cluster.add_singer(kRoomId, "ana");
    cluster.add_singer(kRoomId, "bo");
    ASSERT_TRUE(cluster.apply_command(kRoomId, make_command(pb::COMMAND_PLAY)));
    cluster.run_for(5s);
    for (const int rank : {0, 1, 2}) hosts.push_back(&cluster.get_placed_mixer(kRoomId, rank));
  }

  void send_seek() {
    pb::RoomCommandRequest request;
    request.set_room_id(kRoomId);
    *request.mutable_command() = make_command(pb::COMMAND_SEEK, 5000);
    request.mutable_command()->set_id(1);
    std::ignore = cluster.get_backend().transport.call<pb::RoomEvent>("mixer-0", request, 1s);
  }

  /// Counts the mixes that the singer got with another stamp than the room's final timeline has.
  size_t count_wrong_mixes() {
    const Timeline timeline = protocol::make_timeline(cluster.read_record(kRoomId).state());
    return std::ranges::count_if(singer->heard_stamps, [&](const auto& entry) {
      return entry.second.is_recorded() && timeline.get_stamp(entry.first) != entry.second;
    });
  }

  Duration measure_longest_gap() const {
    Tick longest_tick_count = 0;
    Tick previous_tick = singer->heard_stamps.begin()->first;
    for (const auto& [tick, stamp] : singer->heard_stamps)
      longest_tick_count = std::max(longest_tick_count, tick - std::exchange(previous_tick, tick));
    return longest_tick_count * kFrameDuration;
  }

  /// The shortest time from the announcement of a segment to its start.
  Duration find_shortest_notice() const {
    Duration shortest_notice = 1s;
    for (const auto& [event, notice_period] : singer->events) {
      if (event.has_segment()) shortest_notice = std::min(shortest_notice, notice_period);
    }
    return shortest_notice;
  }

  void place_room_again() {
    const auto successor = std::ranges::find_if(
        cluster.mixers, [this](MixerHost& host) { return std::ranges::count(hosts, &host) == 0; });
    const pb::RecoverRoomRequest request = cluster.make_recovery_request(kRoomId);
    ASSERT_TRUE(
        cluster.simulation.world.wait_for(cluster.get_backend().transport.call<pb::RoomState>(
            successor->node.process.get_host(), request, 1s)));
  }

  bool is_mix_arriving() {
    const size_t mix_count = singer->heard_stamps.size();
    cluster.run_for(1s);
    return singer->heard_stamps.size() > mix_count + 45;
  }

  MixerCluster cluster{0};
  std::vector<MixerHost*> hosts;
  TestSinger* singer = nullptr;
};

TEST_P(StalledControlTest, StandbyContinuesInTheRightSegment) {
  send_seek();
  cluster.run_for(GetParam() * 1us);
  hosts[0]->node.process.pause();
  cluster.run_for(6s);
  EXPECT_EQ(count_wrong_mixes(), 0);
  EXPECT_LE(measure_longest_gap(), 300ms);
  EXPECT_TRUE(is_mix_arriving());
}

TEST_P(StalledControlTest, NoMixerMixesTheEndedSegmentUntilTheRoomIsPlacedAgain) {
  send_seek();
  cluster.run_for(GetParam() * 1us);
  for (MixerHost* host : hosts) host->node.process.pause();
  cluster.run_for(6s);
  place_room_again();
  cluster.run_for(1s);
  EXPECT_EQ(count_wrong_mixes(), 0);
}

TEST_P(StalledControlTest, MixResumesWithTheControlThreads) {
  send_seek();
  cluster.run_for(GetParam() * 1us);
  for (MixerHost* host : hosts) host->node.process.stall_for(2s);
  cluster.run_for(3s);
  EXPECT_TRUE(is_mix_arriving());
  EXPECT_EQ(count_wrong_mixes(), 0);
}

TEST_P(StalledControlTest, SuccessorAnnouncesInTimeIfThePrimaryStallsForLongest) {
  send_seek();
  cluster.run_for(GetParam() * 1us);
  for (MixerHost* host : hosts) host->node.process.stall_for(host == hosts[0] ? 4s : 2s);
  cluster.run_for(6s);
  EXPECT_GT(find_shortest_notice(), 200ms);
  EXPECT_EQ(count_wrong_mixes(), 0);
  EXPECT_TRUE(is_mix_arriving());
}

TEST_P(StalledControlTest, SuccessorAnnouncesInTimeAlthoughItsClaimIsSlow) {
  send_seek();
  cluster.run_for(GetParam() * 1us);
  hosts[0]->node.process.pause();
  cluster.run_for(100ms);
  cluster.simulation.etcd.set_commit_delay(400ms);
  cluster.run_for(6s);
  EXPECT_GT(find_shortest_notice(), 200ms);
  EXPECT_EQ(count_wrong_mixes(), 0);
}

TEST_P(StalledControlTest, OutageOfEtcdDuringTheSeekInterruptsNoMix) {
  send_seek();
  cluster.run_for(GetParam() * 1us);
  for (const size_t index : {0, 1, 2}) cluster.simulation.etcd.get_member(index).pause();
  cluster.run_for(10s);
  EXPECT_EQ(measure_longest_gap(), kFrameDuration);
  EXPECT_TRUE(is_mix_arriving());
}

TEST_P(StalledControlTest, SuccessorWithoutEtcdMixesOn) {
  send_seek();
  cluster.run_for(GetParam() * 1us);
  hosts[0]->node.process.pause();
  for (const size_t index : {0, 1, 2}) cluster.simulation.etcd.get_member(index).pause();
  cluster.run_for(3s);
  EXPECT_TRUE(is_mix_arriving());
}

TEST_F(StalledControlTest, MixerThatPlacesTheRoomAgainKeepsACommittedPosition) {
  const uint32_t sequence = cluster.read_record(kRoomId).state().sequence();
  send_seek();
  const cluster::Revision revision = cluster.simulation.etcd.get_key_space().get_revision();
  while (cluster.simulation.etcd.get_key_space().get_revision() == revision) cluster.run_for(20us);
  for (MixerHost* host : hosts) host->node.process.pause();
  cluster.run_for(6s);
  ASSERT_GT(cluster.read_record(kRoomId).state().sequence(), sequence);
  place_room_again();
  for (MixerHost* host : hosts) host->node.process.resume();
  cluster.run_for(5s);
  EXPECT_EQ(count_wrong_mixes(), 0);
  EXPECT_KNOWN_ISSUE("WRONG-229", EXPECT_GT(find_shortest_notice(), 0ms));
}

TEST_F(StalledControlTest, ReplacedPrimaryMixesAnEndedSegmentForMembersWhoHearNoOtherMixer) {
  const simulator::Network::HostSet other_mixers{"mixer-1", "mixer-2", "mixer-3"};
  simulator::Network& network = cluster.simulation.network;
  network.add_partition(other_mixers, {"mixer-0", "ana", "bo"}, /*is_one_way=*/true);
  hosts[0]->node.process.pause();
  hosts[0]->mix_process.stall_for(500ms);
  cluster.run_for(1s);
  ASSERT_NE(&cluster.get_placed_mixer(kRoomId, 0), hosts[0]);
  ASSERT_TRUE(cluster.apply_command(kRoomId, make_command(pb::COMMAND_SEEK, 5000)));
  cluster.run_for(2s);
  EXPECT_KNOWN_ISSUE("WRONG-229", EXPECT_EQ(count_wrong_mixes(), 0));
}

INSTANTIATE_TEST_SUITE_P(DelaysInMicroseconds, StalledControlTest, testing::Range(400, 4800, 200));

}  // namespace
}  // namespace cuckoo::test
