#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "mixer/failover/peer_rpc.pb.h"
#include "protocol/capture.h"
#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {
namespace {

using HostSet = simulator::Network::HostSet;

/// Two singers in the middle of a song, on three mixers. Every frame that a mixer accepts is saved.
class SaveFenceTest : public testing::Test {
 protected:
  static constexpr RoomId kRoom = 1;

  void SetUp() override {
    ASSERT_TRUE(cluster.create_room(kRoom, 2));
    ana = &cluster.add_singer(kRoom, "ana");
    cluster.add_singer(kRoom, "bo");
    start_tick =
        cluster.apply_command(kRoom, make_command(pb::COMMAND_PLAY))->segment().start_tick();
    cluster.run_for(2s);
  }

  std::string get_mixer_id(int rank) {
    return cluster.get_placed_mixer(kRoom, rank).node.process.get_host();
  }

  /// Cuts off ana, the mixers of `minority` and the first `store_count` stores. The other stores
  /// are on the majority's side or, without `store_count`, on both.
  simulator::Network::PartitionId add_partition(HostSet minority, bool keeps_etcd,
                                                std::optional<size_t> store_count) {
    HostSet majority = {"backend", "bo", "mixer-0", "mixer-1", "mixer-2"};
    if (!keeps_etcd) majority.insert(etcd_hosts.begin(), etcd_hosts.end());
    for (const std::string& host : minority) majority.erase(host);
    minority.insert("ana");
    for (size_t index = 0; store_count && index < cluster.stores.size(); ++index)
      cluster.stores[index].unreachable_hosts = index < *store_count ? majority : minority;
    return network.add_partition(minority, majority);
  }

  void heal_partition(simulator::Network::PartitionId partition) {
    network.heal_partition(partition);
    for (FakeStore& store : cluster.stores) store.unreachable_hosts.clear();
  }

  static pb::Command make_mute(const std::string& user_id = "ana") {
    pb::Command mute = make_command(pb::COMMAND_SET_MUTED);
    mute.set_id(user_id.size());
    mute.set_user_id(user_id);
    mute.set_flag(true);
    return mute;
  }

  /// Makes one attempt.
  template <typename Response>
  Result<Response> call_primary(const auto& request) {
    return cluster.simulation.world.wait_for(
        cluster.get_backend().transport.call<Response>(get_mixer_id(0), request, 2s));
  }

  Result<pb::RoomEvent> try_command(const pb::Command& command) {
    pb::RoomCommandRequest request;
    request.set_room_id(kRoom);
    *request.mutable_command() = command;
    return call_primary<pb::RoomEvent>(request);
  }

  Result<pb::JoinGrant> try_second_join() {
    pb::RoomJoinRequest request;
    request.mutable_claims()->set_room_id(kRoom);
    request.mutable_claims()->set_user_id("ana");
    request.mutable_claims()->set_role(pb::ROLE_SINGER);
    request.mutable_join()->set_instance_id(2);
    return call_primary<pb::JoinGrant>(request);
  }

  size_t count_saved_frames(Tick first_tick) {
    return std::ranges::count_if(
        cluster.saved_stamps[ana->session->get_member().id()],
        [&](Stamp stamp) { return start_tick + stamp.frame_index >= first_tick; });
  }

  /// Mutes ana during add_partition(). Counts her saved frames from after the mute.
  size_t count_muted_frames(HostSet minority, bool keeps_etcd = false,
                            std::optional<size_t> store_count = {}) {
    const auto partition = add_partition(std::move(minority), keeps_etcd, store_count);
    cluster.run_for(3s);
    const Tick end_tick =
        cluster.apply_command(kRoom, make_mute())->tick() + protocol::kMuteGraceTicks;
    cluster.run_for(8s);
    heal_partition(partition);
    cluster.run_for(10s);
    return count_saved_frames(end_tick);
  }

