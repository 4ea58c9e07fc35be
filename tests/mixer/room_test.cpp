#include <gtest/gtest.h>

#include "mixer/commands/room_record.h"
#include "mixer/failover/peer_rpc.pb.h"
#include "mixer/realtime/room_view.h"
#include "protocol/room_state.h"
#include "protocol/take_timeline.h"
#include "tests/allocation_counter/allocation_counter.h"
#include "tests/known_issue.h"
#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {
namespace {

/// Two singers in the middle of a song.
class SingingRoom : public testing::Test {
 protected:
  static constexpr RoomId kRoom = 1;

  void SetUp() override {
    ASSERT_TRUE(cluster.create_room(kRoom, 2));
    first = &cluster.add_singer(kRoom, "first");
    second = &cluster.add_singer(kRoom, "second");
    ASSERT_TRUE(apply_command(pb::COMMAND_PLAY));
    cluster.run_for(2s);
    first->heard_stamps.clear();
  }

  void TearDown() override {
    EXPECT_GT(get_allocation_count(), 0);
    EXPECT_EQ(cluster.mix_thread_allocation_count, 0);
  }

  Result<pb::RoomEvent> apply_command(pb::CommandKind kind, uint32_t frame_index = 0) {
    return cluster.apply_command(kRoom, make_command(kind, frame_index));
  }

  /// The longest run of ticks in which `first` did not hear `second`.
  [[nodiscard]] Duration get_longest_gap() const {
    Tick longest = 0;
    Tick previous = first->heard_stamps.begin()->first - 1;
    for (const auto& [tick, stamp] : first->heard_stamps)
      longest = std::max(longest, tick - std::exchange(previous, tick) - 1);
    return longest * kFrameDuration;
  }

  void stop_and_expect_whole_take() {
    ASSERT_TRUE(apply_command(pb::COMMAND_STOP));
    cluster.run_for(2s);
    ASSERT_EQ(cluster.sealed_takes.size(), 1);
    for (const TestSinger* singer : {first, second}) {
      EXPECT_EQ(cluster.saved_stamps[singer->session->get_member().id()], singer->recorded_stamps);
    }
    EXPECT_TRUE(cluster.read_record(kRoom).open_takes().empty());
  }

  void expect_one_timely_segment() {
    std::erase_if(first->events, [](const auto& entry) { return !entry.first.has_segment(); });
    ASSERT_EQ(first->events.size(), 1);
    EXPECT_GT(first->events[0].second, 400ms);
  }

