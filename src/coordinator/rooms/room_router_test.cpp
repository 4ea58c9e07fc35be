#include "coordinator/test_cluster.h"

namespace cuckoo::coordinator {
namespace {

/// One room on mixer-0, and an idle mixer-1.
class RoomRouterTest : public ClusterTest {
 protected:
  RoomRouterTest() {
    start_mixers({80});
    room_id = create_room().room_id();
    start_mixers({80});
  }

  Future<Result<pb::RoomEvent>> send_pause() {
    return client.send_command(room_id, make_command(pb::COMMAND_PAUSE));
  }

  void take_over_room() {
    pb::RecoverRoomRequest request;
    request.set_room_id(room_id);
    ASSERT_TRUE(world.wait_for(get_other_mixer().recover_room(request)));
  }

  Result<pb::JoinGrant> join_room(Duration room_time, bool is_requested_by_primary = false,
                                  bool is_resumption = false) {
    pb::JoinRequest request;
    request.set_instance_id(1);
    request.set_room_time_ns(room_time.count());
    request.set_is_resumption(is_resumption);
    request.set_is_requested_by_primary(is_requested_by_primary);
    return world.wait_for(
        api_client::create_control_channel(app, *this, {origins[0]}, create_ticket(room_id, "ana"))
            ->join_room(request));
  }

  TestMixer& get_primary() { return *mixers["mixer-0"]; }
  TestMixer& get_other_mixer() { return *mixers["mixer-1"]; }
  bool is_recovered() {
    return get_primary().recovered_room_time || get_other_mixer().recovered_room_time;
  }