  /// Makes that mixer look like one of f00763d to its peers and the stores.
  void imitate_previous_release(MixerHost& mixer) {
    const std::string host = mixer.node.process.get_host();
    Result<pb::PeerStatus> status = cluster.simulation.world.wait_for(
        cluster.get_backend().transport.call<pb::PeerStatus>(host, pb::PeerStatusRequest(), 1s));
    ASSERT_TRUE(status);
    status->clear_uses_save_lease();
    mixer.node.transport.set_handler<pb::PeerStatusRequest>(
        [status](const auto&) { return make_ready_future(status); });
    mixer.node.transport.set_handler<pb::RoomClockRequest>([](const auto&) {
      return make_ready_future<Result<pb::RoomClock>>(Error{ErrorCode::kUnavailable, "no handler"});
    });
    for (FakeStore& store : cluster.stores) store.ignored_hosts.insert(host);
    cluster.run_for(1s);
  }

  void downgrade_standbys() {
    for (const int rank : {1, 2}) imitate_previous_release(cluster.get_placed_mixer(kRoom, rank));
  }

  /// Ana is muted while she reaches no mixer and the first standby gets no sync. She then reaches
  /// only that standby, which takes over without etcd. Counts her saved frames from after the mute.
  size_t count_muted_frames_of_outdated_standby() {
    cluster.get_placed_mixer(kRoom, 1).node.transport.set_handler<pb::SyncRoomRequest>(
        [](const auto&) {
          return make_ready_future<Result<pb::Empty>>(
              Error{ErrorCode::kUnavailable, "planted loss"});
        });
    network.add_partition({get_mixer_id(1)}, etcd_hosts);
    network.add_partition({"ana"}, {get_mixer_id(0), get_mixer_id(2)});
    const auto standby_cut = network.add_partition({"ana"}, {get_mixer_id(1)});
    network.add_partition({"bo"}, {"mixer-0", "mixer-1", "mixer-2"});
    const Tick end_tick =
        cluster.apply_command(kRoom, make_mute())->tick() + protocol::kMuteGraceTicks;
    cluster.run_for(2s);
    network.heal_partition(standby_cut);
    cluster.run_for(5s);
    return count_saved_frames(end_tick);
  }

  void expect_saving() const { EXPECT_LT(ana->session->get_unsaved_frame_count(), 25); }

