#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include "client/api_client/control_channel.h"
#include "client/spool/memory_storage.h"
#include "client/spool/spool.h"
#include "cluster/keys.h"
#include "coordinator/export/stem_packets.h"
#include "emulation/recorded_performer.h"
#include "emulation/virtual_member.h"
#include "harness/load/fault_injector.h"
#include "protocol/capture.h"
#include "tests/known_issue.h"
#include "tests/upload/upload_fixture.h"

namespace cuckoo::test {
namespace {

/// A singer's app, with the production client and a spool on `storage`, or in memory. With
/// `sound_card`, it runs the whole audio path.
class Phone final : public client::ClientObserver, private PathSender {
 public:
  Phone(simulator::Simulation& simulation, simulator::SimulatedCluster& cluster,
        const load::ClusterAccess& access, const std::string& user_id, const std::string& ticket,
        spool::SpoolStorage* storage, std::optional<emulation::SoundCardOptions> sound_card = {})
      : node(simulation, user_id),
        network_(simulation.network),
        socket_(network_, node.process),
        http_client_(cluster, node.process),
        channel_(api_client::create_control_channel(node.process, http_client_,
                                                    access.coordinator_addresses, ticket)),
        spool_(spool::create_spool(node.process, node.random, *channel_, {.storage = storage})) {
    const client::ClientEnvironment environment{node.process, node.random, *this,
                                                *channel_,    *spool_,     *this};
    const auto make_payload = [this](Tick tick, Stamp) {
      payload_ = fmt::format("\xf8{} {}", node.process.get_host(), tick);
      return as_byte_span(payload_);
    };
    member_ = sound_card ? emulation::create_audio_member(environment, {}, *sound_card, performer_)
                         : emulation::create_preencoded_member(environment, {}, {}, make_payload);
    socket_.set_handler([this](const SocketAddress& source, ByteSpan datagram) {
      if (drops_downlink) return;
      if (downlink_delay == 0s) return member_->get_session().receive_datagram(source, datagram);
      node.process.schedule_after(
          downlink_delay, [this, source, bytes = std::string(as_string_view(datagram))] {
            member_->get_session().receive_datagram(source, as_byte_span(bytes));
          });
    });
  }

  void go_offline(std::optional<load::Role> role = {}) {
    simulator::Network::HostSet servers;
    for (const load::NodeRef& server : load::list_nodes({})) {
      if (server.role == role.value_or(server.role)) servers.insert(server.get_id());
    }
    partition_id_ = network_.add_partition({node.process.get_host()}, servers);
  }
  void leave_room() { member_->get_session().leave_room(); }
  void go_online() { network_.heal_partition(partition_id_); }

  simulator::Node node;
  std::map<Stamp, std::string> captured_payloads;
  std::optional<Status> end_status;
  size_t saved_frame_count = 0;
  Duration downlink_delay{};
  bool drops_downlink = false;
  bool drops_uplink = false;

 private:
  void on_frame_captured(const client::CaptureReport& report) override {
    if (report.stamp.is_recorded())
      captured_payloads[report.stamp] = as_string_view(report.payload);
  }
  void on_frame_saved(Stamp /*stamp*/) override { ++saved_frame_count; }
  void on_ended(const Status& status) override { end_status = status; }
  void send_on_path(const Path& path, ByteSpan datagram) override {
    if (!path.tunnel && !drops_uplink) socket_.send_datagram(path.address, datagram);
  }

  simulator::Network& network_;
  simulator::Network::PartitionId partition_id_ = 0;
  simulator::Socket socket_;
  SimulatedHttpClient http_client_;
  std::unique_ptr<session::ControlChannel> channel_;
  std::shared_ptr<spool::Spool> spool_;
  std::string payload_;
  emulation::RecordedPerformer performer_{std::vector<float>(), std::vector<float>()};
  std::shared_ptr<emulation::VirtualMember> member_;
};

class FillingStorage final : public spool::MemoryStorage {
 public:
  Future<Status> append_to_file(const std::string& name, std::string bytes,
                                bool requires_sync) override {
    if (append_limit && --*append_limit < 0) return Promise<Status>().get_future();
    if (!is_full) return MemoryStorage::append_to_file(name, std::move(bytes), requires_sync);
    return make_ready_future<Status>(Error{ErrorCode::kUnavailable, "no space left on device"});
  }

  bool is_full = false;
  /// Later appends have no effect, as after a kill.
  std::optional<int> append_limit;
};

class OutageTest : public UploadFixture {
 protected:
  OutageTest() { world.run_for(2s); }
  void TearDown() override { world.kill_all(); }

  void sing_for(Duration duration) {
    start_take();
    world.run_for(duration);
  }

  /// Requires a stem that has no position twice.
  static void expect_rendered(const api::Take& take, MemberId member_id,
                              const std::map<Stamp, std::string>& stem) {
    const auto read_frames = [&](const exporting::FrameRange& range) {
      std::vector<exporting::StoredPacket> packets;
      for (uint32_t offset = 0; offset < range.frame_count; ++offset) {
        const auto frame = stem.find(
            {range.segment, range.first_frame_index + offset, take.description().number()});
        if (frame != stem.end()) packets.push_back({frame->first.frame_index, frame->second});
      }
      return Result(std::move(packets));
    };
    const exporting::Take source{
        take.description(), read_frames, 1, {exporting::list_passes(take)}};
    for (const auto& [stamp, payload] : stem) {
      ASSERT_LT(stamp.frame_index, take.frame_count());
      const auto packets =
          exporting::read_stem_packets(source, member_id, stamp.frame_index, stamp.frame_index + 1);
      ASSERT_EQ(packets->front(), payload);
    }
  }

  /// Expects that the stem is complete, is what `phone` captured, and is rendered.
  void expect_whole_stem(const api::Take& take, const Phone& phone, Duration min_duration) {
    const std::string& user_id = phone.node.process.get_host();
    SCOPED_TRACE(user_id);
    std::map<Stamp, std::string> captured = phone.captured_payloads;
    std::erase_if(captured,
                  [&](const auto& entry) { return entry.first.take_number != take_id.number; });
    const std::map<Stamp, std::string> stem = read_stem(user_id);
    EXPECT_TRUE(stem == captured) << stem.size() << " frames of " << captured.size();
    EXPECT_GE(captured.size(), min_duration / kFrameDuration);
    EXPECT_TRUE(get_participant(take, user_id).is_complete());
    const Status end_status = phone.end_status.value_or(Status());
    EXPECT_TRUE(end_status) << end_status.error().message;
    expect_rendered(take, get_participant(take, user_id).member_id(), stem);
  }

