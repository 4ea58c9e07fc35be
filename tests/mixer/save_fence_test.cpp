#include "cluster/keys.h"
#include "mixer/commands/command_rules.h"
#include "mixer/commands/room_record.h"
#include "mixer/failover/peer_rpc.pb.h"
#include "tests/mixer/fenced_room.h"

namespace cuckoo::test {
namespace {

class SaveFenceTest : public testing::Test, protected FencedRoom {
 protected:
  using FencedRoom::FencedRoom;

  /// Cuts off ana, the mixers of `minority` and the first `store_count` stores from the other
  /// mixers. The other stores are on the majority's side or, without `store_count`, on both.
  void add_partition(HostSet minority, bool keeps_etcd = false,
                     std::optional<size_t> store_count = {}) {
    HostSet majority = {"backend", "bo", "ana-2", "mixer-0", "mixer-1", "mixer-2"};
    if (!keeps_etcd) majority.insert(etcd_hosts.begin(), etcd_hosts.end());
    for (const std::string& host : minority) majority.erase(host);
    minority.insert("ana");
    for (size_t index = 0; store_count && index < stores.stores.size(); ++index)
      (index < *store_count ? minority : majority).insert(stores.stores[index].id);
    add_cut(minority, majority);
  }

  void add_cut(const HostSet& sources, const HostSet& destinations, bool is_one_way = false) {
    partitions_.push_back(network.add_partition(sources, destinations, is_one_way));
  }
  void heal_partitions() {
    for (const auto partition : std::exchange(partitions_, {})) network.heal_partition(partition);
  }

  Result<pb::JoinGrant> try_second_join() {
    pb::RoomJoinRequest request;
    request.mutable_claims()->set_room_id(kRoom);
    request.mutable_claims()->set_user_id("ana");
    request.mutable_claims()->set_role(pb::ROLE_SINGER);
    request.mutable_join()->set_instance_id(2);
    return stores.wait_for(call_mixer<pb::JoinGrant>(get_mixer_id(0), request));
  }

  pb::RoomCommandRequest make_own_leave() {
    pb::RoomCommandRequest request;
    request.set_room_id(kRoom);
    *request.mutable_command() = make_user_command(pb::COMMAND_LEAVE);
    request.mutable_command()->set_id(1);
    request.mutable_issuer()->set_room_id(kRoom);
    request.mutable_issuer()->set_user_id("ana");
    request.set_instance_id(ana->session->get_member().instance_id());
    return request;
  }
  Result<pb::RoomEvent> try_request(const pb::RoomCommandRequest& request) {
    return stores.wait_for(call_mixer<pb::RoomEvent>(get_mixer_id(0), request));
  }

  /// Ana sings on for a while, the network heals, and the take is finished.
  void expect_capture_end(const Result<pb::RoomEvent>& event) {
    ASSERT_TRUE(event) << event.error().message;
    cluster.run_for(6s);
    heal_partitions();
    cluster.run_for(10s);
    ASSERT_TRUE(finish_take());
    EXPECT_EQ(count_stored_frames(*ana, event->tick() + kMuteDelayTicks), 0);
    EXPECT_GT(ana->list_acknowledged_stamps().size(), 25);
    EXPECT_EQ(count_lost_frames(*ana), 0);
    EXPECT_EQ(count_lost_frames(*bo), 0);
  }

  void expect_mute_across_partition(HostSet minority, bool keeps_etcd = false,
                                    std::optional<size_t> store_count = {}) {
    add_partition(std::move(minority), keeps_etcd, store_count);
    cluster.run_for(3s);
    expect_capture_end(cluster.apply_command(kRoom, make_mute()));
  }

  void drop_syncs(MixerHost& mixer) {
    mixer.node.transport.set_handler<pb::SyncRoomRequest>([this](const auto&) {
      ++dropped_sync_count;
      return make_ready_future<Result<pb::Empty>>(Error{ErrorCode::kUnavailable, "planted loss"});
    });
  }

  static bool is_saving(const TestSinger* singer) {
    return singer->session->get_unsaved_frame_count() < 30;
  }

  int dropped_sync_count = 0;