  const HostSet etcd_hosts = {"etcd-0", "etcd-1", "etcd-2"};
  MixerCluster cluster{3};
  simulator::Network& network = cluster.simulation.network;
  TestSinger* ana = nullptr;
  Tick start_tick = 0;
};

TEST_F(SaveFenceTest, CutOffPrimarySavesNothingAfterItsSuccessorsMute) {
  EXPECT_EQ(count_muted_frames({get_mixer_id(0)}), 0);
}

TEST_F(SaveFenceTest, CutOffPrimaryWithEtcdSavesNothingAfterItsSuccessorsMute) {
  // The primary's last write, which records this cut, precedes the successor's claim.
  network.add_partition({"mixer-0"}, {"mixer-1", "mixer-2"});
  cluster.run_for(5s);
  EXPECT_EQ(count_muted_frames({get_mixer_id(0)}, true), 0);
}

TEST_F(SaveFenceTest, PrimaryWithEtcdThatIsCutOffAtOnceSavesNothingAfterTheMute) {
  EXPECT_EQ(count_muted_frames({get_mixer_id(0)}, true), 0);
}

TEST_F(SaveFenceTest, CutOffStandbyThatTakesOverSavesNothingAfterThePrimarysMute) {
  EXPECT_EQ(count_muted_frames({get_mixer_id(1)}), 0);
}

TEST_F(SaveFenceTest, TwoCutOffMixersSaveNothingAfterAMuteThatTheStoresKnowOf) {
  EXPECT_EQ(count_muted_frames({get_mixer_id(0), get_mixer_id(2)}), 0);
}

TEST_F(SaveFenceTest, CutOffPrimaryWithTwoStoresSavesNothingAfterTheMute) {
  EXPECT_EQ(count_muted_frames({get_mixer_id(0)}, false, 2), 0);
}

TEST_F(SaveFenceTest, TwoCutOffMixersSaveNoPositionOfASecondDevice) {
  const auto partition = add_partition({get_mixer_id(0), get_mixer_id(2)}, false, {});
  cluster.run_for(3s);
  const Result<pb::JoinGrant> grant = try_second_join();
  ASSERT_TRUE(grant);
  cluster.run_for(5s);
  heal_partition(partition);
  cluster.run_for(5s);
  EXPECT_EQ(count_saved_frames(grant->member().first_tick()), 0);
}

TEST_F(SaveFenceTest, CutOffPrimarySavesNoMutedFrameAfterTheRoomClosedAndTheStoresRestarted) {
  const auto partition = add_partition({get_mixer_id(0)}, false, 0);
  cluster.run_for(3s);
  const Tick mute_tick = cluster.apply_command(kRoom, make_mute())->tick();
  ASSERT_TRUE(cluster.apply_command(kRoom, make_command(pb::COMMAND_CLOSE)));
  cluster.run_for(30s);
  ASSERT_FALSE(cluster.read_record(kRoom).has_state());
  for (FakeStore& store : cluster.stores) store.room_sequences.clear();
  heal_partition(partition);
  cluster.run_for(10s);
  EXPECT_EQ(count_saved_frames(mute_tick), 0);
}

/// The parameters are the numbers of the room's mixers and stores that are cut off with ana.
class SaveQuorumTest : public SaveFenceTest,
                       public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(SaveQuorumTest, EitherTheMinoritySavesOrTheMajorityCanEndTheCapture) {
  const auto [mixer_count, store_count] = GetParam();
  HostSet minority = {get_mixer_id(0)};
  if (mixer_count == 2) minority.insert(get_mixer_id(2));
  const auto partition = add_partition(minority, false, store_count);
  cluster.run_for(4s);
  const bool has_save_quorum = mixer_count + store_count >= 4;
  EXPECT_EQ(ana->session->get_unsaved_frame_count() < 25, has_save_quorum);
  EXPECT_TRUE(try_command(make_mute("bo")));
  EXPECT_EQ(try_second_join().has_error(ErrorCode::kUnavailable), has_save_quorum);
  EXPECT_EQ(try_command(make_mute()).has_error(ErrorCode::kUnavailable), has_save_quorum);
  heal_partition(partition);
  cluster.run_for(3s);
  EXPECT_TRUE(try_command(make_mute()));
}

INSTANTIATE_TEST_SUITE_P(AllPartitions, SaveQuorumTest,
                         testing::Combine(testing::Range(1, 3), testing::Range(0, 4)));

TEST_F(SaveFenceTest, SuccessorsClaimFencesTheFormerPrimaryBeforeTheStoresAreLost) {
  const std::string successor_id = get_mixer_id(1);
  add_partition({get_mixer_id(0), get_mixer_id(2)}, false, {});
  cluster.run_for(3s);
  cluster.simulation.etcd.set_commit_delay(50ms);
  const auto mute = cluster.send_command(kRoom, make_mute());
  cluster.run_for(20ms);
  for (FakeStore& store : cluster.stores) store.unreachable_hosts = {successor_id};
  const Tick end_tick = cluster.simulation.world.wait_for(mute)->tick() + protocol::kMuteGraceTicks;
  cluster.run_for(3s);
  EXPECT_EQ(count_saved_frames(end_tick), 0);
}

TEST_F(SaveFenceTest, ExpectedFailureLoss33PartitionBeginsDuringTheCommit) {
  const HostSet standbys = {get_mixer_id(1), get_mixer_id(2)};
  cluster.simulation.etcd.set_commit_delay(50ms);
  const auto mute = cluster.send_command(kRoom, make_mute());
  cluster.run_for(20ms);
  add_partition(standbys, false, 3);
  const Tick end_tick = cluster.simulation.world.wait_for(mute)->tick() + protocol::kMuteGraceTicks;
  cluster.run_for(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_saved_frames(end_tick), 0) << "LOSS-33", "LOSS-33");
}