  Phone& add_phone(const std::string& user_id, Duration ticket_lifetime = 1h,
                   spool::SpoolStorage* storage = nullptr) {
    return phones.emplace_back(simulation, cluster, access, user_id,
                               create_ticket(user_id, ticket_lifetime), storage);
  }

  FillingStorage device_storage;
  std::deque<Phone> phones;
  Phone& ana = add_phone("ana");
  Phone& ben = add_phone("ben");
};

TEST_F(OutageTest, TakeWithoutAnOutageIsCompleteInItsFirstRevision) {
  for (const bool is_paused : {false, true}) {
    sing_for(6s);
    if (is_paused) apply_command(pb::COMMAND_PAUSE);
    world.run_for(3s);
    apply_command(pb::COMMAND_STOP);
    world.run_for(3s);
    const api::Take take = *world.wait_for(backend.get_take(take_id));
    expect_whole_stem(take, ana, 5s);
    expect_whole_stem(take, ben, 5s);
    EXPECT_EQ(read_finished_take().revision(), 1);
  }
}

TEST_F(OutageTest, StatusNeverShowsAStoreAsUpThatDiedBeforeTheRequest) {
  const auto get_store_state = [&] {
    const api::ClusterStatus status = *world.wait_for(backend.get_status());
    return std::ranges::find(status.nodes(), "store-2", &api::Node::id)->state();
  };
  world.run_for(10s);
  ASSERT_EQ(get_store_state(), api::NODE_STATE_UP);
  ASSERT_TRUE(cluster.apply_fault({}, {{load::Role::kStore, 2}}));
  for (int request_index = 0; request_index < 10; ++request_index)
    EXPECT_NE(get_store_state(), api::NODE_STATE_UP);
}

TEST_F(OutageTest, MemberWhoLeavesMidSongStaysCompleteThroughAFailover) {
  sing_for(5s);
  ana.leave_room();
  world.run_for(3s);
  ASSERT_TRUE(ana.end_status);
  const std::string primary = world.wait_for(backend.get_room(take_id.room_id))->primary();
  ASSERT_TRUE(cluster.apply_fault({}, {{load::Role::kMixer, std::stoul(primary.substr(6))}}));
  world.run_for(5s);
  apply_command(pb::COMMAND_STOP);
  const api::Take take = read_finished_take();
  expect_whole_stem(take, ana, 4s);
  expect_whole_stem(take, ben, 12s);
  EXPECT_EQ(take.revision(), 1);
}

/// etcd is replaced by a backup from the room's beginning, and nobody runs a command for it.
class RestoredEtcdTest : public OutageTest {
 protected:
  using enum load::Role;

  static std::vector<load::NodeRef> list_role_nodes(const std::set<load::Role>& roles) {
    std::vector<load::NodeRef> nodes = load::list_nodes({});
    std::erase_if(nodes, [&](const auto& node) { return !roles.contains(node.role); });
    return nodes;
  }

  /// Leaves the nodes of `stopped_roles` down.
  void restore_etcd(const std::set<load::Role>& stopped_roles) {
    const std::vector<load::NodeRef> nodes = list_role_nodes(stopped_roles);
    simulation.etcd.kill_all_members();
    ASSERT_TRUE(nodes.empty() || cluster.apply_fault({}, nodes));
    simulation.etcd.get_key_space() = backup_;
    simulation.etcd.restart_all_members();
  }

  void start_nodes(const std::set<load::Role>& roles) {
    ASSERT_TRUE(cluster.undo_fault({}, list_role_nodes(roles)));
    world.run_for(20s);
  }

  void expect_no_answer_from_etcd(const std::string& reason) {
    const auto rooms = world.wait_for(backend.list_rooms());
    ASSERT_TRUE(rooms.has_error(ErrorCode::kUnavailable));
    EXPECT_THAT(rooms.error().message, testing::HasSubstr(reason));
    EXPECT_FALSE(world.wait_for(backend.list_events("", 0)));
    EXPECT_FALSE(world.wait_for(backend.erase_user("cem")));
    EXPECT_FALSE(world.wait_for(backend.get_room(take_id.room_id)));
  }

  std::string get_cursor() { return world.wait_for(backend.list_events("", 0))->cursor(); }

  /// Returns -1 if the cursor is refused.
  int64_t count_unverified_history_events(const std::string& cursor) {
    const Result<api::EventPage> page = world.wait_for(backend.list_events(cursor, 0));
    if (!page) return -1;
    return std::ranges::count(page->events(), api::EVENT_HISTORY_UNVERIFIED, &api::Event::type);
  }

  [[nodiscard]] bool was_room_written() {
    const std::string key = cluster::get_room_key(take_id.room_id);
    return simulation.etcd.get_key_space().get_entry(key).revision !=
           backup_.get_entry(key).revision;
  }