  Future<Result<pb::Empty>> await_takeover(const MixerHost& standby) {
    pb::AwaitTakeoverRequest request;
    request.set_room_id(kRoom);
    request.set_timeout_ms(15'000);
    return cluster.get_backend().transport.call<pb::Empty>(standby.node.process.get_host(), request,
                                                           20s);
  }

  cluster::Revision get_etcd_revision() {
    return cluster.simulation.etcd.get_key_space().get_revision();
  }

  /// The one mixer that is neither primary nor standby.
  std::string get_unplaced_node_id() {
    std::set<std::string> node_ids;
    for (const MixerHost& host : cluster.mixers) node_ids.insert(host.node.process.get_host());
    for (const int rank : {0, 1, 2})
      node_ids.erase(cluster.get_placed_mixer(kRoom, rank).node.process.get_host());
    return *node_ids.begin();
  }

  /// A drain chooses the peer with the most free seats. Returns its node id.
  std::string make_unplaced_mixer_the_drain_target() {
    std::string target_id = get_unplaced_node_id();
    for (size_t index = 1; index < cluster.mixers.size(); ++index) {
      if (cluster.mixers[index].node.process.get_host() == target_id) continue;
      EXPECT_TRUE(cluster.create_room(kRoom + index, 4, index));
    }
    cluster.run_for(2s);
    return target_id;
  }

  Result<pb::RoomState> recover_room(const std::string& node_id,
                                     const pb::Placement& lost_placement) {
    pb::RecoverRoomRequest request = cluster.make_recovery_request(kRoom);
    request.set_lost_epoch(lost_placement.epoch());
    return cluster.simulation.world.wait_for(
        cluster.get_backend().transport.call<pb::RoomState>(node_id, request, 1s));
  }

  /// Sends one attempt of a seek to the mixer at `node_id`.
  Future<Result<pb::RoomEvent>> send_seek_to(const std::string& node_id) {
    pb::RoomCommandRequest request;
    request.set_room_id(kRoom);
    *request.mutable_command() = make_command(pb::COMMAND_SEEK, 7);
    request.mutable_command()->set_id(7);
    return first->node.transport.call<pb::RoomEvent>(node_id, request, 2s);
  }

  MixerCluster cluster;
  TestSinger* first = nullptr;
  TestSinger* second = nullptr;
};

TEST_F(SingingRoom, QuietRoomSkipsRoundsUntilAMemberFallsSilent) {
  const auto get_link_status = [&] {
    pb::RoomStatusRequest request;
    request.set_room_id(kRoom);
    return cluster.simulation.world
        .wait_for(cluster.call_primary<pb::RoomStatus>(cluster.get_backend(), request))
        ->members(1);
  };
  cluster.run_for(2s);
  // Each round takes a snapshot with a new count.
  std::set<uint32_t> mixed_frame_counts;
  for (int step = 0; step < 100; ++step, cluster.run_for(50ms))
    mixed_frame_counts.insert(get_link_status().link().mixed_frames());
  EXPECT_GE(mixed_frame_counts.size(), 5);
  EXPECT_LE(mixed_frame_counts.size(), 7);

  // The offsets cover all phases of the skipped rounds.
  for (Duration offset = 0ms; offset < 1s; offset += 250ms) {
    cluster.run_for(2s + offset);
    ASSERT_TRUE(get_link_status().is_connected());
    second->node.process.pause();
    cluster.run_for(mixer::kConnectionTimeout + 300ms);
    EXPECT_FALSE(get_link_status().is_connected());
    second->node.process.resume();
  }
}

TEST_F(SingingRoom, MixesEveryTickAndSealsACompleteTake) {
  stop_and_expect_whole_take();
  EXPECT_EQ(get_longest_gap(), 0ms);
  EXPECT_TRUE(std::ranges::all_of(cluster.sealed_takes.at(0).participants(),
                                  &pb::Participant::is_complete));
}

TEST_F(SingingRoom, SurvivesThreeCrashesInTurn) {
  for (int crash = 0; crash < 3; ++crash) {
    cluster.get_placed_mixer(kRoom, 0).node.process.kill();
    cluster.run_for(2s);
  }
  stop_and_expect_whole_take();
  EXPECT_LE(get_longest_gap(), 80ms);
}

TEST_F(SingingRoom, StallsOf250MsOfAnyMixerCauseNoWriteToEtcd) {
  const cluster::Revision revision = get_etcd_revision();
  for (int round = 0; round < 10; ++round) {
    for (MixerHost& host : cluster.mixers) {
      host.node.process.stall_for(250ms);
      cluster.run_for(607ms);
    }
  }
  EXPECT_EQ(get_etcd_revision(), revision);
  EXPECT_LE(get_longest_gap(), 80ms);
  stop_and_expect_whole_take();
}

TEST_F(SingingRoom, AnOverloadedEtcdGetsNoWrite) {
  const cluster::Revision revision = get_etcd_revision();
  Random& random = cluster.simulation.world.get_random();
  simulator::Network& network = cluster.simulation.network;
  // It keeps one client or another waiting for up to 1.2 s.
  for (int count = 0; count < 40; ++count) {
    const std::string& node_id =
        cluster.mixers[random.draw_index(cluster.mixers.size())].node.process.get_host();
    const auto partition = network.add_partition({"etcd-0", "etcd-1", "etcd-2"}, {node_id});
    cluster.run_for(from_seconds(1.2 * random.draw_fraction()));
    network.heal_partition(partition);
    cluster.run_for(500ms);
  }
  cluster.run_for(3s);
  EXPECT_EQ(get_etcd_revision(), revision);
  EXPECT_EQ(get_longest_gap(), 0ms);
}

TEST_F(SingingRoom, NoCoordinatorReachesThePrimary) {
  cluster.simulation.network.add_partition({"mixer-0"},
                                           {"mixer-1", "mixer-2", "mixer-3", "backend"});
  cluster.run_for(10min);
  pb::RoomClockRequest request;
  request.set_room_id(kRoom);
  std::set<Duration> room_times;
  const pb::Placement placement = cluster.read_record(kRoom).state().placement();
  std::vector<Future<Result<pb::RoomClock>>> replies;
  for (const pb::MixerEndpoint& endpoint : placement.mixers())
    replies.push_back(first->node.transport.call<pb::RoomClock>(endpoint.node_id(), request, 1s));
  for (auto& reply : replies)
    room_times.emplace(cluster.simulation.world.wait_for(reply)->room_time_ns());
  const double drift_ms = to_milliseconds(*room_times.rbegin() - *room_times.begin());
  std::cout << "drift: " << drift_ms << " ms\n";
  EXPECT_KNOWN_ISSUE("MISS-61", EXPECT_LE(drift_ms, 3));
}

TEST_F(SingingRoom, FailoverToAMoreDistantStandby) {
  cluster.run_for(2s);
  ASSERT_EQ(get_longest_gap(), 0ms);
  cluster.get_placed_mixer(kRoom, 0).node.process.kill();
  first->link_delay = second->link_delay = 88ms;
  const size_t heard_count = first->heard_stamps.size();
  int gap_ms = 0;
  for (; first->heard_stamps.size() == heard_count && gap_ms < 5000; ++gap_ms) cluster.run_for(1ms);
  EXPECT_LT(gap_ms, 1000);
  std::cout << "gap: " << gap_ms << " ms\n";
  EXPECT_KNOWN_ISSUE("MISS-75", EXPECT_LE(gap_ms, 300));
}

TEST_F(SingingRoom, CommandWhileEveryMixerLacksCpu) {
  auto reply = cluster.send_command(kRoom, make_command(pb::COMMAND_SEEK, 7));
  for (int stall_count = 0; stall_count < 4; ++stall_count) {
    for (MixerHost& host : cluster.mixers) host.node.process.stall_for(250ms);
    cluster.run_for(250ms + 100us);
  }
  EXPECT_KNOWN_ISSUE("MISS-13", EXPECT_TRUE(reply.is_ready()));
  EXPECT_TRUE(cluster.simulation.world.wait_for(std::move(reply)));
}

TEST_F(SingingRoom, MembersRejoinLessOftenWhileServersAreOverloaded) {
  for (MixerHost& host : cluster.mixers) host.node.process.pause();
  const auto count_joins = [this](ErrorCode code) {
    cluster.join_error_code = code;
    cluster.run_for(15s);
    cluster.failed_join_count = 0;
    cluster.run_for(60s);
    return cluster.failed_join_count;
  };
  const size_t outage_join_count = count_joins(ErrorCode::kUnavailable);
  EXPECT_GT(count_joins(ErrorCode::kUnknownOutcome), outage_join_count * 3 / 4)
      << "members without a mixer must notice etcd's return soon";
  const size_t shed_join_count = count_joins(ErrorCode::kRateLimited);
  EXPECT_GT(shed_join_count, 0);
  EXPECT_LT(shed_join_count, outage_join_count / 3);
}

TEST_F(SingingRoom, SeekIsReportedAsLateIfAllMixersDieBeforeItsAnnouncement) {
  const pb::Placement placement = cluster.read_record(kRoom).state().placement();
  const std::string spare_node_id = get_unplaced_node_id();
  const cluster::Revision revision = get_etcd_revision();
  first->events.clear();
  send_seek_to("mixer-0");
  while (get_etcd_revision() == revision) cluster.run_for(20us);
  for (MixerHost& host : cluster.mixers) {
    if (host.node.process.get_host() != spare_node_id) host.node.process.kill();
  }
  cluster.run_for(7s);
  ASSERT_TRUE(recover_room(spare_node_id, placement));
  cluster.run_for(5s);
  std::erase_if(first->events, [](const auto& entry) { return !entry.first.has_segment(); });
  ASSERT_EQ(first->events.size(), 1);
  const auto& [seek, notice_period] = first->events[0];
  EXPECT_KNOWN_ISSUE("WRONG-25", EXPECT_GT(notice_period, 0ms));
  // The play at the start of the test was in time.
  ASSERT_EQ(first->reported_lateness.size(), 1);
  EXPECT_LT(abs(first->reported_lateness.at(seek.sequence()) + notice_period), kFrameDuration);
}

// The successor sees the same record and the same reachable member as in the test above.
TEST_F(SingingRoom, SuccessorKeepsAPositionThatOnlyAnOfflineMemberHeard) {
  const pb::Placement placement = cluster.read_record(kRoom).state().placement();
  const std::string spare_node_id = get_unplaced_node_id();
  const cluster::Revision revision = get_etcd_revision();
  first->events.clear();
  second->events.clear();
  send_seek_to("mixer-0");
  while (get_etcd_revision() == revision) cluster.run_for(20us);
  const cluster::Revision seek_revision = get_etcd_revision();
  for (const pb::MixerEndpoint& endpoint : placement.mixers())
    cluster.simulation.network.add_partition({"first"}, {endpoint.node_id()});
  while (second->events.empty()) cluster.run_for(20us);
  ASSERT_EQ(get_etcd_revision(), seek_revision);
  ASSERT_TRUE(first->events.empty());
  second->node.process.pause();
  for (MixerHost& host : cluster.mixers) {
    if (host.node.process.get_host() != spare_node_id) host.node.process.kill();
  }
  cluster.run_for(7s);
  ASSERT_TRUE(recover_room(spare_node_id, placement));
  cluster.run_for(5s);
  ASSERT_FALSE(first->events.empty());
  EXPECT_EQ(first->events[0].first.segment().start_tick(),
            second->events[0].first.segment().start_tick());
}

TEST_F(SingingRoom, TakeIsSealedWithoutACommandAfterEtcdIsReplaced) {
  cluster.simulation.etcd.lose_all_data();
  cluster.simulation.start_new_incarnation();
  cluster.run_for(20s);
  ASSERT_FALSE(cluster.sealed_takes.empty());
  EXPECT_TRUE(cluster.sealed_takes[0].is_interrupted());
  for (const MixerHost& host : cluster.mixers) EXPECT_TRUE(host.mixer->drain().is_ready());
}

TEST_F(SingingRoom, TakeOfALostRecordDoesNotGrowByThePrimarysSuspension) {
  cluster.mixers[0].node.process.pause();
  for (size_t index = 1; index < cluster.mixers.size(); ++index)
    cluster.mixers[index].node.process.kill();
  for (TestSinger* singer : {first, second}) singer->node.process.kill();
  cluster.simulation.etcd.lose_all_data();
  cluster.simulation.start_new_incarnation();
  cluster.run_for(60s);
  cluster.mixers[0].node.process.resume();
  cluster.run_for(20s);
  ASSERT_FALSE(cluster.sealed_takes.empty());
  EXPECT_NEAR(protocol::get_played_end(cluster.sealed_takes[0], 0), first->recorded_stamps.size(),
              10);
}

TEST_F(SingingRoom, DrainWaitsForAMemberWhoIsSlowToReachTheTarget) {
  const std::string target_id = make_unplaced_mixer_the_drain_target();
  const auto partition = cluster.simulation.network.add_partition({"second"}, {target_id});
  const Future<> drain = cluster.get_placed_mixer(kRoom, 0).mixer->drain();
  cluster.run_for(3s);
  EXPECT_EQ(&cluster.get_placed_mixer(kRoom, 0), &cluster.mixers[0]);
  cluster.simulation.network.heal_partition(partition);
  cluster.run_for(5s);
  EXPECT_TRUE(drain.is_ready());
  EXPECT_EQ(get_longest_gap(), 0ms);
}

TEST_F(SingingRoom, DrainsWithoutAGap) {
  const Future<> drained = cluster.get_placed_mixer(kRoom, 0).mixer->drain();
  cluster.run_for(3s);
  EXPECT_TRUE(drained.is_ready());
  stop_and_expect_whole_take();
  EXPECT_EQ(get_longest_gap(), 0ms);
}

TEST_F(SingingRoom, ADrainTargetThatAMemberHasNotReachedLeavesTheTakeoverToTheOtherStandby) {
  const std::string target_id = make_unplaced_mixer_the_drain_target();
  cluster.simulation.network.add_partition({"second"}, {target_id});
  cluster.mixers[0].mixer->drain();
  ASSERT_TRUE(cluster.simulation.world.run_until(
      [&] { return cluster.get_placed_mixer(kRoom, 1).node.process.get_host() == target_id; }));
  cluster.run_for(150ms);
  cluster.mixers[0].node.process.kill();
  const size_t heard_count = first->heard_stamps.size();
  cluster.run_for(400ms);
  EXPECT_GE((first->heard_stamps.size() - heard_count) * kFrameDuration, 200ms);
}

TEST_F(SingingRoom, AReplacedPrimaryDoesNotAnnounceAPlacementWithoutItsSuccessor) {
  make_unplaced_mixer_the_drain_target();
  cluster.simulation.etcd.set_commit_delay(2s);
  // Once the primary knows the latency, its writes no longer time out.
  ASSERT_TRUE(apply_command(pb::COMMAND_SEEK, 7));
  cluster.mixers[0].mixer->drain();
  cluster.run_for(400ms);
  // The second standby takes over while the placement that drops it is being committed.
  cluster.get_placed_mixer(kRoom, 1).node.process.kill();
  cluster.run_for(8s);
  EXPECT_EQ(get_longest_gap(), 0ms);
}

TEST_F(SingingRoom, AWorkingStandbyIsNotDroppedWhileTheOtherDoesNotAnswer) {
  make_unplaced_mixer_the_drain_target();
  const pb::Placement placement = cluster.read_record(kRoom).state().placement();
  // The first standby's heartbeats still arrive, so it counts as lost only after a second.
  cluster.simulation.network.add_partition({"mixer-0"}, {placement.mixers(1).node_id()}, true);
  cluster.mixers[0].mixer->drain();
  cluster.run_for(900ms);
  EXPECT_TRUE(mixer::has_endpoint(cluster.read_record(kRoom).state().placement(),
                                  placement.mixers(2).id()));
}

TEST_F(SingingRoom, AStandbyLearnsASeekFromClientsWithoutEtcd) {
  MixerHost& primary = cluster.get_placed_mixer(kRoom, 0);
  cluster.simulation.network.add_partition({"mixer-0"}, {"mixer-1", "mixer-2", "mixer-3"});
  const auto seek = apply_command(pb::COMMAND_SEEK, 5000);
  cluster.run_for(30ms);
  primary.node.process.kill();
  cluster.simulation.etcd.kill_all_members();
  cluster.run_for(1s);
  const pb::Segment& segment = seek->segment();
  EXPECT_EQ(first->heard_stamps[segment.start_tick() - 1].frame_index + 1,
            segment.left_frame_index());
  EXPECT_EQ(first->heard_stamps[segment.start_tick()],
            (Stamp{segment.sequence(), 5000, segment.take_number()}));
}

TEST_F(SingingRoom, ASlowCommitIsAppliedOnceAndStillAnnouncedAhead) {
  for (const Duration delay : {400ms, 1500ms, 2500ms}) {
    first->events.clear();
    cluster.simulation.etcd.set_commit_delay(delay);
    auto seek = cluster.send_command(kRoom, make_command(pb::COMMAND_SEEK, 7));
    cluster.run_for(3s);
    cluster.simulation.etcd.set_commit_delay({});
    cluster.run_for(6s);
    std::erase_if(first->events, [](const auto& entry) { return !entry.first.has_segment(); });
    ASSERT_EQ(first->events.size(), 1);
    EXPECT_EQ(first->events[0].first.segment().start_tick(),
              seek.take_value()->segment().start_tick());
    EXPECT_GT(first->events[0].second, 400ms);
    EXPECT_LT(first->events[0].second, 1s);
  }
}

/// The parameter is the time from the commit of a seek to a stall of the primary, in microseconds.
class StallDuringConsent : public SingingRoom, public testing::WithParamInterface<int> {};

TEST_P(StallDuringConsent, ASuccessorMovesAPositionThatThePrimaryWasRewriting) {
  simulator::Process& primary = cluster.mixers[0].node.process;
  const cluster::Revision revision = get_etcd_revision();
  first->events.clear();
  send_seek_to("mixer-0");
  while (get_etcd_revision() == revision) cluster.run_for(20us);
  cluster.run_for(GetParam() * 1us);
  primary.stall_for(220ms);
  cluster.run_for(200ms);
  cluster.simulation.network.add_partition({"mixer-0"}, {"etcd-0", "etcd-1", "etcd-2"});
  cluster.run_for(100ms);
  primary.kill();
  cluster.run_for(3s);
  expect_one_timely_segment();
}

INSTANTIATE_TEST_SUITE_P(Offsets, StallDuringConsent, testing::Range(0, 1200, 100));

// A standby that has consented keeps the position, although its claim is slow.
TEST_F(SingingRoom, SeekIsReportedAsLateIfThePrimaryDiesAfterTheConsent) {
  const cluster::Revision revision = get_etcd_revision();
  first->events.clear();
  cluster.simulation.network.add_partition({"mixer-1", "mixer-2", "mixer-3"}, {"mixer-0"},
                                           /*is_one_way=*/true);
  send_seek_to("mixer-0");
  while (get_etcd_revision() == revision) cluster.run_for(20us);
  cluster.run_for(30ms);
  cluster.simulation.etcd.set_commit_delay(900ms);
  cluster.mixers[0].node.process.kill();
  cluster.run_for(5s);
  std::erase_if(first->events, [](const auto& entry) { return !entry.first.has_segment(); });
  ASSERT_EQ(first->events.size(), 1);
  const auto& [seek, notice_period] = first->events[0];
  EXPECT_KNOWN_ISSUE("WRONG-25", EXPECT_GT(notice_period, 0ms));
  const auto first_mix = first->heard_stamps.lower_bound(seek.segment().start_tick());
  ASSERT_NE(first_mix, first->heard_stamps.end());
  EXPECT_KNOWN_ISSUE("WRONG-25", EXPECT_EQ(first_mix->second.segment, seek.sequence()));
  EXPECT_LT(abs(first->reported_lateness.at(seek.sequence()) + notice_period), kFrameDuration);
}

TEST_F(SingingRoom, ASuccessorReschedulesAnUnannouncedCommand) {
  MixerHost& primary = cluster.get_placed_mixer(kRoom, 0);
  first->events.clear();
  cluster.simulation.etcd.set_commit_delay(400ms);
  cluster.send_command(kRoom, make_command(pb::COMMAND_SEEK, 7));
  cluster.run_for(390ms);
  primary.node.process.kill();
  cluster.run_for(4s);
  expect_one_timely_segment();
}

TEST_F(SingingRoom, ASuccessorReschedulesACommandAlthoughTheOtherStandbyIsDead) {
  MixerHost& primary = cluster.get_placed_mixer(kRoom, 0);
  cluster.get_placed_mixer(kRoom, 2).node.process.kill();
  first->events.clear();
  cluster.simulation.etcd.set_commit_delay(600ms);
  cluster.send_command(kRoom, make_command(pb::COMMAND_SEEK, 7));
  // The second commit, which names the dead standby as unasked, is in flight.
  cluster.run_for(1100ms);
  primary.node.process.kill();
  cluster.run_for(4s);
  expect_one_timely_segment();
}

TEST_F(SingingRoom, ASuccessorReschedulesACommandOfAPrimaryThatReachedNoStandby) {
  cluster.simulation.network.add_partition({"mixer-0"}, {"mixer-1", "mixer-2", "mixer-3"});
  cluster.run_for(2s);
  first->events.clear();
  cluster.simulation.etcd.set_commit_delay(1500ms);
  send_seek_to("mixer-0");
  // The second commit is in flight.
  cluster.run_for(2500ms);
  cluster.mixers[0].node.process.kill();
  cluster.run_for(6s);
  expect_one_timely_segment();
}

TEST_F(SingingRoom, ASuccessorReschedulesACommandInTheClaimOfACutOffMixer) {
  MixerHost& standby = cluster.get_placed_mixer(kRoom, 1);
  const std::string& standby_id = standby.node.process.get_host();
  cluster.simulation.etcd.set_commit_delay(1500ms);
  cluster.mixers[0].node.process.kill();
  ASSERT_TRUE(cluster.simulation.world.wait_for(await_takeover(standby)));
  first->events.clear();
  cluster.simulation.network.add_partition(
      {standby_id}, {cluster.get_placed_mixer(kRoom, 2).node.process.get_host()});
  send_seek_to(standby_id);
  // The second commit is in flight.
  cluster.run_for(2500ms);
  standby.node.process.kill();
  cluster.run_for(6s);
  expect_one_timely_segment();
}

TEST_F(SingingRoom, AMixerThatTheLastWriteDroppedReschedulesItsCommand) {
  // The drain's target takes over, and drops the draining mixer in a claim that holds a seek.
  cluster.mixers[0].mixer->drain();
  cluster.run_for(500ms);
  MixerHost& target = cluster.get_placed_mixer(kRoom, 1);
  first->events.clear();
  cluster.simulation.etcd.set_commit_delay(600ms);
  ASSERT_TRUE(cluster.simulation.world.wait_for(await_takeover(target)));
  send_seek_to(target.node.process.get_host());
  cluster.run_for(300ms);
  target.node.process.kill();
  cluster.run_for(5s);
  expect_one_timely_segment();
}

TEST_F(SingingRoom, ACommandThatAwaitsATakeoverSharesTheCommitOfTheClaim) {
  const MixerHost& standby = cluster.get_placed_mixer(kRoom, 1);
  cluster.simulation.etcd.set_commit_delay(600ms);
  ASSERT_TRUE(apply_command(pb::COMMAND_SEEK, 1));
  cluster.mixers[0].node.process.kill();
  ASSERT_TRUE(cluster.simulation.world.wait_for(await_takeover(standby)));
  auto reply = send_seek_to(standby.node.process.get_host());
  cluster.run_for(700ms);
  ASSERT_TRUE(reply.is_ready());
  EXPECT_TRUE(reply.take_value());
}

TEST_F(SingingRoom, ACutOffStandbyDoesNotTakeTheRoomForEmptyWhileCommitsAreSlow) {
  const MixerHost& standby = cluster.get_placed_mixer(kRoom, 1);
  cluster.simulation.etcd.set_commit_delay(3s);
  // The seek's two commits delay the placement that records the partition.
  send_seek_to("mixer-0");
  cluster.simulation.network.add_partition(
      {"mixer-0", "mixer-1", "mixer-2", "mixer-3", "first", "second"},
      {standby.node.process.get_host()});
  EXPECT_FALSE(cluster.simulation.world.wait_for(await_takeover(standby)));
}

TEST(NewRoom, AStandbyWhoseFirstSyncWasHeldUpHasTheRoomClock) {
  MixerCluster cluster(2);
  simulator::Network& network = cluster.simulation.network;
  const auto partition = network.add_partition({"mixer-0"}, {"mixer-1"});
  ASSERT_TRUE(cluster.create_room(1, 2));
  const auto read_clock_origin = [&] {
    pb::RoomStatusRequest request;
    request.set_room_id(1);
    const auto status = cluster.simulation.world.wait_for(
        cluster.call_primary<pb::RoomStatus>(cluster.get_backend(), request));
    return cluster.simulation.world.get_true_time() - status->tick() * kFrameDuration;
  };
  const Time expected_origin = read_clock_origin();
  // The sync is retransmitted after 600 ms. The primary dies before its next beacon.
  cluster.run_for(595ms);
  network.heal_partition(partition);
  cluster.run_for(10ms);
  cluster.mixers[0].node.process.kill();
  EXPECT_LE(std::chrono::abs(read_clock_origin() - expected_origin), kFrameDuration);
}

TEST_F(SingingRoom, AReplacedPrimaryDoesNotAnnounceAPositionThatItsSuccessorMoved) {
  simulator::Process& primary = cluster.mixers[0].node.process;
  cluster.simulation.etcd.set_commit_delay(100ms);
  auto reply = send_seek_to("mixer-0");
  cluster.run_for(50ms);
  // The commit's reply is retransmitted, and arrives after the successor's request for consent.
  primary.pause();
  simulator::Network& network = cluster.simulation.network;
  const auto partition = network.add_partition({"etcd-0", "etcd-1", "etcd-2"}, {"mixer-0"});
  cluster.run_for(500ms);
  network.heal_partition(partition);
  cluster.run_for(170ms);
  primary.resume();
  EXPECT_TRUE(cluster.simulation.world.wait_for(reply).has_error(ErrorCode::kUnknownOutcome));
}

TEST_F(SingingRoom, AFalseTakeoverDuringASlowCommitAnnouncesTheSeekAhead) {
  simulator::Network& network = cluster.simulation.network;
  const auto partition =
      network.add_partition({"mixer-0"}, {"mixer-1", "mixer-2", "mixer-3", "backend"});
  cluster.run_for(600ms);
  first->events.clear();
  cluster.simulation.etcd.set_commit_delay(1500ms);
  send_seek_to("mixer-0");
  // The commit that names both standbys as unasked lands during the pause.
  ASSERT_TRUE(cluster.simulation.world.run_until(
      [&, revision = get_etcd_revision()] { return get_etcd_revision() > revision; }));
  cluster.run_for(1s);
  cluster.mixers[0].node.process.pause();
  network.heal_partition(partition);
  cluster.run_for(1500ms);
  cluster.mixers[0].node.process.resume();
  cluster.run_for(6s);
  expect_one_timely_segment();
}

TEST_F(SingingRoom, AStandbyThatReachesOnlyEtcdDoesNotTakeTheRoom) {
  const pb::Placement placement = cluster.read_record(kRoom).state().placement();
  const std::string& standby_id = placement.mixers(1).node_id();
  for (MixerHost& host : cluster.mixers) {
    const std::string& node_id = host.node.process.get_host();
    if (node_id != "mixer-0" && node_id != standby_id) host.node.process.kill();
  }
  cluster.simulation.network.add_partition({"mixer-0", "first", "second"}, {standby_id});
  cluster.run_for(20s);
  EXPECT_EQ(cluster.read_record(kRoom).state().placement().epoch(), placement.epoch());
}

TEST_F(SingingRoom, MembersFollowARoomThatIsPlacedAgainWhileItsMixersLackEtcd) {
  const pb::Placement placement = cluster.read_record(kRoom).state().placement();
  const std::string spare_node_id = get_unplaced_node_id();
  simulator::Network& network = cluster.simulation.network;
  const simulator::Network::HostSet etcd_hosts{"etcd-0", "etcd-1", "etcd-2"};
  for (const pb::MixerEndpoint& endpoint : placement.mixers())
    network.add_partition(etcd_hosts, {endpoint.node_id()});
  const auto partition = network.add_partition(etcd_hosts, {spare_node_id});
  cluster.run_for(7s);
  network.heal_partition(partition);
  cluster.run_for(1400ms);
  EXPECT_TRUE(recover_room(spare_node_id, placement).has_error(ErrorCode::kNoCapacity))
      << "the others may yet register";
  cluster.run_for(1500ms);
  ASSERT_TRUE(recover_room(spare_node_id, placement));
  cluster.run_for(2s);
  EXPECT_EQ(first->session->get_room_state().placement().mixers(0).node_id(), spare_node_id);
}

TEST_F(SingingRoom, MembersLeaveThreeCutOffMixersBeforeTheNextCommand) {
  const pb::Placement placement = cluster.read_record(kRoom).state().placement();
  const std::string spare_node_id = get_unplaced_node_id();
  for (const pb::MixerEndpoint& endpoint : placement.mixers()) {
    cluster.simulation.network.add_partition(
        {"etcd-0", "etcd-1", "etcd-2", "backend", spare_node_id}, {endpoint.node_id()});
  }
  cluster.run_for(7s);
  ASSERT_TRUE(recover_room(spare_node_id, placement));
  first->events.clear();
  cluster.send_command(kRoom, make_command(pb::COMMAND_SEEK, 7));
  cluster.run_for(20s);
  EXPECT_EQ(first->session->get_room_state().placement().mixers(0).node_id(), spare_node_id);
  EXPECT_EQ(second->session->get_room_state().placement().mixers(0).node_id(), spare_node_id);
  expect_one_timely_segment();
}

TEST_F(SingingRoom, MembersLeaveAReplacedPrimaryThatRegainsEtcd) {
  const pb::Placement placement = cluster.read_record(kRoom).state().placement();
  const std::string spare_node_id = get_unplaced_node_id();
  simulator::Network& network = cluster.simulation.network;
  simulator::Network::HostSet former_hosts;
  for (const pb::MixerEndpoint& endpoint : placement.mixers())
    former_hosts.insert(endpoint.node_id());
  const auto etcd_partition = network.add_partition({"etcd-0", "etcd-1", "etcd-2"}, former_hosts);
  // The new primary's notice to the former mixers is lost, and no rejoin reaches it meanwhile.
  network.add_partition({spare_node_id}, former_hosts);
  const auto join_partition = network.add_partition({spare_node_id}, {"first", "second"});
  cluster.run_for(7s);
  ASSERT_TRUE(recover_room(spare_node_id, placement));
  network.heal_partition(etcd_partition);
  cluster.run_for(2s);
  network.heal_partition(join_partition);
  cluster.run_for(8s);
  for (const TestSinger* singer : {first, second})
    EXPECT_EQ(singer->session->get_room_state().placement().mixers(0).node_id(), spare_node_id);
  first->events.clear();
  ASSERT_TRUE(apply_command(pb::COMMAND_SEEK, 7));
  cluster.run_for(1s);
  expect_one_timely_segment();
}

TEST_F(SingingRoom, MembersFindARoomThatWasPlacedAgainBeyondTheReachOfItsMixers) {
  const pb::Placement placement = cluster.read_record(kRoom).state().placement();
  const std::string spare_node_id = get_unplaced_node_id();
  cluster.get_placed_mixer(kRoom, 2).node.process.kill();
  cluster.simulation.network.add_partition({"etcd-0", "etcd-1", "etcd-2", "backend", spare_node_id},
                                           {"mixer-0", placement.mixers(1).node_id()});
  cluster.run_for(7s);
  ASSERT_TRUE(recover_room(spare_node_id, placement));
  cluster.run_for(20s);
  EXPECT_EQ(first->session->get_room_state().placement().mixers(0).node_id(), spare_node_id);
}

TEST_F(SingingRoom, AStandbyTakesARoomWhoseMembersLeftAsItsMixThreadHung) {
  cluster.mixers[0].is_mix_thread_hung = true;
  first->node.process.kill();
  second->node.process.kill();
  EXPECT_TRUE(
      cluster.simulation.world.wait_for(await_takeover(cluster.get_placed_mixer(kRoom, 1))));
}

TEST_F(SingingRoom, ANewStandbyContinuesTheGracePeriodOfAStoppedTake) {
  first->node.process.kill();
  second->node.process.kill();
  cluster.run_for(3s);
  ASSERT_TRUE(apply_command(pb::COMMAND_STOP));
  cluster.run_for(12s);
  for (const int rank : {1, 2}) cluster.get_placed_mixer(kRoom, rank).node.process.kill();
  cluster.run_for(7s);
  cluster.mixers[0].node.process.kill();
  EXPECT_TRUE(cluster.sealed_takes.empty());
  cluster.run_for(11s);
  EXPECT_EQ(cluster.sealed_takes.size(), 1);
}

TEST_F(SingingRoom, RejectedCommandsCauseFewWritesToEtcd) {
  const simulator::KeySpace& key_space = cluster.simulation.etcd.get_key_space();
  const cluster::Revision revision = key_space.get_revision();
  for (int count = 0; count < 100; ++count) ASSERT_FALSE(apply_command(pb::COMMAND_PLAY));
  EXPECT_LT(key_space.get_revision() - revision, 20);
  EXPECT_TRUE(apply_command(pb::COMMAND_PAUSE));
}

TEST_F(SingingRoom, RetriesDuringASlowCommitDoNotFillTheQueue) {
  cluster.simulation.etcd.set_commit_delay(1500ms);
  pb::Command pause = make_command(pb::COMMAND_PAUSE);
  pause.set_id(7);
  for (int attempt = 0; attempt < 100; ++attempt) cluster.send_command(kRoom, pause);
  cluster.run_for(100ms);
  cluster.simulation.etcd.set_commit_delay({});
  EXPECT_TRUE(apply_command(pb::COMMAND_PLAY));
}

TEST_F(SingingRoom, ARejectedCommandStaysRejectedAcrossAFailover) {
  pb::Command play = make_command(pb::COMMAND_PLAY);
  play.set_id(7);
  ASSERT_TRUE(cluster.apply_command(kRoom, play).has_error(ErrorCode::kConflict));
  cluster.get_placed_mixer(kRoom, 0).node.process.kill();
  ASSERT_TRUE(apply_command(pb::COMMAND_PAUSE));
  EXPECT_TRUE(cluster.apply_command(kRoom, play).has_error(ErrorCode::kConflict));
}

TEST_F(SingingRoom, ASeekPastTheEndStaysRejectedAfterManyRejectionsAndALongerSong) {
  ASSERT_TRUE(apply_command(pb::COMMAND_STOP));
  pb::Command set_song = make_command(pb::COMMAND_SET_SONG);
  set_song.mutable_song()->set_frame_count(100);
  ASSERT_TRUE(cluster.apply_command(kRoom, set_song));
  pb::Command seek = make_command(pb::COMMAND_SEEK, 200);
  seek.set_id(7);
  ASSERT_TRUE(cluster.apply_command(kRoom, seek).has_error(ErrorCode::kInvalidArgument));
  for (int count = 0; count < 40; ++count, cluster.run_for(500ms))
    ASSERT_TRUE(apply_command(pb::COMMAND_PAUSE).has_error(ErrorCode::kConflict));
  ASSERT_TRUE(apply_command(pb::COMMAND_SET_SONG));
  EXPECT_TRUE(cluster.apply_command(kRoom, seek).has_error(ErrorCode::kInvalidArgument));
}

TEST_F(SingingRoom, AMembersRejectedCommandDoesNotUseUpAnIdOfTheBackend) {
  pb::Command close = make_command(pb::COMMAND_CLOSE);
  close.set_id(7);
  ASSERT_FALSE(cluster.simulation.world.wait_for(first->session->send_command(close)));
  EXPECT_TRUE(cluster.apply_command(kRoom, close));
}

TEST_F(SingingRoom, ARelaunchedAppKeepsItsMemberIdAndRepeatsNoStamp) {
  const TestSinger& relaunched = cluster.add_singer(kRoom, "second");
  cluster.run_for(3s);
  EXPECT_EQ(relaunched.session->get_member().id(), second->session->get_member().id());
  ASSERT_FALSE(relaunched.recorded_stamps.empty());
  EXPECT_GT(*relaunched.recorded_stamps.begin(), *second->saved_stamps.rbegin());
  EXPECT_TRUE(second->end_status.value().has_error(ErrorCode::kPermissionDenied));
}

TEST_F(SingingRoom, ASuspendedAppRegainsItsSeatAndStem) {
  second->node.process.pause();
  cluster.run_for(protocol::kMemberTimeout + 5s);
  EXPECT_EQ(first->session->get_room_state().members_size(), 1);
  second->node.process.resume();
  cluster.run_for(30s);
  stop_and_expect_whole_take();
  EXPECT_EQ(cluster.sealed_takes.at(0).participants_size(), 2);
}

TEST_F(SingingRoom, RefusesAThirdMemberAndARevokedTicket) {
  EXPECT_TRUE(
      cluster.add_singer(kRoom, "third").end_status.value().has_error(ErrorCode::kConflict));
  pb::Command remove = make_command(pb::COMMAND_REMOVE);
  remove.set_user_id("second");
  EXPECT_TRUE(cluster.simulation.world.wait_for(first->session->send_command(remove))
                  .has_error(ErrorCode::kPermissionDenied));
  ASSERT_TRUE(cluster.apply_command(kRoom, remove));
  cluster.run_for(3s);
  EXPECT_TRUE(second->end_status.value().has_error(ErrorCode::kPermissionDenied));
  EXPECT_TRUE(cluster.add_singer(kRoom, "second")
                  .end_status.value()
                  .has_error(ErrorCode::kPermissionDenied));
}

TEST_F(SingingRoom, ASingerWhoJoinsAfterTheStopRecordsNothing) {
  second->session->leave_room();
  cluster.run_for(1s);
  ASSERT_TRUE(apply_command(pb::COMMAND_STOP));
  const TestSinger& third = cluster.add_singer(kRoom, "third");
  cluster.run_for(2s);
  EXPECT_FALSE(third.heard_stamps.empty());
  EXPECT_TRUE(third.recorded_stamps.empty());
}

TEST_F(SingingRoom, ASingerWhoJoinsAfterAStopAndAPlayRecordsOnlyTheNewTake) {
  second->session->leave_room();
  cluster.run_for(1s);
  ASSERT_TRUE(apply_command(pb::COMMAND_STOP));
  const Result<pb::RoomEvent> play = apply_command(pb::COMMAND_PLAY);
  ASSERT_TRUE(play);
  const TestSinger& third = cluster.add_singer(kRoom, "third");
  cluster.run_for(2s);
  ASSERT_FALSE(third.recorded_stamps.empty());
  EXPECT_EQ(third.recorded_stamps.begin()->take_number, play->segment().take_number());
}

TEST_F(SingingRoom, ATakeEndsExactlyWithItsSong) {
  ASSERT_TRUE(apply_command(pb::COMMAND_STOP));
  pb::Command set_song = make_command(pb::COMMAND_SET_SONG);
  set_song.mutable_song()->set_frame_count(203);
  ASSERT_TRUE(cluster.apply_command(kRoom, set_song));
  ASSERT_TRUE(apply_command(pb::COMMAND_PLAY));
  cluster.run_for(7s);
  EXPECT_EQ(cluster.sealed_takes.size(), 2);
  EXPECT_EQ(first->recorded_stamps.rbegin()->frame_index, 202);
}

TEST_F(SingingRoom, CutOffPrimaryReleasesARoomThatItsSuccessorClosed) {
  stop_and_expect_whole_take();
  first->node.process.kill();
  second->node.process.kill();
  cluster.run_for(5s);
  const MixerHost& former_primary = cluster.get_placed_mixer(kRoom, 0);
  cluster.simulation.network.add_partition({"mixer-0"},
                                           {"backend", "mixer-1", "mixer-2", "mixer-3"});
  cluster.run_for(10s);
  ASSERT_NE(&cluster.get_placed_mixer(kRoom, 0), &former_primary);
  ASSERT_TRUE(apply_command(pb::COMMAND_CLOSE));
  cluster.run_for(1s);
  ASSERT_FALSE(cluster.read_record(kRoom).has_state());
  cluster.run_for(6s);
  EXPECT_TRUE(former_primary.mixer->drain().is_ready());
}

TEST_F(SingingRoom, AnAbandonedRoomSealsItsTakeAndFreesItsMixers) {
  first->node.process.kill();
  second->node.process.kill();
  cluster.run_for(protocol::kAbandonedSongTimeout + 30s);
  EXPECT_FALSE(cluster.sealed_takes.at(0).participants(0).is_complete());
  // The timeout counts from the stop, which followed the kills by 32.5 s.
  cluster.run_for(protocol::kEmptyRoomTimeout - 30s);
  EXPECT_TRUE(cluster.read_record(kRoom).has_state());
  cluster.run_for(mixer::kConnectionTimeout + 1s);
  EXPECT_FALSE(cluster.read_record(kRoom).has_state());
  for (const MixerHost& host : cluster.mixers) EXPECT_TRUE(host.mixer->drain().is_ready());
}

}  // namespace
}  // namespace cuckoo::test