TEST_F(SaveFenceTest, ExpectedFailureLoss33SingerReachesBothSidesAndIgnoresTheMute) {
  const std::string primary_id = get_mixer_id(0);
  HostSet majority = {primary_id, "backend", "bo"};
  majority.insert(etcd_hosts.begin(), etcd_hosts.end());
  network.add_partition({get_mixer_id(1), get_mixer_id(2)}, majority);
  for (FakeStore& store : cluster.stores) store.unreachable_hosts = majority;
  // A session that does not receive the mute sends what one that ignores it would.
  network.add_partition(majority, {"ana"}, true);
  cluster.run_for(1s);
  const Result<pb::RoomEvent> mute = try_command(make_mute());
  ASSERT_TRUE(mute);
  cluster.run_for(3s);
  const Tick end_tick = mute->tick() + protocol::kMuteGraceTicks;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_saved_frames(end_tick), 0) << "LOSS-33", "LOSS-33");
}

TEST_F(SaveFenceTest, StoresThatRestartAndReturnBeforeEtcdRenewNoLease) {
  add_partition({get_mixer_id(0)}, false, 0);
  cluster.run_for(3s);
  const Tick end_tick =
      cluster.apply_command(kRoom, make_mute())->tick() + protocol::kMuteGraceTicks;
  cluster.run_for(1s);
  ASSERT_EQ(count_saved_frames(end_tick), 0);
  for (FakeStore& store : cluster.stores) {
    store.room_sequences.clear();
    store.restart_time = cluster.mixers[0].node.process.now();
    store.unreachable_hosts = {"mixer-1", "mixer-2"};
  }
  cluster.run_for(6s);
  EXPECT_EQ(count_saved_frames(end_tick), 0);
}

TEST_F(SaveFenceTest, OnlyTheRunsOwnLeaveEndsACaptureThatAnotherMixerCanSave) {
  pb::RoomCommandRequest request;
  request.set_room_id(kRoom);
  *request.mutable_command() = make_mute();
  request.mutable_command()->set_kind(pb::COMMAND_LEAVE);
  add_partition({get_mixer_id(1), get_mixer_id(2)}, false, 3);
  cluster.run_for(3s);
  expect_saving();
  EXPECT_TRUE(call_primary<pb::RoomEvent>(request).has_error(ErrorCode::kUnavailable));
  request.mutable_issuer()->set_room_id(kRoom);
  request.mutable_issuer()->set_user_id("ana");
  for (const bool flag : {false, true}) {
    request.mutable_command()->set_flag(flag);
    EXPECT_TRUE(call_primary<pb::RoomEvent>(request).has_error(ErrorCode::kUnavailable)) << flag;
  }
  request.set_instance_id(ana->session->get_member().instance_id());
  EXPECT_TRUE(call_primary<pb::RoomEvent>(request));
}

/// The primary has no standby, and is cut off with ana and two stores.
class SoleMixerTest : public SaveFenceTest {
 protected:
  void drain_mixer(size_t index) {
    cluster.mixers[index].mixer->drain();
    cluster.run_for(4s);
  }

  void expect_only_the_former_primary_to_proceed() {
    ASSERT_NE(get_mixer_id(0), "mixer-0");
    expect_saving();
    EXPECT_TRUE(try_second_join().has_error(ErrorCode::kUnavailable));
    cluster.stores[1].unreachable_hosts.clear();
    EXPECT_TRUE(try_second_join());
  }
};