  RoomId room_id = 0;
};

TEST_F(RoomRouterTest, CommandFollowsASilentFailover) {
  get_primary().node.process.kill();
  const auto reply = send_pause();
  world.run_for(150ms);
  take_over_room();
  EXPECT_EQ(world.wait_for(reply, 150ms)->sequence(), 1);
}

TEST_F(RoomRouterTest, RejectionIsReported) {
  get_primary().command_error = Error{ErrorCode::kConflict, "not playing"};
  EXPECT_EQ(world.wait_for(send_pause(), 10ms).error().code, ErrorCode::kConflict);
}

TEST_F(RoomRouterTest, RejectionIsUnknownWhileAFrozenPrimaryHoldsAnAttempt) {
  get_primary().node.process.pause();
  get_other_mixer().command_error = Error{ErrorCode::kConflict, "not playing"};
  const auto reply = send_pause();
  world.run_for(50ms);
  take_over_room();
  EXPECT_EQ(world.wait_for(reply).error().code, ErrorCode::kUnknownOutcome);
}

TEST_F(RoomRouterTest, SlowPrimaryGetsOneAttemptPerCoordinator) {
  get_primary().node.process.pause();
  const auto reply = send_pause();
  world.run_for(1500ms);
  get_primary().node.process.resume();
  EXPECT_EQ(world.wait_for(reply)->sequence(), 1);
  EXPECT_EQ(get_primary().received_commands.size(), origins.size());
}

TEST_F(RoomRouterTest, CommandThatReachedNoMixerIsUnavailable) {
  get_primary().node.process.exit();
  const std::string target = "/v1/rooms/" + format_room_id(room_id) + "/commands";
  EXPECT_EQ(call_api("POST", target, R"({"kind": "play"})").status, 503);
}

TEST_F(RoomRouterTest, RoomIsShownFromItsRecordWhileThePrimaryIsSilent) {
  EXPECT_TRUE(world.wait_for(client.get_room(room_id))->has_frame_index());
  get_primary().node.process.kill();
  const Result<api::Room> room = world.wait_for(client.get_room(room_id), 400ms);
  EXPECT_EQ(room->primary(), "mixer-0");
  EXPECT_FALSE(room->has_frame_index());
}

TEST_F(RoomRouterTest, JoinRecoversALostRoomWithTheAdvancedRoomClock) {
  get_primary().node.process.kill();
  world.run_for(5s);
  const Time start_time = world.get_true_time();
  const Result<pb::JoinGrant> grant = join_room(100s);
  ASSERT_TRUE(grant) << grant.error().message;
  EXPECT_EQ(grant->state().placement().mixers(0).node_id(), "mixer-1");
  EXPECT_NEAR(to_seconds(*get_other_mixer().recovered_room_time),
              100 + to_seconds(world.get_true_time() - start_time), 0.15);
}

TEST_F(RoomRouterTest, JoinThatASilentPrimaryRequestedDoesNotWaitForItsLease) {
  EXPECT_TRUE(join_room(100s, true));
  EXPECT_FALSE(is_recovered());
  get_primary().node.process.pause();
  world.run_for(1s);
  const Time start_time = world.get_true_time();
  EXPECT_TRUE(join_room(100s, true));
  EXPECT_TRUE(is_recovered());
  EXPECT_LT(world.get_true_time() - start_time, 500ms);
}

TEST_F(RoomRouterTest, RejoinDoesNotWaitForTheLeaseOfASilentPrimary) {
  EXPECT_TRUE(join_room(100s, false, true));
  EXPECT_FALSE(is_recovered());
  get_primary().node.process.kill();
  const Time start_time = world.get_true_time();
  EXPECT_TRUE(join_room(100s, false, true));
  EXPECT_TRUE(is_recovered());
  EXPECT_LT(world.get_true_time() - start_time, 1s);
}

TEST_F(RoomRouterTest, JoinRecoversAtOnceFromAMixerThatRestarted) {
  restart_mixer("mixer-0");
  world.run_for(200ms);
  const Time start_time = world.get_true_time();
  EXPECT_TRUE(join_room(100s));
  EXPECT_LT(world.get_true_time() - start_time, 300ms);
}

TEST_F(RoomRouterTest, SweepRecoversAnAbandonedRoomAfterAClusterRestart) {
  restart_mixer("mixer-0");
  restart_mixer("mixer-1");
  for (const std::string& origin : origins) restart_coordinator(origin);
  EXPECT_FALSE(world.run_until([&] { return is_recovered(); }, 5s));
  EXPECT_TRUE(world.run_until([&] { return is_recovered(); }, 3s));
}

TEST_F(RoomRouterTest, SweepRecoversARoomThatARunningMixerNoLongerHolds) {
  get_primary().room_seats.clear();
  EXPECT_TRUE(world.run_until([&] { return is_recovered(); }, 20s));
}

TEST_F(RoomRouterTest, MixerThatLostOnlyEtcdKeepsItsRoom) {
  simulation.network.add_partition({"mixer-0"}, {"etcd-0", "etcd-1", "etcd-2"});
  EXPECT_FALSE(world.run_until([&] { return is_recovered(); }, 60s));
}

TEST_F(RoomRouterTest, MixerThatLostOnlyTheCoordinatorsKeepsItsRoom) {
  simulation.network.add_partition({"mixer-0"}, {origins.begin(), origins.end()});
  EXPECT_FALSE(world.run_until([&] { return is_recovered(); }, 60s));
}

TEST_F(RoomRouterTest, MixerThatLostOnlyTheCoordinatorsGetsRequestsThroughAnother) {
  simulation.network.add_partition({"mixer-0"}, {origins.begin(), origins.end()});
  const Time start_time = world.get_true_time();
  ASSERT_TRUE(world.wait_for(send_pause()));
  EXPECT_TRUE(world.wait_for(send_pause()));
  EXPECT_TRUE(join_room(100s));
  EXPECT_LT(world.get_true_time() - start_time, 1s);
}

TEST_F(RoomRouterTest, CommandAlsoWaitsAtAStandbyThatRegistersLate) {
  simulator::KeySpace& key_space = simulation.etcd.get_key_space();
  const std::string key = cluster::get_room_key(room_id);
  pb::RoomRecord record;
  ASSERT_TRUE(record.ParseFromString(key_space.get_entry(key).value));
  pb::MixerEndpoint& standby = *record.mutable_state()->mutable_placement()->add_mixers();
  standby.set_id(2);
  standby.set_node_id("mixer-2");
  ASSERT_TRUE(key_space.commit({.puts = {{key, record.SerializeAsString()}}}));
  get_primary().node.process.pause();
  send_pause();
  world.run_for(1500ms);
  const TestMixer& mixer = restart_mixer("mixer-2");
  world.run_for(1s);
  EXPECT_GT(mixer.takeover_wait_count, 0);
}

TEST_F(RoomRouterTest, StatusOfAReplacedPrimaryIsNotShown) {
  pb::RoomStatus old_status;
  *old_status.mutable_state() =
      world.wait_for(read_room_record(get_primary().node.key_value_store, room_id))->record.state();
  get_primary().node.transport.set_handler<pb::RoomStatusRequest>(
      [old_status](const auto&) { return make_ready_future<Result<pb::RoomStatus>>(old_status); });
  const uint32_t sequence = world.wait_for(send_pause())->sequence();
  EXPECT_EQ(world.wait_for(client.get_room(room_id))->sequence(), sequence);
  cut_from_etcd(origins[0]);
  take_over_room();
  EXPECT_EQ(call_api("GET", "/v1/rooms/" + format_room_id(room_id)).status, 503);
}

/// No wall clock confirms an estimate, because the record's clock origin is 0.
class LostSongTest : public RoomRouterTest {
 protected:
  void lose_playing_room(Duration song_duration) {
    simulator::KeySpace& key_space = simulation.etcd.get_key_space();
    const std::string key = cluster::get_room_key(room_id);
    pb::RoomRecord record;
    ASSERT_TRUE(record.ParseFromString(key_space.get_entry(key).value));
    record.mutable_state()->set_playback(pb::PLAYBACK_PLAYING);
    record.mutable_state()->mutable_song()->set_frame_count(song_duration / kFrameDuration);
    ASSERT_TRUE(key_space.commit({.puts = {{key, record.SerializeAsString()}}}));
    get_primary().node.process.kill();
  }