  simulator::KeySpace backup_ = simulation.etcd.get_key_space();
};

TEST_F(RestoredEtcdTest, SongGoesOnThroughAFailoverUntilTheRecoveryAndLosesNoFrame) {
  sing_for(3s);
  const Result<api::Room> room = world.wait_for(backend.get_room(take_id.room_id));
  const Phone& cem = add_phone("cem");
  world.run_for(2s);
  restore_etcd({});
  world.run_for(10s);
  const auto rooms = world.wait_for(backend.list_rooms());
  ASSERT_FALSE(rooms);
  EXPECT_THAT(rooms.error().message, testing::HasSubstr("`cuckoo cluster recover`"));
  for (const load::NodeRef& node : list_role_nodes({kMixer})) {
    if (node.get_id() == room->primary()) {
      ASSERT_TRUE(cluster.apply_fault({}, {node}));
    }
  }
  world.run_for(10s);
  EXPECT_GT(ana.saved_frame_count + 50, ana.captured_payloads.size());
  world.wait_for(cluster.recover_cluster());
  world.run_for(60s);
  EXPECT_TRUE(world.wait_for(backend.list_rooms())->empty());
  const api::Take take = read_finished_take();
  EXPECT_TRUE(take.description().is_interrupted());
  expect_whole_stem(take, ana, 24s);
  expect_whole_stem(take, cem, 20s);
  EXPECT_TRUE(world.wait_for(backend.create_room({})));
}

TEST_F(RestoredEtcdTest, NodesThatAllRestartedWaitForTheStoresAndThenForTheRecovery) {
  add_phone("cem");
  world.run_for(2s);
  sing_for(2s);
  apply_command(pb::COMMAND_CLOSE);
  world.run_for(5s);
  restore_etcd({kCoordinator, kMixer, kStore});
  start_nodes({kCoordinator, kMixer});
  // The heartbeats raise etcd's revision above every store's.
  world.run_for(3min);
  expect_no_answer_from_etcd("0 of 3 stores have confirmed");
  start_nodes({kStore});
  expect_no_answer_from_etcd("`cuckoo cluster recover`");
  EXPECT_FALSE(was_room_written());
  world.wait_for(cluster.recover_cluster());
  world.run_for(10s);
  EXPECT_TRUE(world.wait_for(backend.list_rooms())->empty());
  // The stores have restarted without reports, so the operator has accepted a loss.
  cluster.retire_former_disks();
  world.run_for(10s);
  EXPECT_TRUE(world.wait_for(backend.erase_user("cem"))->is_complete());
}

TEST_F(RestoredEtcdTest, BackupThatTheStoresCannotTellFromEtcdRepeatsNoTakeId) {
  const std::string key = cluster::get_room_key(take_id.room_id);
  const std::string record_bytes = backup_.get_entry(key).value;
  sing_for(2s);
  backup_ = simulation.etcd.get_key_space();
  ASSERT_TRUE(backup_.commit({.puts = {{key, record_bytes}}}));
  restore_etcd({kCoordinator, kMixer, kStore});
  start_nodes({kCoordinator, kMixer, kStore});
  expect_no_answer_from_etcd("the stores have a take that room");
  EXPECT_FALSE(was_room_written());
}

/// The stores are down from before the backup, so they have no evidence of the restore.
class UnwitnessedRestoreTest : public RestoredEtcdTest {
 protected:
  UnwitnessedRestoreTest() {
    EXPECT_TRUE(cluster.apply_fault({}, list_role_nodes({kStore})));
    world.run_for(1s);
    early_cursor_ = get_cursor();
    backup_ = simulation.etcd.get_key_space();
    apply_command(pb::COMMAND_SET_READY, "ana");
    world.run_for(30s);
    late_cursor_ = get_cursor();
  }