TEST_F(SoleMixerTest, NewPlacementNeedsTwoStoresToEndACapture) {
  for (const size_t index : {1, 2}) drain_mixer(index);
  const pb::Placement placement = cluster.read_record(kRoom).state().placement();
  ASSERT_EQ(placement.mixers_size(), 1);
  add_partition({"mixer-0"}, false, 2);
  network.add_partition({"mixer-0", "ana"}, {"mixer-3"});
  for (const size_t index : {0, 1}) cluster.stores[index].unreachable_hosts.insert("mixer-3");
  cluster.mixers.emplace_back(cluster, "mixer-3");
  cluster.run_for(8s);
  pb::RecoverRoomRequest request;
  request.set_room_id(kRoom);
  request.set_lost_epoch(placement.epoch());
  ASSERT_TRUE(cluster.simulation.world.wait_for(
      cluster.get_backend().transport.call<pb::RoomState>("mixer-3", request, 1s)));
  expect_only_the_former_primary_to_proceed();
}

TEST_F(SoleMixerTest, DroppedStandbyNeedsTwoStoresToEndACapture) {
  drain_mixer(2);
  // This event tells the standby that the drained mixer has released the room.
  ASSERT_TRUE(try_command(make_mute("bo")));
  HostSet other_hosts = {"mixer-0", "ana", "bo", "backend"};
  other_hosts.insert(etcd_hosts.begin(), etcd_hosts.end());
  const auto standby_cut = network.add_partition({"mixer-1"}, other_hosts);
  network.add_partition({"bo"}, {"mixer-0"});
  cluster.run_for(10s);
  ASSERT_EQ(cluster.read_record(kRoom).state().placement().mixers_size(), 1);
  add_partition({"mixer-0"}, false, 2);
  network.heal_partition(standby_cut);
  cluster.run_for(10s);
  expect_only_the_former_primary_to_proceed();
}

TEST_F(SaveFenceTest, UpgradedMixerReportsItsSequenceBesideThePreviousRelease) {
  imitate_previous_release(cluster.get_placed_mixer(kRoom, 2));
  network.add_partition({get_mixer_id(1)}, {get_mixer_id(2)});
  cluster.stores[0].unreachable_hosts = {get_mixer_id(1)};
  cluster.stores[1].unreachable_hosts = cluster.stores[2].unreachable_hosts = {get_mixer_id(0)};
  EXPECT_EQ(count_muted_frames_of_outdated_standby(), 0);
}

TEST_F(SaveFenceTest, ExpectedFailureLoss33OutdatedStandbyReachesThePreviousRelease) {
  for (const int rank : {0, 2}) imitate_previous_release(cluster.get_placed_mixer(kRoom, rank));
  const size_t frame_count = count_muted_frames_of_outdated_standby();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(frame_count, 0) << "LOSS-33", "LOSS-33");
}

TEST_F(SaveFenceTest, ExpectedFailureMiss70TwoStoresRestartWithoutEtcd) {
  const auto etcd_cut = network.add_partition({"mixer-0", "mixer-1", "mixer-2"}, etcd_hosts);
  const auto restart_stores = [this](size_t store_count) {
    for (FakeStore& store : std::span(cluster.stores).first(store_count))
      store.restart_time = cluster.mixers[0].node.process.now();
    cluster.run_for(7s);
  };
  cluster.run_for(3s);
  restart_stores(1);
  expect_saving();
  restart_stores(2);
  EXPECT_NONFATAL_FAILURE(expect_saving(), "get_unsaved_frame_count");
  network.heal_partition(etcd_cut);
  cluster.run_for(8s);
  expect_saving();
}

TEST_F(SaveFenceTest, CutOffStandbyGetsNoLeaseFromAPrimaryOfThePreviousRelease) {
  MixerHost& primary = cluster.get_placed_mixer(kRoom, 0);
  MixerHost& standby = cluster.get_placed_mixer(kRoom, 1);
  const std::string standby_id = get_mixer_id(1);
  imitate_previous_release(primary);
  network.add_partition({standby_id}, etcd_hosts);
  network.add_partition({"ana"}, {get_mixer_id(0), get_mixer_id(2)});
  // Each direction has its own connection, and that for syncs can return last.
  standby.node.transport.set_handler<pb::SyncRoomRequest>([](const auto&) {
    return make_ready_future<Result<pb::Empty>>(Error{ErrorCode::kUnavailable, "planted loss"});
  });
  const auto partition = add_partition({standby_id}, false, {});
  cluster.run_for(1s);
  const Tick end_tick =
      cluster.apply_command(kRoom, make_mute())->tick() + protocol::kMuteGraceTicks;
  cluster.run_for(1200ms);
  network.add_partition({"bo"}, {"mixer-0", "mixer-1", "mixer-2"});
  heal_partition(partition);
  cluster.run_for(8s);
  EXPECT_EQ(count_saved_frames(end_tick), 0);
}