 private:
  std::vector<simulator::Network::PartitionId> partitions_;
};

TEST_F(SaveFenceTest, CutOffPrimarySavesNothingAfterItsSuccessorsMute) {
  expect_mute_across_partition({get_mixer_id(0)});
}

TEST_F(SaveFenceTest, CutOffPrimaryWithEtcdSavesNothingAfterItsSuccessorsMute) {
  // The primary's last write, which records this cut, precedes the successor's claim.
  add_cut({"mixer-0"}, {"mixer-1", "mixer-2"});
  cluster.run_for(5s);
  expect_mute_across_partition({get_mixer_id(0)}, true);
}

TEST_F(SaveFenceTest, PrimaryWithEtcdThatIsCutOffAtOnceSavesNothingAfterTheMute) {
  expect_mute_across_partition({get_mixer_id(0)}, true);
}

TEST_F(SaveFenceTest, CutOffStandbyThatTakesOverSavesNothingAfterThePrimarysMute) {
  expect_mute_across_partition({get_mixer_id(1)});
}

TEST_F(SaveFenceTest, TwoCutOffMixersSaveNothingAfterARemoval) {
  add_partition({get_mixer_id(0), get_mixer_id(2)});
  cluster.run_for(3s);
  expect_capture_end(cluster.apply_command(kRoom, make_user_command(pb::COMMAND_REMOVE)));
}

TEST_F(SaveFenceTest, ThreeCutOffMixersSaveNothingAfterAMuteInTheRecoveredRoom) {
  add_partition(mixer_hosts);
  add_cut({"mixer-3"}, {"mixer-0", "mixer-1", "mixer-2", "ana"});
  cluster.mixers.emplace_back(cluster, "mixer-3");
  cluster.run_for(8s);
  ASSERT_TRUE(
      stores.wait_for(call_mixer<pb::RoomState>("mixer-3", cluster.make_recovery_request(kRoom))));
  cluster.run_for(8s);
  expect_capture_end(cluster.apply_command(kRoom, make_mute()));
}

TEST_F(SaveFenceTest, StoreThatMissesTheFenceGetsNoMutedFrame) {
  const std::string primary_id = get_mixer_id(0);
  add_cut({"store-0"}, {get_mixer_id(1), get_mixer_id(2), "store-1", "store-2"});
  add_cut({"store-2"}, {primary_id});
  expect_mute_across_partition({primary_id});
}

TEST_F(SaveFenceTest, BothDevicesKeepTheirAcknowledgedFramesAfterASecondJoin) {
  add_partition({get_mixer_id(0), get_mixer_id(2)});
  cluster.run_for(3s);
  const TestSinger& second = cluster.add_singer(kRoom, "ana", "ana-2");
  cluster.run_for(5s);
  heal_partitions();
  cluster.run_for(5s);
  ASSERT_TRUE(finish_take());
  EXPECT_EQ(count_stored_frames(*ana, second.session->get_member().first_tick()), 0);
  EXPECT_GT(second.list_acknowledged_stamps().size(), 400);
  EXPECT_EQ(count_lost_frames(second), 0);
  EXPECT_EQ(count_lost_frames(*ana), 0);
}

TEST_F(SaveFenceTest, CutOffPrimarySavesNoMutedFrameAfterTheRoomClosedAndTheStoresRestarted) {
  add_partition({get_mixer_id(0)}, false, 0);
  cluster.run_for(3s);
  const Tick mute_tick = cluster.apply_command(kRoom, make_mute())->tick();
  ASSERT_TRUE(cluster.apply_command(kRoom, make_command(pb::COMMAND_CLOSE)));
  cluster.run_for(30s);
  ASSERT_FALSE(cluster.read_record(kRoom).has_state());
  for (const size_t index : {0, 1, 2}) stores.start_store(index);
  heal_partitions();
  add_partition({"mixer-0"});
  cluster.run_for(15s);
  EXPECT_EQ(count_stored_frames(*ana, mute_tick + kMuteDelayTicks), 0);
}

TEST_F(SaveFenceTest, MuteAfterTheTakeHasFinishedFencesACutOffPrimary) {
  add_partition({get_mixer_id(0)});
  cluster.run_for(3s);
  ASSERT_TRUE(finish_take());
  expect_capture_end(cluster.apply_command(kRoom, make_mute()));
}

/// The parameters are the numbers of the room's mixers and stores that are cut off with ana.
class SaveQuorumTest : public SaveFenceTest,
                       public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(SaveQuorumTest, TheSideWithTwoStoresSavesOrEndsTheCapture) {
  const auto [mixer_count, store_count] = GetParam();
  HostSet minority = {get_mixer_id(0)};
  if (mixer_count == 2) minority.insert(get_mixer_id(2));
  add_partition(minority, false, store_count);
  cluster.run_for(4s);
  const bool has_store_quorum = store_count >= 2;
  EXPECT_EQ(is_saving(ana), has_store_quorum);
  EXPECT_EQ(try_command(make_mute()).has_error(ErrorCode::kUnavailable), has_store_quorum);
  EXPECT_EQ(try_command(make_mute("bo")).has_error(ErrorCode::kUnavailable), has_store_quorum);
  EXPECT_EQ(try_second_join().has_error(ErrorCode::kUnavailable), has_store_quorum);
  EXPECT_TRUE(try_command(make_user_command(pb::COMMAND_SET_READY)));
  heal_partitions();
  cluster.run_for(3s);
  expect_capture_end(cluster.apply_command(kRoom, make_mute()));
}

INSTANTIATE_TEST_SUITE_P(AllPartitions, SaveQuorumTest,
                         testing::Combine(testing::Range(1, 3), testing::Range(0, 4)));

TEST_F(SaveFenceTest, PartitionThatBeginsDuringTheCommitSavesNoMutedFrame) {
  const HostSet standbys = {get_mixer_id(1), get_mixer_id(2)};
  const std::string primary_id = get_mixer_id(0);
  cluster.simulation.etcd.set_commit_delay(100ms);
  const auto mute = send_once(primary_id, make_mute());
  cluster.run_for(70ms);
  ASSERT_FALSE(mute.is_ready());
  add_partition(standbys, false, 3);
  // It commits, but no store can record that.
  ASSERT_TRUE(stores.wait_for(mute).has_error(ErrorCode::kUnknownOutcome));
  const pb::RoomRecord record = cluster.read_record(kRoom);
  const auto event = std::ranges::find_if(record.recent_events(), &pb::RoomEvent::is_fenced);
  ASSERT_NE(event, record.recent_events().end());
  expect_capture_end(*event);
}

TEST_F(SaveFenceTest, SingerWhoReachesBothSidesAndIgnoresTheMuteIsNotSaved) {
  HostSet majority = {get_mixer_id(0), "backend", "bo"};
  majority.insert(etcd_hosts.begin(), etcd_hosts.end());
  add_cut({get_mixer_id(1), get_mixer_id(2)}, majority);
  // A session that does not receive the mute sends what one that ignores it would.
  add_cut(majority, {"ana"}, true);
  cluster.run_for(1s);
  expect_capture_end(try_command(make_mute()));
}

TEST_F(SaveFenceTest, FenceSurvivesRestartsAndARollback) {
  const std::string primary_id = get_mixer_id(0);
  const auto old_image = stores.stores[0].disk.copy_image();
  add_cut({"store-2"}, {get_mixer_id(1), get_mixer_id(2)});
  add_partition({primary_id});
  cluster.run_for(3s);
  const Result<pb::RoomEvent> mute = cluster.apply_command(kRoom, make_mute());
  add_cut({"store-1"}, {primary_id});
  stores.kill_store(0);
  stores.stores[0].disk.restore_image(old_image);
  for (const size_t index : {0, 1, 2}) stores.start_store(index);
  stores.accept_loss(0);
  cluster.run_for(10s);
  expect_capture_end(mute);
}

class SaveFenceMoveTest : public SaveFenceTest {
 protected:
  SaveFenceMoveTest() : SaveFenceTest(1, 5) {}
};

TEST_F(SaveFenceMoveTest, FenceOutlivesBothStoresThatSyncedIt) {
  const store::MapPointer map = stores.get_map();
  const auto get_replica_id = [&](size_t rank) {
    return map->stores(static_cast<int>(store::get_replicas(store::get_group(*map, kRoom))[rank]))
        .node_id();
  };
  add_cut({get_replica_id(2)}, {get_mixer_id(1), get_mixer_id(2)});
  add_partition({get_mixer_id(0)});
  cluster.run_for(3s);
  const Result<pb::RoomEvent> mute = cluster.apply_command(kRoom, make_mute());
  for (const size_t rank : {0, 1}) {
    const auto store =
        std::ranges::find(stores.stores, get_replica_id(rank), &store::StoreCluster::Store::id);
    stores.kill_store(store - stores.stores.begin());
    cluster.run_for(25s);
  }
  expect_capture_end(mute);
}

TEST_F(SaveFenceTest, NoLeaveEndsACaptureWithoutStores) {
  add_cut(mixer_hosts, {"store-0", "store-1"});
  pb::RoomCommandRequest request = make_own_leave();
  request.clear_issuer();
  request.clear_instance_id();
  EXPECT_TRUE(try_request(request).has_error(ErrorCode::kUnavailable));
  cluster.run_for(5s);
  EXPECT_TRUE(try_request(make_own_leave()).has_error(ErrorCode::kUnavailable));
}

TEST_F(SaveFenceTest, OwnLeaveFencesARunThatSingsOn) {
  add_partition({get_mixer_id(0)});
  cluster.run_for(3s);
  expect_capture_end(try_request(make_own_leave()));
}

/// Ana sings on through a cut-off primary, while the record says that her run has settled.
class SettledRunTest : public SaveFenceTest {
 protected:
  void SetUp() override {
    add_partition({get_mixer_id(0)});
    cluster.run_for(3s);
    ASSERT_TRUE(cluster.apply_command(kRoom, make_command(pb::COMMAND_STOP)));
    cluster.run_for(2s);
  }