  std::string early_cursor_;
  std::string late_cursor_;
};

TEST_F(UnwitnessedRestoreTest, SnapshotIsNoticedWithoutAStore) {
  backup_.reset_log_index();
  restore_etcd({kCoordinator, kMixer});
  start_nodes({kCoordinator, kMixer});
  expect_no_answer_from_etcd("its Raft index is");
  EXPECT_FALSE(was_room_written());
  start_nodes({kStore});
  world.wait_for(cluster.recover_cluster());
  world.run_for(30s);
  EXPECT_TRUE(world.wait_for(backend.list_rooms()));
}

TEST_F(UnwitnessedRestoreTest, CopiedDirectoryIsReportedToEveryCursor) {
  restore_etcd({kCoordinator, kMixer});
  start_nodes({kCoordinator, kMixer, kStore});
  // The event is now before the late cursor's revision, and etcd's revision after it.
  world.run_for(3min);
  EXPECT_EQ(count_unverified_history_events(early_cursor_), 1);
  EXPECT_TRUE(world.wait_for(backend.list_events(late_cursor_, 0)).has_error(ErrorCode::kConflict));
  EXPECT_EQ(count_unverified_history_events(get_cursor()), 0);
}

TEST_F(UnwitnessedRestoreTest, CopiedDirectoryUndoesNoAcknowledgedCommand) {
  apply_command(pb::COMMAND_CLOSE);
  restore_etcd({kCoordinator, kMixer});
  start_nodes({kCoordinator, kMixer, kStore});
  const auto room = world.wait_for(backend.get_room(take_id.room_id));
  EXPECT_KNOWN_ISSUE("LOSS-223", EXPECT_TRUE(!room || room->is_closed()));
}

TEST_F(RestoredEtcdTest, BackupFromJustBeforeAnErasureIsNoticed) {
  apply_command(pb::COMMAND_CLOSE);
  world.run_for(5s);
  // The other nodes' writes raise a backup's revision above every store's.
  backup_ = simulation.etcd.get_key_space();
  for (int count = 0; count < 1000; ++count) ASSERT_TRUE(backup_.commit({.puts = {{"other"}}}));
  ASSERT_TRUE(world.wait_for(backend.erase_user("ana")));
  restore_etcd({kCoordinator, kMixer, kStore});
  start_nodes({kCoordinator, kMixer, kStore});
  expect_no_answer_from_etcd("etcd is a backup: the revision of");
}

TEST_F(RestoredEtcdTest, RollingRestartLeavesTheHistoryVerified) {
  const std::string cursor = get_cursor();
  // A coordinator's machine also runs a member of etcd.
  for (const load::NodeRef& node : load::list_nodes({})) {
    ASSERT_TRUE(cluster.apply_fault({}, {node}));
    world.run_for(5s);
    ASSERT_TRUE(cluster.undo_fault({}, {node}));
    world.run_for(5s);
  }
  EXPECT_EQ(count_unverified_history_events(cursor), 0);
}

TEST_F(RestoredEtcdTest, RestartOfEverythingOnTheCurrentDataNeedsNoCommand) {
  const std::string cursor = get_cursor();
  sing_for(2s);
  backup_ = simulation.etcd.get_key_space();
  restore_etcd({kCoordinator, kMixer, kStore});
  start_nodes({kCoordinator, kMixer, kStore});
  EXPECT_LT(apply_command(pb::COMMAND_STOP).sequence(), take_id.number + 20);
  EXPECT_EQ(count_unverified_history_events(cursor), 1);
}

TEST_F(OutageTest, LeaveOfAReplacedAppDoesNotUnseatItsSuccessor) {
  const Phone& tablet =
      phones.emplace_back(simulation, cluster, access, "tablet", create_ticket("ana"), nullptr);
  world.run_for(300ms);
  ana.leave_room();
  world.run_for(5s);
  EXPECT_TRUE(ana.end_status);
  EXPECT_FALSE(tablet.end_status);
}

TEST_F(OutageTest, OwnLeaveWithoutInstanceIdIsRefusedAndUnseatsNobody) {
  const std::string ticket = create_ticket("ana");
  const Phone& tablet = phones.emplace_back(simulation, cluster, access, "tablet",
                                            create_ticket("ana", 2s, pb::ROLE_LISTENER), nullptr);
  world.run_for(5s);
  for (const char* body : {R"({"kind": "leave", "flag": true})", R"({"kind": "leave"})",
                           R"({"kind": "leave", "user_id": "ana"})"}) {
    const auto response = world.wait_for(http_client.send_request(
        access.coordinator_addresses[0],
        {"POST", "/v1/member/commands", {{"authorization", "Bearer " + ticket}}, body}, 5s));
    EXPECT_EQ(response->status, 400);
    EXPECT_THAT(response->body, testing::HasSubstr("Instance-Id"));
  }
  world.run_for(5s);
  EXPECT_EQ(world.wait_for(backend.get_room(take_id.room_id))->members_size(), 2);
  EXPECT_FALSE(tablet.end_status);
}

TEST_F(OutageTest, SingerWhoIsRemovedWhileOnlineGivesUpNoFrame) {
  sing_for(3s);
  apply_command(pb::COMMAND_REMOVE, "ana");
  world.run_for(5s);
  apply_command(pb::COMMAND_STOP);
  EXPECT_TRUE(std::exchange(ana.end_status, {}).value().has_error(ErrorCode::kPermissionDenied));
  expect_whole_stem(read_finished_take(), ana, 2s);
}

TEST_F(OutageTest, SingerIsOfflineOverTheStop) {
  sing_for(5s);
  ana.go_offline();
  world.run_for(15s);
  apply_command(pb::COMMAND_STOP);
  EXPECT_FALSE(get_participant(read_finished_take(), "ana").is_complete());
  ana.go_online();
  const api::Take take = read_finished_take();
  expect_whole_stem(take, ana, 49s);
  expect_whole_stem(take, ben, 19s);
}

TEST_F(OutageTest, SingerIsOfflineOverTheEndOfTheSong) {
  set_song_length(1000);
  sing_for(5s);
  ana.go_offline();
  world.run_for(50s);
  ana.go_online();
  const api::Take take = read_finished_take();
  expect_whole_stem(take, ana, 20s);
  EXPECT_EQ(take.frame_count(), 1000);
}

TEST_F(OutageTest, SingerMissesASeekAPauseAndTheNextTake) {
  sing_for(5s);
  const TakeId first_take_id = take_id;
  ana.go_offline();
  seek_to(5000);
  world.run_for(5s);
  apply_command(pb::COMMAND_PAUSE);
  world.run_for(5s);
  apply_command(pb::COMMAND_STOP);
  sing_for(30s);
  ana.go_online();
  world.run_for(10s);
  apply_command(pb::COMMAND_STOP);
  expect_whole_stem(read_finished_take(), ana, 5s);
  take_id = first_take_id;
  expect_whole_stem(read_finished_take(), ana, 44s);
}

TEST_F(OutageTest, SingerWhoLosesTheSeatAndReturnsHasNoHole) {
  sing_for(5s);
  ana.go_offline();
  world.run_for(70s);
  EXPECT_EQ(world.wait_for(backend.get_room(take_id.room_id))->members_size(), 1);
  ana.go_online();
  world.run_for(10s);
  apply_command(pb::COMMAND_STOP);
  const api::Take take = read_finished_take();
  expect_whole_stem(take, ana, 84s);
  for (const api::Stem& stem : take.stems()) EXPECT_THAT(stem.holes(), testing::IsEmpty());
}

TEST_F(OutageTest, SingerReturnsAfterTheRoomHasClosedAndTheTicketHasExpired) {
  Phone& cho = add_phone("cho", 1min);
  world.run_for(2s);
  sing_for(5s);
  for (Phone* phone : {&ana, &cho}) phone->go_offline();
  world.run_for(5s);
  apply_command(pb::COMMAND_CLOSE);
  world.run_for(2min);
  for (Phone* phone : {&ana, &cho}) phone->go_online();
  world.run_for(30s);
  const api::Take take = read_finished_take();
  EXPECT_TRUE(std::exchange(cho.end_status, {}).value().has_error(ErrorCode::kUnauthenticated));
  for (const Phone* phone : {&ana, &cho}) expect_whole_stem(take, *phone, 129s);
}

TEST_F(OutageTest, SongWithALengthPlaysToItsEndWhileEveryoneIsOffline) {
  for (const Duration outage : {Duration(45s), Duration(70s)}) {
    SCOPED_TRACE(outage / 1s);
    set_song_length((outage + 15s) / kFrameDuration);
    sing_for(5s);
    for (Phone* phone : {&ana, &ben}) phone->go_offline();
    world.run_for(outage);
    for (Phone* phone : {&ana, &ben}) phone->go_online();
    const api::Take take = read_finished_take();
    EXPECT_TRUE(take.is_complete());
    for (const Phone* phone : {&ana, &ben}) expect_whole_stem(take, *phone, outage + 15s);
  }
}

TEST_F(OutageTest, EmptyRoomClosesOnlyAfterItsSong) {
  set_song_length(150s / kFrameDuration);
  sing_for(5s);
  for (Phone* phone : {&ana, &ben}) phone->go_offline();
  world.run_for(200s);
  EXPECT_TRUE(world.wait_for(backend.get_room(take_id.room_id)));
  world.run_for(70s);
  EXPECT_TRUE(world.wait_for(backend.get_room(take_id.room_id)).has_error(ErrorCode::kNotFound));
  for (Phone* phone : {&ana, &ben}) phone->go_online();
  world.run_for(30s);
  const api::Take take = read_finished_take();
  EXPECT_TRUE(take.is_complete());
  for (const Phone* phone : {&ana, &ben}) expect_whole_stem(take, *phone, 150s);
  for (const api::Stem& stem : take.stems()) EXPECT_THAT(stem.holes(), testing::IsEmpty());
}

TEST_F(OutageTest, TakeThatIsStoppedWhileEveryoneIsOfflineSaysSo) {
  sing_for(5s);
  for (Phone* phone : {&ana, &ben}) phone->go_offline();
  world.run_for(70s);
  for (Phone* phone : {&ana, &ben}) phone->go_online();
  const api::Take take = read_finished_take();
  EXPECT_TRUE(take.description().is_interrupted());
  EXPECT_FALSE(take.is_complete());
  for (const Phone* phone : {&ana, &ben}) expect_whole_stem(take, *phone, 74s);
}

TEST_F(OutageTest, LossOfEtcdLosesNoFrameOfAnOnlineOrOfflineSinger) {
  sing_for(5s);
  ana.go_offline();
  world.run_for(5s);
  simulation.etcd.lose_all_data();
  cluster.recover_cluster();
  world.run_for(100s);
  ana.go_online();
  world.run_for(30s);
  const api::Take take = read_finished_take();
  EXPECT_TRUE(take.description().is_interrupted());
  expect_whole_stem(take, ana, 109s);
  expect_whole_stem(take, ben, 9s);
}

/// The stores hear nothing from the mixers, which are then lost together with etcd's data.
class UnheardTakeTest : public OutageTest {
 protected:
  void cut_mixers_from_stores() {
    simulation.network.add_partition({"mixer-0", "mixer-1", "mixer-2"},
                                     {"store-0", "store-1", "store-2"});
  }