TEST_F(SaveFenceTest, ExpectedFailureLoss33TwoCutOffMixersWithASuccessorOfThePreviousRelease) {
  imitate_previous_release(cluster.get_placed_mixer(kRoom, 1));
  const size_t frame_count = count_muted_frames({get_mixer_id(0), get_mixer_id(2)});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(frame_count, 0) << "LOSS-33", "LOSS-33");
}

TEST_F(SaveFenceTest, CutOffPrimarySavesNothingAfterAMuteByThePreviousRelease) {
  downgrade_standbys();
  EXPECT_EQ(count_muted_frames({get_mixer_id(0)}), 0);
}

TEST_F(SaveFenceTest, HeartbeatsOfThePreviousReleaseRenewNoLeaseWithoutItsConsent) {
  downgrade_standbys();
  // The replies of mixers that serve this room under a later epoch, and still back up another.
  for (const int rank : {1, 2}) {
    cluster.get_placed_mixer(kRoom, rank)
        .node.transport.set_handler<pb::ConsentRequest>([](const auto&) {
          return make_ready_future<Result<pb::Empty>>(Error{ErrorCode::kConflict, "later epoch"});
        });
  }
  // A standby with etcd would be handed the room, and save.
  network.add_partition({"mixer-0", "mixer-1", "mixer-2"}, etcd_hosts);
  cluster.run_for(6s);
  EXPECT_GT(ana->session->get_unsaved_frame_count(), 100);
}

TEST_F(SaveFenceTest, SavingResumesWithoutEtcdWhenStandbysOfThePreviousReleaseReturn) {
  downgrade_standbys();
  network.add_partition({"mixer-0", "mixer-1", "mixer-2"}, etcd_hosts);
  cluster.run_for(3s);
  expect_saving();
  const auto standby_cut = network.add_partition({"mixer-0"}, {"mixer-1", "mixer-2"});
  cluster.run_for(700ms);
  network.heal_partition(standby_cut);
  cluster.run_for(5s);
  expect_saving();
}

TEST_F(SaveFenceTest, ExpectedFailureMiss70LastMixerBesideThePreviousRelease) {
  downgrade_standbys();
  const std::array standbys = {&cluster.get_placed_mixer(kRoom, 1),
                               &cluster.get_placed_mixer(kRoom, 2)};
  const auto etcd_cut = network.add_partition({"mixer-0", "mixer-1", "mixer-2"}, etcd_hosts);
  for (MixerHost* standby : standbys) {
    cluster.run_for(3s);
    expect_saving();
    standby->node.process.kill();
  }
  cluster.run_for(7s);
  EXPECT_NONFATAL_FAILURE(expect_saving(), "get_unsaved_frame_count");
  network.heal_partition(etcd_cut);
  cluster.run_for(8s);
  expect_saving();
}

TEST_F(SaveFenceTest, FrozenPrimaryThatResumesCutOffSavesNothingAfterTheMute) {
  MixerHost& primary = cluster.get_placed_mixer(kRoom, 0);
  add_partition({get_mixer_id(0)}, false, {});
  primary.node.process.pause();
  cluster.run_for(3s);
  const Tick end_tick =
      cluster.apply_command(kRoom, make_mute())->tick() + protocol::kMuteGraceTicks;
  cluster.run_for(2s);
  primary.node.process.resume();
  cluster.run_for(3s);
  EXPECT_EQ(count_saved_frames(end_tick), 0);
}