  /// Commits the seal_take event that follows both singers' last declarations, as a primary that
  /// then loses the room.
  void commit_seal_event() {
    pb::RoomRecord record = cluster.read_record(kRoom);
    pb::RoomEvent event = mixer::make_mixer_event(pb::COMMAND_SEAL_TAKE);
    event.mutable_command()->set_take_number(take_id.number);
    event.set_sequence(record.state().sequence() + 1);
    event.set_tick(get_anas_tick());
    mixer::append_event(record, event);
    record.set_fixed_sequence(event.sequence());
    const cluster::Transaction write{
        .puts = {{cluster::get_room_key(kRoom), record.SerializeAsString()}}};
    ASSERT_TRUE(stores.wait_for(cluster.get_backend().key_value_store.commit(write)));
  }

  Tick get_anas_tick() const { return start_tick + ana->recorded_stamps.rbegin()->frame_index; }

  /// The primary reads the record when this command's write fails.
  void reload_record() { ASSERT_TRUE(try_command(make_user_command(pb::COMMAND_SET_READY, "bo"))); }
};

TEST_F(SettledRunTest, SealFencesItsCapture) {
  commit_seal_event();
  reload_record();
  cluster.run_for(2s);
  ASSERT_TRUE(cluster.read_record(kRoom).open_takes().empty());
  const Tick finish_tick = get_anas_tick();
  cluster.run_for(6s);
  ASSERT_GT(get_anas_tick(), finish_tick + 250);
  EXPECT_EQ(count_stored_frames(*ana, finish_tick + 1), 0);
  EXPECT_EQ(count_lost_frames(*ana), 0);
}

TEST_F(SettledRunTest, MuteFencesItsCaptureBeforeTheStoresHaveSealed) {
  // A seal needs etcd, and a fence does not.
  add_cut({"store-0", "store-1", "store-2"}, etcd_hosts);
  commit_seal_event();
  reload_record();
  const Result<pb::RoomEvent> mute = try_command(make_mute());
  ASSERT_TRUE(mute);
  cluster.run_for(6s);
  ASSERT_EQ(cluster.read_record(kRoom).open_takes_size(), 1);
  EXPECT_EQ(count_stored_frames(*ana, mute->tick() + kMuteDelayTicks), 0);
}

TEST_F(SaveFenceTest, FrozenPrimaryThatResumesCutOffSavesNothingAfterTheMute) {
  MixerHost& primary = cluster.get_placed_mixer(kRoom, 0);
  add_partition({get_mixer_id(0)});
  primary.node.process.pause();
  cluster.run_for(3s);
  const Result<pb::RoomEvent> mute = cluster.apply_command(kRoom, make_mute());
  cluster.run_for(2s);
  primary.node.process.resume();
  expect_capture_end(mute);
}

/// The parameter is whether that standby reaches etcd.
class OutdatedStandbyTest : public SaveFenceTest, public testing::WithParamInterface<bool> {};

TEST_P(OutdatedStandbyTest, SavesNoMutedFrameAfterItsTakeover) {
  drop_syncs(cluster.get_placed_mixer(kRoom, 1));
  if (!GetParam()) add_cut({get_mixer_id(1)}, etcd_hosts);
  add_cut({"ana"}, {get_mixer_id(0), get_mixer_id(2)});
  const auto standby_cut = network.add_partition({"ana"}, {get_mixer_id(1)});
  add_cut({"bo"}, mixer_hosts);
  const Result<pb::RoomEvent> mute = cluster.apply_command(kRoom, make_mute());
  cluster.run_for(2s);
  ASSERT_GT(dropped_sync_count, 0);
  cluster.simulation.etcd.set_commit_delay(300ms);
  network.heal_partition(standby_cut);
  expect_capture_end(mute);
  EXPECT_EQ(ana->session->get_unsaved_frame_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutEtcd, OutdatedStandbyTest, testing::Bool());

TEST_F(SaveFenceTest, MixerSavesTheFramesUpToARemoval) {
  const Result<pb::RoomEvent> removal = try_command(make_user_command(pb::COMMAND_REMOVE));
  expect_capture_end(removal);
  EXPECT_EQ(count_stored_frames(*ana, start_tick, removal->tick() - 1),
            removal->tick() - 1 - start_tick);
}

TEST_F(SaveFenceTest, SingerIsSavedAgainAfterAnUnmuteThatACutOffPrimaryMissed) {
  add_partition({get_mixer_id(0)});
  cluster.run_for(3s);
  const Tick mute_tick = cluster.apply_command(kRoom, make_mute())->tick();
  cluster.run_for(3s);
  const Tick unmute_tick = cluster.apply_command(kRoom, make_mute("ana", false))->tick();
  heal_partitions();
  cluster.run_for(10s);
  EXPECT_TRUE(is_saving(ana));
  EXPECT_EQ(count_stored_frames(*ana, mute_tick + kMuteDelayTicks,
                                unmute_tick - protocol::kCaptureSkewTicks),
            0);
  EXPECT_EQ(count_stored_frames(*ana, unmute_tick + 250, unmute_tick + 400), 150);
}

TEST_F(SaveFenceTest, FenceOfAMuteThatNeverCommitsHoldsOnlyThatSingerUntilEtcdReturns) {
  const std::string primary_id = get_mixer_id(0);
  add_cut(mixer_hosts, etcd_hosts);
  ASSERT_FALSE(stores.wait_for(send_once(primary_id, make_mute())));
  // Longer than the network retransmits the write.
  cluster.run_for(20s);
  EXPECT_FALSE(is_saving(ana));
  EXPECT_TRUE(is_saving(bo));
  heal_partitions();
  cluster.run_for(8s);
  ASSERT_FALSE(protocol::find_member(cluster.read_record(kRoom).state(), "ana")->is_muted());
  EXPECT_TRUE(is_saving(ana));
  ASSERT_TRUE(finish_take());
  EXPECT_EQ(count_copies(*ana).size(), ana->recorded_stamps.size());
  EXPECT_EQ(count_lost_frames(*ana), 0);
}

TEST_F(SaveFenceTest, FenceOfAPrimaryThatDiesBeforeTheCommitIsLifted) {
  MixerHost& primary = cluster.get_placed_mixer(kRoom, 0);
  add_cut({primary.node.process.get_host()}, etcd_hosts);
  std::ignore = send_once(primary.node.process.get_host(), make_mute());
  cluster.run_for(100ms);
  primary.node.process.kill();
  cluster.run_for(3s);
  EXPECT_TRUE(is_saving(ana));
  const pb::RoomRecord record = cluster.read_record(kRoom);
  EXPECT_TRUE(std::ranges::any_of(record.recent_events(), &pb::RoomEvent::has_lifted_fence));
}

/// The parameter is whether the other nodes reach the restored etcd too.
class RestoredRecordTest : public SaveFenceTest, public testing::WithParamInterface<bool> {};

TEST_P(RestoredRecordTest, CutOffPrimaryLiftsNoFenceOfAMuteThatTheBackupLacks) {
  const std::string primary_id = get_mixer_id(0);
  const HostSet other_hosts = {get_mixer_id(1), get_mixer_id(2), "backend", "client",
                               "store-0",       "store-1",       "store-2"};
  add_partition({primary_id});
  const auto backup = cluster.simulation.etcd.get_key_space();
  cluster.run_for(3s);
  const Result<pb::RoomEvent> mute = cluster.apply_command(kRoom, make_mute());
  ASSERT_TRUE(mute);
  cluster.run_for(3s);
  cluster.simulation.etcd.kill_all_members();
  cluster.simulation.etcd.get_key_space() = backup;
  heal_partitions();
  add_partition({primary_id}, true);
  if (!GetParam()) add_cut(other_hosts, etcd_hosts);
  cluster.simulation.etcd.restart_all_members();
  cluster.run_for(15s);
  EXPECT_EQ(count_stored_frames(*ana, mute->tick() + kMuteDelayTicks), 0);

  heal_partitions();
  add_partition({primary_id}, true);
  cluster.run_for(3s);
  ASSERT_TRUE(stores.recover_cluster());
  cluster.run_for(1min);
  EXPECT_EQ(count_stored_frames(*ana, mute->tick() + kMuteDelayTicks), 0);
  EXPECT_EQ(count_lost_frames(*ana), 0);
  EXPECT_EQ(count_lost_frames(*bo), 0);
  const auto manifest = stores.wait_for(stores.get_client().get_manifest(take_id));
  ASSERT_TRUE(manifest);
  // Uploads are checked against this window.
  EXPECT_EQ(manifest->description().participants(0).windows(0).end_tick(),
            mute->tick() + kMuteDelayTicks);
}

TEST_F(SaveFenceTest, CutOffPrimaryLiftsNoConfirmedFenceOnABackupThatNoStoreCanDetect) {
  const std::string primary_id = get_mixer_id(0);
  const HostSet other_hosts = {get_mixer_id(1), get_mixer_id(2), "backend", "client"};
  add_cut({"store-0", "store-1", "store-2"}, etcd_hosts);
  add_partition({primary_id});
  cluster.run_for(100ms);
  const auto backup = cluster.simulation.etcd.get_key_space();
  cluster.run_for(3s);
  const Result<pb::RoomEvent> mute = cluster.apply_command(kRoom, make_mute());
  ASSERT_TRUE(mute);
  cluster.simulation.etcd.kill_all_members();
  // Outlasts the calls that the partitions hold.
  cluster.run_for(11s);
  cluster.simulation.etcd.get_key_space() = backup;
  heal_partitions();
  add_partition({primary_id}, true);
  add_cut(other_hosts, etcd_hosts);
  cluster.simulation.etcd.restart_all_members();
  cluster.run_for(20s);
  EXPECT_EQ(count_stored_frames(*ana, mute->tick() + kMuteDelayTicks), 0);
  EXPECT_NE(stores.stores[0].node->key_value_store.get_refusal_reason().find("lacks a command"),
            std::string::npos);
}

TEST_P(RestoredRecordTest, CutOffPrimaryCommitsNoCommandOnABackup) {
  const std::string primary_id = get_mixer_id(0);
  const HostSet standby_ids = {get_mixer_id(1), get_mixer_id(2)};
  add_partition({primary_id});
  const auto backup = cluster.simulation.etcd.get_key_space();
  cluster.run_for(3s);
  ASSERT_TRUE(cluster.apply_command(kRoom, make_mute()));
  cluster.run_for(3s);
  cluster.simulation.etcd.kill_all_members();
  cluster.simulation.etcd.get_key_space() = backup;
  heal_partitions();
  add_cut(standby_ids, etcd_hosts);
  add_cut({"backend", "client", "store-0", "store-1", "store-2"}, etcd_hosts);
  add_cut({primary_id}, standby_ids);
  if (!GetParam()) add_cut({primary_id}, {"store-0", "store-1", "store-2"});
  cluster.simulation.etcd.restart_all_members();
  for (int attempt = 0; attempt < 10; ++attempt) {
    pb::Command command = make_mute("bo");
    command.set_kind(pb::COMMAND_SET_READY);
    EXPECT_FALSE(stores.wait_for(send_once(primary_id, command)));
    cluster.run_for(1s);
  }
  const std::string key = cuckoo::cluster::get_room_key(kRoom);
  EXPECT_EQ(cluster.simulation.etcd.get_key_space().get_entry(key).revision,
            backup.get_entry(key).revision);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutOtherNodes, RestoredRecordTest, testing::Bool());

TEST_F(SaveFenceTest, MuteDuringAKnownOutageOfEtcdPausesNoSaving) {
  const std::string primary_id = get_mixer_id(0);
  add_cut(mixer_hosts, etcd_hosts);
  cluster.run_for(3s);
  EXPECT_TRUE(
      stores.wait_for(send_once(primary_id, make_mute())).has_error(ErrorCode::kUnavailable));
  cluster.run_for(3s);
  EXPECT_TRUE(is_saving(ana));
}

TEST_F(SaveFenceTest, RefusedMutesWriteNoFence) {
  pb::RoomCommandRequest request = make_own_leave();
  *request.mutable_command() = make_mute("bo");
  request.mutable_command()->set_id(1);
  const uint32_t sequence = cluster.read_record(kRoom).state().sequence();
  EXPECT_TRUE(try_request(request).has_error(ErrorCode::kPermissionDenied));
  cluster.run_for(2s);
  EXPECT_EQ(cluster.read_record(kRoom).state().sequence(), sequence);
}

TEST_F(SaveFenceTest, MuteThatWaitsBehindAnUnmuteGetsItsOwnFence) {
  add_partition({get_mixer_id(0)});
  cluster.run_for(3s);
  ASSERT_TRUE(cluster.apply_command(kRoom, make_mute("bo")));
  cluster.simulation.etcd.set_commit_delay(100ms);
  std::ignore = send_once(get_mixer_id(0), make_mute("bo", false));
  const Result<pb::RoomEvent> mute = try_command(make_mute("bo"));
  ASSERT_TRUE(mute);
  EXPECT_TRUE(mute->is_fenced());
}

TEST_F(SaveFenceTest, SeekDoesNotWaitForAMutesFence) {
  const std::string primary_id = get_mixer_id(0);
  add_cut(mixer_hosts, {"store-0", "store-1"});
  const auto mute = send_once(primary_id, make_mute());
  EXPECT_TRUE(try_command(make_command(pb::COMMAND_SEEK)));
  EXPECT_FALSE(mute.is_ready());
  EXPECT_TRUE(stores.wait_for(mute).has_error(ErrorCode::kUnavailable));
}

TEST_F(SaveFenceTest, LastMixerSavesWithoutEtcdAndOneStore) {
  const std::array others = {&cluster.get_placed_mixer(kRoom, 0),
                             &cluster.get_placed_mixer(kRoom, 1)};
  add_cut(mixer_hosts, etcd_hosts);
  cluster.run_for(3s);
  EXPECT_TRUE(is_saving(ana));
  for (MixerHost* mixer : others) {
    mixer->node.process.kill();
    cluster.run_for(3s);
    EXPECT_TRUE(is_saving(ana));
  }
  stores.kill_store(0);
  cluster.run_for(3s);
  EXPECT_TRUE(is_saving(ana));
}

TEST_F(SaveFenceTest, PrimarySavesWithoutEtcdAfterBothStandbysCrashAndTwoStoresRestartInTurn) {
  const std::array standbys = {&cluster.get_placed_mixer(kRoom, 1),
                               &cluster.get_placed_mixer(kRoom, 2)};
  add_cut(mixer_hosts, etcd_hosts);
  add_cut({"store-0", "store-1", "store-2"}, etcd_hosts);
  for (MixerHost* standby : standbys) standby->node.process.kill();
  cluster.run_for(3s);
  EXPECT_TRUE(is_saving(ana));
  for (const size_t index : {0, 1}) {
    stores.start_store(index);
    cluster.run_for(6s);
    EXPECT_TRUE(is_saving(ana));
  }
}

}  // namespace
}  // namespace cuckoo::test