  void lose_mixers_and_etcd() {
    std::vector<load::NodeRef> mixers = load::list_nodes({});
    std::erase_if(mixers, [](const auto& node) { return node.role != load::Role::kMixer; });
    ASSERT_TRUE(cluster.apply_fault({}, mixers));
    simulation.etcd.lose_all_data();
    cluster.recover_cluster();
    world.run_for(3min);
  }
};

TEST_F(UnheardTakeTest, UploadsCreateATakeThatNoStoreKnows) {
  cut_mixers_from_stores();
  sing_for(3s);
  seek_to(1000);
  world.run_for(3s);
  lose_mixers_and_etcd();
  const api::Take take = read_finished_take();
  EXPECT_TRUE(take.description().is_interrupted());
  for (const Phone* phone : {&ana, &ben}) {
    ASSERT_GT(phone->captured_payloads.size(), 250);
    EXPECT_EQ(read_stem(phone->node.process.get_host()), phone->captured_payloads);
    EXPECT_TRUE(get_participant(take, phone->node.process.get_host()).is_complete());
  }
}

TEST_F(UnheardTakeTest, UnmuteThatNoStoreKnowsLosesNoFrame) {
  sing_for(2s);
  apply_command(pb::COMMAND_SET_MUTED, "ana", true);
  world.run_for(2s);
  cut_mixers_from_stores();
  apply_command(pb::COMMAND_PAUSE);
  world.run_for(5s);
  apply_command(pb::COMMAND_SET_MUTED, "ana", false);
  apply_command(pb::COMMAND_PLAY);
  const size_t muted_count = ana.captured_payloads.size();
  world.run_for(20s);
  lose_mixers_and_etcd();
  ASSERT_GT(ana.captured_payloads.size(), muted_count + 900);
  EXPECT_EQ(read_stem("ana"), ana.captured_payloads);
}

/// The room has lost its mixers and its clock while both singers were offline.
class SkippedClockTest : public OutageTest {
 protected:
  void SetUp() override {
    sing_for(5s);
    for (Phone* phone : {&ana, &ben}) phone->go_offline();
    std::vector<load::NodeRef> mixers = load::list_nodes({});
    std::erase_if(mixers, [](const auto& node) { return node.role != load::Role::kMixer; });
    ASSERT_TRUE(cluster.apply_fault({}, mixers));
    world.run_for(1s);
    ASSERT_TRUE(cluster.undo_fault({}, mixers));
    for (int count = 0; count < 20 && !try_command(pb::COMMAND_SEEK); ++count) world.run_for(1s);
    world.run_for(20s);
  }

  Result<pb::RoomEvent> try_command(pb::CommandKind kind) {
    pb::Command command;
    command.set_kind(kind);
    command.set_user_id("ana");
    return world.wait_for(backend.send_command(take_id.room_id, command));
  }