TEST_F(SaveFenceTest, StandbyThatLacksTheMuteSavesNothingBeforeItsClaim) {
  MixerHost& standby = cluster.get_placed_mixer(kRoom, 1);
  standby.node.transport.set_handler<pb::SyncRoomRequest>([](const auto&) {
    return make_ready_future<Result<pb::Empty>>(Error{ErrorCode::kUnavailable, "planted loss"});
  });
  network.add_partition({"ana"}, {get_mixer_id(0), get_mixer_id(2)});
  const auto standby_cut = network.add_partition({"ana"}, {get_mixer_id(1)});
  network.add_partition({"bo"}, {"mixer-0", "mixer-1", "mixer-2"});
  const Tick end_tick =
      cluster.apply_command(kRoom, make_mute())->tick() + protocol::kMuteGraceTicks;
  cluster.run_for(2s);
  cluster.simulation.etcd.set_commit_delay(300ms);
  network.heal_partition(standby_cut);
  cluster.run_for(5s);
  ASSERT_EQ(&cluster.get_placed_mixer(kRoom, 0), &standby);
  EXPECT_EQ(count_saved_frames(end_tick), 0);
}

TEST_F(SaveFenceTest, ThreeMixersAndOneStoreRenewNoLease) {
  const HostSet mixers = {"mixer-0", "mixer-1", "mixer-2"};
  network.add_partition(mixers, etcd_hosts);
  cluster.stores[1].unreachable_hosts = cluster.stores[2].unreachable_hosts = mixers;
  cluster.run_for(4s);
  EXPECT_GT(ana->session->get_unsaved_frame_count(), 100);
}

TEST_F(SaveFenceTest, DrainedStandbyDoesNotPreventASecondJoinWithoutStores) {
  add_partition({}, false, 3);
  cluster.get_placed_mixer(kRoom, 1).mixer->drain();
  cluster.run_for(4s);
  ASSERT_EQ(cluster.read_record(kRoom).state().placement().mixers_size(), 2);
  EXPECT_TRUE(try_second_join());
}

TEST_F(SaveFenceTest, DrainedPrimariesDoNotPreventASecondJoinWithoutStores) {
  // Without a spare mixer, no event follows a drop.
  const HostSet mixers = {"mixer-0", "mixer-1", "mixer-2"};
  for (FakeStore& store : cluster.stores) store.unreachable_hosts = mixers;
  for (int drain_count = 0; drain_count < 2; ++drain_count) {
    MixerHost& primary = cluster.get_placed_mixer(kRoom, 0);
    primary.mixer->drain();
    cluster.run_for(4s);
    ASSERT_NE(&cluster.get_placed_mixer(kRoom, 0), &primary);
  }
  network.add_partition({"ana"}, mixers);
  cluster.run_for(1s);
  EXPECT_TRUE(try_second_join());
}

TEST_F(SaveFenceTest, ExpectedFailureMiss70SecondJoinWithoutStoresAfterAMixerCrash) {
  add_partition({get_mixer_id(0)}, false, 3);
  cluster.get_placed_mixer(kRoom, 0).node.process.kill();
  cluster.run_for(10s);
  const Result<pb::JoinGrant> grant = try_second_join();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(grant) << "MISS-70", "MISS-70");
}

TEST_F(SaveFenceTest, UnreachableSingerCanBeMutedWithoutStoresWhileNoMixerIsLost) {
  add_partition({}, false, 3);
  cluster.run_for(3s);
  EXPECT_TRUE(try_command(make_mute()));
}

TEST_F(SaveFenceTest, RoomSavesWithoutEtcdAfterOneMixerCrashes) {
  MixerHost& primary = cluster.get_placed_mixer(kRoom, 0);
  network.add_partition({"mixer-0", "mixer-1", "mixer-2"}, etcd_hosts);
  cluster.run_for(3s);
  primary.node.process.kill();
  cluster.run_for(2s);
  expect_saving();
}