  bool wait_for_recovery(Duration timeout) {
    return world.run_until([&] { return is_recovered(); }, timeout);
  }
};

TEST_F(LostSongTest, SweepWaitsUntilTheSongHasEnded) {
  lose_playing_room(100s);
  EXPECT_FALSE(wait_for_recovery(100s));
  EXPECT_TRUE(wait_for_recovery(2s));
  EXPECT_EQ(get_other_mixer().clock_fallback, pb::CLOCK_FALLBACK_SONG_ENDED);
}

TEST_F(LostSongTest, SweepInterruptsASongWithoutALength) {
  lose_playing_room({});
  EXPECT_FALSE(wait_for_recovery(30s));
  EXPECT_TRUE(wait_for_recovery(8s));
  EXPECT_EQ(get_other_mixer().clock_fallback, pb::CLOCK_FALLBACK_INTERRUPT_SONG);
}

TEST_F(LostSongTest, CommandInterruptsTheSongOnlyAfterMembersHadTimeToReturn) {
  lose_playing_room(100s);
  world.run_for(6s);
  const std::string target = "/v1/rooms/" + format_room_id(room_id) + "/commands";
  EXPECT_THAT(call_api("POST", target, R"({"kind": "stop"})").body,
              testing::HasSubstr("waits for a member's clock"));
  EXPECT_FALSE(wait_for_recovery(10s));
  EXPECT_EQ(call_api("POST", target, R"({"kind": "stop"})").status, 200);
  EXPECT_EQ(get_other_mixer().clock_fallback, pb::CLOCK_FALLBACK_INTERRUPT_SONG);
}

TEST_F(LostSongTest, UnconfirmedEstimateNeitherMovesNorInterruptsTheSong) {
  lose_playing_room(100s);
  for (const Time start_time = world.get_true_time(); world.get_true_time() < start_time + 90s;)
    ASSERT_FALSE(join_room(50s + (world.get_true_time() - start_time)));
  EXPECT_TRUE(wait_for_recovery(12s));
  EXPECT_EQ(get_other_mixer().clock_fallback, pb::CLOCK_FALLBACK_SONG_ENDED);
}

}  // namespace
}  // namespace cuckoo::coordinator