  void expect_removal_to_wait() {
    const Result<pb::RoomEvent> removal = try_command(pb::COMMAND_REMOVE);
    ASSERT_TRUE(removal.has_error(ErrorCode::kUnavailable));
    EXPECT_THAT(removal.error().message, testing::HasSubstr("\"ana\" may be singing offline"));
  }
};

TEST_F(SkippedClockTest, WaitingRemovalDelaysNoTimeoutTakeErasureOrClose) {
  expect_removal_to_wait();
  world.run_for(protocol::kMemberTimeout);
  EXPECT_EQ(world.wait_for(backend.get_room(take_id.room_id))->members_size(), 0);
  EXPECT_TRUE(world.wait_for(backend.erase_user("ana"))->is_complete());
  const Phone& cem = add_phone("cem");
  world.run_for(2s);
  sing_for(3s);
  expect_removal_to_wait();
  apply_command(pb::COMMAND_CLOSE);
  expect_whole_stem(read_finished_take(), cem, 2s);
  EXPECT_TRUE(world.wait_for(backend.get_room(take_id.room_id)).has_error(ErrorCode::kNotFound));
}

TEST_F(OutageTest, PrimaryThatResumesAfterTheRoomHasClosedChangesNoTake) {
  sing_for(5s);
  const std::string primary = world.wait_for(backend.get_room(take_id.room_id))->primary();
  const std::vector<load::NodeRef> nodes{{load::Role::kMixer, std::stoul(primary.substr(6))}};
  const workload::Fault pause{.action = workload::FaultAction::kPause};
  ASSERT_TRUE(cluster.apply_fault(pause, nodes));
  world.run_for(5s);
  apply_command(pb::COMMAND_CLOSE);
  world.run_for(30s);
  ASSERT_TRUE(world.wait_for(backend.erase_user("ana")));
  const api::Take expected = read_finished_take();
  ASSERT_TRUE(cluster.undo_fault(pause, nodes));
  EXPECT_EQ(read_finished_take().DebugString(), expected.DebugString());
}

TEST_F(OutageTest, SuspendedAppLosesNoFrame) {
  sing_for(5s);
  ana.node.process.pause();
  world.run_for(protocol::kMemberTimeout + 5s);
  ana.node.process.resume();
  world.run_for(30s);
  apply_command(pb::COMMAND_STOP);
  expect_whole_stem(read_finished_take(), ana, 30s);
}

TEST_F(OutageTest, TakeThatEveryoneHasLeftIsComplete) {
  sing_for(5s);
  for (Phone* phone : {&ana, &ben}) phone->leave_room();
  world.run_for(10s);
  EXPECT_TRUE(read_finished_take().is_complete());
}

TEST_F(OutageTest, SingerWhoIsMutedWhileOfflineAddsNothingAfterTheMute) {
  for (const Duration time_after_stop : {Duration(-5s), Duration(40s)}) {
    SCOPED_TRACE(time_after_stop / 1s);
    apply_command(pb::COMMAND_SET_MUTED, "ana", false);
    sing_for(5s);
    ana.go_offline();
    world.run_for(5s);
    apply_command(pb::COMMAND_SET_MUTED, "ana", true);
    world.run_for(5s);
    app.schedule_after(10s + time_after_stop, [this] { ana.go_online(); });
    world.run_for(10s);
    apply_command(pb::COMMAND_STOP);
    world.run_for(time_after_stop + 5s);
    EXPECT_TRUE(get_participant(read_finished_take(), "ana").is_complete());
    EXPECT_NEAR(read_stem("ana").size(), 475, 25);
  }
}

TEST_F(OutageTest, MuteThatArrivesLateSavesNothingPastTheSkewAndIsNoLoss) {
  sing_for(3s);
  ana.drops_downlink = true;
  const pb::RoomEvent mute = apply_command(pb::COMMAND_SET_MUTED, "ana", true);
  world.run_for(600ms);
  ana.drops_downlink = false;
  world.run_for(2s);
  ana.leave_room();
  ASSERT_TRUE(world.run_until([&] { return ana.end_status.has_value(); }, 2s));
  EXPECT_TRUE(*std::exchange(ana.end_status, {}));
  apply_command(pb::COMMAND_STOP);
  const api::Take take = read_finished_take();
  EXPECT_TRUE(take.is_complete());
  const uint32_t end_index =
      mute.tick() + protocol::kCaptureSkewTicks - take.description().segments(0).start_tick();
  EXPECT_GT(ana.captured_payloads.rbegin()->first.frame_index, end_index + 10);
  EXPECT_EQ(read_stem("ana").rbegin()->first.frame_index, end_index - 1);
}

TEST_F(OutageTest, MuteThatArrivesLateIsNoLossAfterAKill) {
  Phone& killed = add_phone("cy", 1h, &device_storage);
  sing_for(3s);
  killed.go_offline(load::Role::kCoordinator);
  killed.drops_downlink = true;
  apply_command(pb::COMMAND_SET_MUTED, "cy", true);
  world.run_for(600ms);
  killed.drops_downlink = false;
  world.run_for(100ms);
  killed.node.process.kill();
  const auto channel =
      api_client::create_control_channel(app, http_client, access.coordinator_addresses, "");
  const auto spool =
      spool::create_spool(app, world.get_random(), *channel, {.storage = &device_storage});
  apply_command(pb::COMMAND_STOP);
  EXPECT_TRUE(read_finished_take().is_complete());
  EXPECT_GT(killed.captured_payloads.size(), read_stem("cy").size() + 10);
  EXPECT_TRUE(spool->get_status().totals.loss);
}

TEST_F(OutageTest, RemovalThatArrivesLateIsNoLoss) {
  sing_for(3s);
  ana.downlink_delay = 600ms;
  apply_command(pb::COMMAND_REMOVE, "ana");
  world.run_for(10s);
  apply_command(pb::COMMAND_STOP);
  EXPECT_TRUE(read_finished_take().is_complete());
  EXPECT_GT(ana.captured_payloads.size(), read_stem("ana").size());
  EXPECT_THAT(ana.end_status.value().error().message,
              testing::Not(testing::HasSubstr("could not be saved")));
}

// Uploads get only a part of a slow uplink. Here they get none, so only a mixer can save a frame.
TEST_F(OutageTest, MuteThatArrivesLateLeavesTheBacklogToTheMixers) {
  for (const bool stops_before_event : {false, true}) {
    SCOPED_TRACE(stops_before_event);
    apply_command(pb::COMMAND_SET_MUTED, "ana", false);
    sing_for(3s);
    ana.go_offline(load::Role::kCoordinator);
    ana.drops_uplink = true;
    world.run_for(500ms);
    ana.drops_downlink = true;
    apply_command(pb::COMMAND_SET_MUTED, "ana", true);
    world.run_for(600ms);
    if (stops_before_event) apply_command(pb::COMMAND_STOP);
    ana.drops_downlink = false;
    world.run_for(600ms);
    if (!stops_before_event) {
      apply_command(pb::COMMAND_SET_MUTED, "ana", false);
      world.run_for(1s);
      apply_command(pb::COMMAND_STOP);
      world.run_for(500ms);
    }
    ana.drops_uplink = false;
    world.run_for(3s);
    const size_t mixer_saved_count = ana.saved_frame_count;
    ana.go_online();
    EXPECT_TRUE(read_finished_take().is_complete());
    EXPECT_GT(ana.captured_payloads.size(), ana.saved_frame_count + 10);
    EXPECT_EQ(ana.saved_frame_count, mixer_saved_count);
    EXPECT_EQ(read_stem("ana").size(), std::exchange(ana.saved_frame_count, 0));
    ana.captured_payloads.clear();
  }
}

TEST_F(OutageTest, AppThatIsKilledWhileOfflineLosesNothing) {
  Phone& killed = add_phone("cy", 1h, &device_storage);
  world.run_for(2s);
  sing_for(5s);
  killed.go_offline();
  world.run_for(5s);
  killed.node.process.kill();
  killed.go_online();
  apply_command(pb::COMMAND_CLOSE);
  world.run_for(10min);
  EXPECT_FALSE(get_participant(read_finished_take(), "cy").is_complete());

  // The relaunched app cannot join, and uploads all the same.
  phones.emplace_back(simulation, cluster, access, "cy", "expired", &device_storage);
  expect_whole_stem(read_finished_take(), killed, 9s);
  EXPECT_THAT(device_storage.files, testing::IsEmpty());
}

TEST_F(OutageTest, FirstRevisionShouldWaitForTheSpoolOfARelaunchedSinger) {
  Phone& killed = add_phone("cy", 1h, &device_storage);
  world.run_for(2s);
  sing_for(2s);
  killed.go_offline();
  world.run_for(55s);
  killed.node.process.kill();
  killed.go_online();
  apply_command(pb::COMMAND_STOP);
  world.run_for(3s);
  add_phone("cy", 1h, &device_storage);
  expect_whole_stem(read_finished_take(), killed, 55s);
  const api::Take first_revision = *world.wait_for(backend.get_take(take_id, 1));
  EXPECT_KNOWN_ISSUE("MISS-304", EXPECT_TRUE(get_participant(first_revision, "cy").is_complete()));
}

TEST_F(OutageTest, AppThatIsKilledWithAFullDiskLeavesItsStemIncomplete) {
  for (const bool is_full_before_take : {false, true}) {
    SCOPED_TRACE(is_full_before_take);
    const std::string user_id = is_full_before_take ? "cy" : "di";
    Phone& killed = add_phone(user_id, 1h, &device_storage);
    world.run_for(2s);
    device_storage.is_full = is_full_before_take;
    sing_for(5s);
    killed.go_offline();
    device_storage.is_full = true;
    world.run_for(5s);
    killed.node.process.kill();
    killed.go_online();
    apply_command(pb::COMMAND_STOP);
    device_storage.is_full = false;
    world.run_for(30s);
    Phone& relaunched =
        phones.emplace_back(simulation, cluster, access, user_id, "expired", &device_storage);
    EXPECT_FALSE(get_participant(read_finished_take(), user_id).is_complete());
    EXPECT_THAT(device_storage.files, testing::IsEmpty());
    relaunched.node.process.kill();
  }
}

TEST_F(OutageTest, RelaunchedAppDeclaresTheTakesThatBeganWhileItsSeatWasHeld) {
  Phone& killed = add_phone("cy", 1h, &device_storage);
  world.run_for(2s);
  killed.node.process.kill();
  std::vector<TakeId> missed_take_ids;
  for (int count = 0; count < 6; ++count) {
    sing_for(2s);
    missed_take_ids.push_back(take_id);
    apply_command(pb::COMMAND_STOP);
  }
  sing_for(2s);
  const Phone& relaunched = add_phone("cy", 1h, &device_storage);
  world.run_for(6s);
  apply_command(pb::COMMAND_STOP);
  expect_whole_stem(read_finished_take(), relaunched, 4s);
  for (const TakeId missed : missed_take_ids)
    EXPECT_TRUE(get_participant(*world.wait_for(backend.get_take(missed)), "cy").is_complete());
}

TEST_F(OutageTest, AppThatIsKilledAtAnyWriteOfATakesStartDeclaresIt) {
  for (int append_count = 0; append_count <= 5; ++append_count) {
    SCOPED_TRACE(append_count);
    const std::string user_id = fmt::format("cy{}", append_count);
    device_storage.files.clear();
    Phone& killed = add_phone(user_id, 1h, &device_storage);
    world.run_for(2s);
    device_storage.append_limit = append_count;
    sing_for(100ms);
    killed.node.process.kill();
    device_storage.append_limit.reset();
    apply_command(pb::COMMAND_LEAVE, user_id);
    apply_command(pb::COMMAND_STOP);
    Phone& relaunched =
        phones.emplace_back(simulation, cluster, access, user_id, "expired", &device_storage);
    EXPECT_TRUE(get_participant(read_finished_take(), user_id).is_complete());
    relaunched.node.process.kill();
  }
}

TEST_F(OutageTest, UploadAtLaunchKeepsTheLogOfAKilledRunThatHasItsSeat) {
  for (const std::string& ticket : {create_ticket("cy"), std::string("expired")}) {
    Phone& phone = phones.emplace_back(simulation, cluster, access, "cy", ticket, &device_storage);
    world.run_for(3s);
    phone.node.process.kill();
  }
  sing_for(2s);
  const Phone& relaunched = add_phone("cy", 1h, &device_storage);
  world.run_for(6s);
  apply_command(pb::COMMAND_STOP);
  expect_whole_stem(read_finished_take(), relaunched, 4s);
}

TEST_F(OutageTest, SingerWhoMissesATakeAndMoreThanTheRecentEventsDeclaresIt) {
  ana.go_offline();
  sing_for(2s);
  const TakeId missed_take_id = take_id;
  apply_command(pb::COMMAND_STOP);
  for (int index = 0; index < protocol::kRecentEventCount; ++index) {
    seek_to(0);
    world.run_for(500ms);
  }
  sing_for(1s);
  ana.go_online();
  world.run_for(15s);
  apply_command(pb::COMMAND_STOP);
  expect_whole_stem(read_finished_take(), ana, 5s);
  take_id = missed_take_id;
  expect_whole_stem(read_finished_take(), ana, 0s);
}

TEST_F(OutageTest, LeaveThatOvertakesAPlayDeclaresTheTakeBeforeTheSessionEnds) {
  ana.drops_downlink = true;
  start_take();
  ana.leave_room();
  ASSERT_TRUE(world.run_until([&] { return ana.end_status.has_value(); }, 5s));
  ana.node.process.kill();
  apply_command(pb::COMMAND_STOP);
  expect_whole_stem(read_finished_take(), ana, 0s);
}

TEST_F(OutageTest, LeaveIsRetriedThroughAnOutageOfTheApi) {
  ana.go_offline(load::Role::kCoordinator);
  ana.leave_room();
  world.run_for(6s);
  ana.go_online();
  ASSERT_TRUE(world.run_until([&] { return ana.end_status.has_value(); }, 10s));
  EXPECT_TRUE(*ana.end_status);
  EXPECT_EQ(world.wait_for(backend.get_room(take_id.room_id))->members_size(), 1);
}

TEST_F(OutageTest, FailedLeaveIsAnErrorAndTheNextTakeIsDeclared) {
  Phone& cy = add_phone("cy");
  world.run_for(10s);
  cy.go_offline(load::Role::kCoordinator);
  cy.leave_room();
  ASSERT_TRUE(world.run_until([&] { return cy.end_status.has_value(); }, 25s));
  EXPECT_THAT(cy.end_status->error().message, testing::HasSubstr("the leave failed"));
  cy.go_online();
  sing_for(2s);
  apply_command(pb::COMMAND_STOP);
  const api::Take take = read_finished_take();
  EXPECT_EQ(take.description().participants_size(), 3);
  EXPECT_TRUE(take.is_complete());
}

TEST_F(OutageTest, RunThatIsKilledAtAnyTimeOfItsJoinIsDeclared) {
  start_take();
  for (Duration lifetime = 0ms; lifetime < 30ms; lifetime += 500us) {
    Phone& cy = add_phone("cy", 1h, &device_storage);
    world.run_for(lifetime);
    cy.node.process.kill();
    world.run_for(1s);
  }
  add_phone("cy", 1h, &device_storage);
  world.run_for(60s);
  apply_command(pb::COMMAND_STOP);
  const api::Take take = read_finished_take();
  EXPECT_GT(get_participant(take, "cy").declarations_size(), 10);
  EXPECT_TRUE(take.is_complete());
}

TEST_F(OutageTest, UploadBeforeTheKilledRunsJoinCommitsDeclaresIt) {
  sing_for(2s);
  const auto kill_during_join = [&](const std::string& user_id) {
    simulation.etcd.set_commit_delay(800ms);
    Phone& phone = add_phone(user_id, 1h, &device_storage);
    world.run_for(100ms);
    phone.node.process.kill();
    simulation.etcd.set_commit_delay(0ms);
    EXPECT_TRUE(phone.captured_payloads.empty());
  };
  const auto channel =
      api_client::create_control_channel(app, http_client, access.coordinator_addresses, "");
  const auto upload_spool = [&] {
    const auto spool =
        spool::create_spool(app, world.get_random(), *channel, {.storage = &device_storage});
    world.run_for(40s);
    EXPECT_EQ(spool->get_status().pending_take_count, 0);
  };
  kill_during_join("cy");
  upload_spool();
  // The control uploads after the commit.
  kill_during_join("di");
  world.run_for(2s);
  upload_spool();
  apply_command(pb::COMMAND_STOP);
  upload_spool();
  const api::Take take = read_finished_take();
  EXPECT_TRUE(get_participant(take, "di").is_complete());
  EXPECT_TRUE(get_participant(take, "cy").is_complete());
}

TEST_F(OutageTest, SingerWithAnExpiredTicketCatchesUpAfterMissingManyEvents) {
  Phone& cy = add_phone("cy", 5s);
  sing_for(6s);
  cy.go_offline();
  for (int count = 0; count < 70; ++count) {
    apply_command(pb::COMMAND_SET_READY, "ana", count % 2 == 0);
    world.run_for(500ms);
  }
  const uint32_t segment = seek_to(5000).sequence();
  cy.go_online();
  world.run_for(5s);
  EXPECT_EQ(cy.captured_payloads.rbegin()->first.segment, segment);
  apply_command(pb::COMMAND_STOP);
  expect_whole_stem(read_finished_take(), cy, 10s);
}

TEST_F(OutageTest, LeaveWithAnExpiredTicketFreesTheSeat) {
  apply_command(pb::COMMAND_REMOVE, "cy");
  Phone& cy = add_phone("cy", 5s);
  sing_for(10s);
  cy.leave_room();
  ASSERT_TRUE(world.run_until([&] { return cy.end_status.has_value(); }, 2s));
  EXPECT_EQ(world.wait_for(backend.get_room(take_id.room_id))->members_size(), 2);
  apply_command(pb::COMMAND_STOP);
  expect_whole_stem(read_finished_take(), cy, 8s);
}

TEST_F(OutageTest, LeaveWithAnExpiredTicketFreesTheSeatBesideASilentCoordinator) {
  for (size_t index = 0; index < access.coordinator_addresses.size(); ++index) {
    Phone& cy = add_phone(fmt::format("cy-{}", index), 3s);
    world.run_for(4s);
    std::set<std::string> silent_hosts;
    for (size_t other = 0; other < access.coordinator_addresses.size(); ++other) {
      if (other != index)
        silent_hosts.insert(load::NodeRef{load::Role::kCoordinator, other}.get_id());
    }
    simulation.network.add_partition({cy.node.process.get_host()}, silent_hosts);
    cy.leave_room();
    ASSERT_TRUE(world.run_until([&] { return cy.end_status.has_value(); }, 20s));
    EXPECT_TRUE(*cy.end_status) << cy.end_status->error().message;
    EXPECT_EQ(world.wait_for(backend.get_room(take_id.room_id))->members_size(), 2);
  }
}

TEST_F(OutageTest, OneWrongClockDoesNotExpireACommandsTicket) {
  const std::string ticket = create_ticket("ana", 10s);
  const auto send_command = [&](const std::string& origin) {
    const http::Request request{"POST",
                                "/v1/member/commands",
                                {{"authorization", "Bearer " + ticket}},
                                R"({"kind":"set_ready","flag":true})"};
    return world.wait_for(http_client.send_request(origin, request, 5s))->status;
  };
  const std::string primary = world.wait_for(backend.get_room(take_id.room_id))->primary();
  const workload::Fault forward{.action = workload::FaultAction::kJumpClock, .jump_s = 86'400};
  for (const load::NodeRef& node : {load::NodeRef{load::Role::kCoordinator, 0},
                                    {load::Role::kMixer, std::stoul(primary.substr(6))}}) {
    ASSERT_TRUE(cluster.apply_fault(forward, {node}));
    world.run_for(1500ms);
    for (const std::string& origin : access.coordinator_addresses)
      EXPECT_EQ(send_command(origin), 200) << origin;
    ASSERT_TRUE(cluster.undo_fault(forward, {node}));
  }
  world.run_for(8s);
  for (const std::string& origin : access.coordinator_addresses)
    EXPECT_EQ(send_command(origin), 401) << origin;
}

TEST_F(OutageTest, StemIsIncompleteIfTheDeviceLatencyHidTheStartOfASegment) {
  for (const Duration latency : {150ms, 450ms}) {
    const std::string user_id = std::to_string(latency / 1ms);
    phones.emplace_back(simulation, cluster, access, user_id, create_ticket(user_id), nullptr,
                        emulation::SoundCardOptions{.latency = {latency, latency}});
  }
  world.run_for(3s);
  sing_for(3s);
  seek_to(500);
  world.run_for(3s);
  apply_command(pb::COMMAND_STOP);
  const api::Take take = read_finished_take();
  expect_whole_stem(take, phones[2], 5s);
  const pb::Participant& participant = get_participant(take, "450");
  std::map<Stamp, std::string> holes = read_stem("150");
  for (const auto& [stamp, payload] : read_stem("450")) holes.erase(stamp);
  const size_t hole_count = holes.size();
  EXPECT_GT(hole_count, 20);
  EXPECT_EQ(participant.declarations(0).unplayed_frame_count(), hole_count);
  EXPECT_FALSE(participant.is_complete());
  EXPECT_FALSE(take.is_complete());
}

TEST_F(OutageTest, SessionEndsIfTheDeviceGoesOfflineBeforeAMixerHasAnswered) {
  Phone& cy = add_phone("cy");
  cy.drops_downlink = true;
  world.run_for(500ms);
  cy.go_offline();
  world.run_for(9s);
  EXPECT_FALSE(cy.end_status);
  world.run_for(1s);
  EXPECT_TRUE(cy.end_status.value().has_error(ErrorCode::kUnavailable));
}

TEST_F(OutageTest, SuspensionBeforeAMixerHasAnsweredDoesNotEndTheSession) {
  Phone& cy = add_phone("cy");
  cy.drops_downlink = true;
  world.run_for(500ms);
  cy.node.process.pause();
  world.run_for(20s);
  cy.node.process.resume();
  cy.drops_downlink = false;
  world.run_for(20s);
  EXPECT_FALSE(cy.end_status);
}

TEST_F(OutageTest, SingerWhoIsOfflineForAWholeTakeAndTheClosingDeclaresIt) {
  ana.go_offline();
  sing_for(5s);
  apply_command(pb::COMMAND_CLOSE);
  EXPECT_FALSE(get_participant(read_finished_take(), "ana").is_complete());
  ana.go_online();
  ASSERT_TRUE(world.run_until([&] { return ana.end_status.has_value(); }, 30s));
  ana.node.process.kill();
  expect_whole_stem(read_finished_take(), ana, 0s);
}

}  // namespace
}  // namespace cuckoo::test