TEST_F(SaveFenceTest, StoreThatRestartsInAHealthyClusterVotesWithoutAnotherEvent) {
  MixerHost& primary = cluster.get_placed_mixer(kRoom, 0);
  cluster.stores[1].room_sequences.clear();
  cluster.stores[1].restart_time = primary.node.process.now();
  cluster.run_for(6s);
  network.add_partition({"mixer-0", "mixer-1", "mixer-2"}, etcd_hosts);
  cluster.stores[0].unreachable_hosts = {"mixer-0", "mixer-1", "mixer-2"};
  primary.node.process.kill();
  cluster.run_for(7s);
  expect_saving();
}

TEST_F(SaveFenceTest, LastMixerSavesWithoutEtcdWhileAllStoresAnswer) {
  const std::array others = {&cluster.get_placed_mixer(kRoom, 0),
                             &cluster.get_placed_mixer(kRoom, 1)};
  const auto etcd_cut = network.add_partition({"mixer-0", "mixer-1", "mixer-2"}, etcd_hosts);
  cluster.run_for(3s);
  expect_saving();
  for (MixerHost* mixer : others) {
    mixer->node.process.kill();
    cluster.run_for(7s);
    expect_saving();
  }
  cluster.stores[0].unreachable_hosts = {"mixer-0", "mixer-1", "mixer-2"};
  cluster.run_for(3s);
  EXPECT_NONFATAL_FAILURE(expect_saving(), "get_unsaved_frame_count");  // MISS-70
  network.heal_partition(etcd_cut);
  cluster.run_for(8s);
  expect_saving();
}

TEST_F(SaveFenceTest, PrimarySavesWithoutEtcdAfterBothStandbysCrash) {
  const std::array standbys = {&cluster.get_placed_mixer(kRoom, 1),
                               &cluster.get_placed_mixer(kRoom, 2)};
  const auto etcd_cut = network.add_partition({"mixer-0", "mixer-1", "mixer-2"}, etcd_hosts);
  cluster.run_for(3s);
  expect_saving();
  for (MixerHost* standby : standbys) standby->node.process.kill();
  cluster.run_for(7s);
  expect_saving();
  network.heal_partition(etcd_cut);
  cluster.run_for(8s);
  expect_saving();
}

TEST_F(SaveFenceTest, SavingResumesWhenTheStandbysOrEtcdReturn) {
  cluster.stores[0].unreachable_hosts = {"mixer-0", "mixer-1", "mixer-2"};
  for (const bool does_etcd_return : {true, false}) {
    const auto etcd_cut = network.add_partition({"mixer-0", "mixer-1", "mixer-2"}, etcd_hosts);
    const auto standby_cut = network.add_partition({"mixer-0"}, {"mixer-1", "mixer-2"});
    cluster.run_for(3s);
    EXPECT_GT(ana->session->get_unsaved_frame_count(), 50);
    network.heal_partition(does_etcd_return ? etcd_cut : standby_cut);
    cluster.run_for(8s);
    expect_saving();
    network.heal_partition(does_etcd_return ? standby_cut : etcd_cut);
    cluster.run_for(8s);
  }
}

TEST_F(SaveFenceTest, ExpectedFailureMiss79StoresOfThePreviousReleaseGiveNoLease) {
  // They save frames, but answer no request for a room's sequence.
  const HostSet mixer_ids = {"mixer-0", "mixer-1", "mixer-2"};
  for (FakeStore& store : cluster.stores) store.unreachable_hosts = mixer_ids;
  cluster.run_for(7s);
  expect_saving();
  network.add_partition(mixer_ids, etcd_hosts);
  cluster.run_for(7s);
  EXPECT_NONFATAL_FAILURE(expect_saving(), "get_unsaved_frame_count");
  for (FakeStore& store : cluster.stores) store.unreachable_hosts.clear();
  cluster.run_for(8s);
  expect_saving();
}

}  // namespace
}  // namespace cuckoo::test
