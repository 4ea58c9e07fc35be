#include <gtest/gtest.h>

#include "coordinator/test_cluster.h"
#include "store/client/placement_map.h"
#include "tests/known_issue.h"

namespace cuckoo::coordinator {
namespace {

class AdmissionTest : public ClusterTest {
 protected:
  /// Sends all requests at once, each from its own client. Returns the admitted seats.
  uint32_t offer_rooms(uint32_t offered_seat_count,
                       ErrorCode expected_error = ErrorCode::kNoCapacity) {
    std::vector<Future<Result<api::Room>>> replies;
    for (uint32_t seat_count = 0; seat_count < offered_seat_count;) {
      api::NewRoom room;
      room.set_seat_count(2 + world.get_random().draw_index(7));
      seat_count += room.seat_count();
      replies.push_back(api_client::ApiClient(app, world.get_random(), *this, origins, kTestApiKey)
                            .create_room(room));
    }
    world.run_for(1s);
    uint32_t admitted_seat_count = 0;
    for (auto& reply : replies) {
      const Result<api::Room> room = reply.take_value();  // Throws if it took over a second.
      EXPECT_TRUE(room || room.has_error(expected_error)) << room.error().message;
      if (room) admitted_seat_count += room->settings().seat_count();
    }
    return admitted_seat_count;
  }

  static http::Headers make_key_header() { return {{"idempotency-key", "party-1"}}; }
};

TEST_F(AdmissionTest, BurstOfTwiceTheCapacityFillsTheCluster) {
  start_mixers(std::vector<uint32_t>(30, 200));
  const uint32_t admitted_seat_count = offer_rooms(12'000);
  EXPECT_GE(admitted_seat_count, 5900);
  EXPECT_EQ(count_reserved_seats(), admitted_seat_count);
}

TEST_F(AdmissionTest, BurstBelowNinetyPercentIsAdmittedWhole) {
  start_mixers(std::vector<uint32_t>(30, 200));
  EXPECT_GE(offer_rooms(5400), 5400);
}

TEST_F(AdmissionTest, FreeSeatsAreKeptForTheExcessOfOtherMixers) {
  start_mixers({80, 80, 80});
  mixers["mixer-0"]->room_seats[1] = 120;
  mixers["mixer-1"]->room_seats[2] = 100;
  world.run_for(2s);
  for (int round = 0; round < 20; ++round) offer_rooms(1);
  EXPECT_LE(count_reserved_seats(), 240);
  EXPECT_GT(count_reserved_seats(), 240 - kMaxSeats);
}

TEST_F(AdmissionTest, SeatsOfRoomsThatHaveLostTheirMixersAreKept) {
  start_mixers({80, 80, 80});
  const uint32_t lost_seat_count = offer_rooms(200);
  for (const char* node_id : {"mixer-0", "mixer-1", "mixer-2"}) restart_mixer(node_id);
  world.run_for(1s);
  api::NewRoom room;
  room.set_seat_count(kMaxSeats);
  // These requests end before the sweep places a lost room.
  for (int index = 0; index < 30; ++index) std::ignore = world.wait_for(client.create_room(room));
  EXPECT_LE(lost_seat_count + count_reserved_seats(), 240);
  EXPECT_GT(lost_seat_count + count_reserved_seats(), 240 - kMaxSeats);
}

// Each coordinator knows only its own offers in flight.
TEST_F(AdmissionTest, BurstThroughSeveralCoordinatorsTakesTheSeatsOfLostRooms) {
  start_mixers({80, 80, 80});
  const uint32_t lost_seat_count = offer_rooms(200);
  for (const char* node_id : {"mixer-0", "mixer-1", "mixer-2"}) restart_mixer(node_id);
  world.run_for(1s);
  const uint32_t new_seat_count = offer_rooms(240);
  EXPECT_KNOWN_ISSUE("HANG-431", EXPECT_LE(lost_seat_count + new_seat_count, 240));
}

TEST_F(AdmissionTest, UnequalMixersFillInProportion) {
  start_mixers({400, 400, 400, 400, 400, 400, 800, 800, 800, 3200});
  for (int round = 0; round < 40; ++round) offer_rooms(100);
  for (const auto& [node_id, mixer] : mixers) {
    EXPECT_NEAR(1.0 * mixer->count_reserved_seats() / mixer->seat_capacity, 0.5, 0.08) << node_id;
  }
}

TEST_F(AdmissionTest, NewRoomsAvoidTheGroupsThatTheirMixerCannotUse) {
  start_mixers({400, 400, 400, 400});
  // These cover the whole ranges of three mixers.
  for (const auto& [node_id, mixer] : mixers) {
    for (uint32_t index = 0; index < 200; ++index) mixer->unusable_groups.push_back(index);
  }
  world.run_for(2s);
  EXPECT_GE(offer_rooms(1200), 1200);
  for (const auto& [node_id, mixer] : mixers) {
    for (const auto& [room_id, seat_count] : mixer->room_seats)
      ASSERT_GE(store::get_group_index(room_id), 200) << node_id;
  }
}

TEST_F(AdmissionTest, EachMixerUsesItsShareOfThePlacementGroups) {
  start_mixers({400, 400, 400, 400, 1600, 800, 800, 1600});
  for (int round = 0; round < 60; ++round) offer_rooms(100);
  store::GroupSet all_groups;
  for (const auto& [node_id, mixer] : mixers) {
    store::GroupSet groups;
    for (const auto& [room_id, seat_count] : mixer->room_seats)
      groups.set(store::get_group_index(room_id));
    EXPECT_LE(groups.count(), store::kGroupCount * mixer->seat_capacity / 6400 + 2) << node_id;
    all_groups |= groups;
  }
  EXPECT_GE(all_groups.count(), store::kGroupCount * 0.95);
}

TEST_F(AdmissionTest, SilentMixersAndCoordinatorCostOnlyARetry) {
  start_mixers(std::vector<uint32_t>(6, 200));
  mixers["mixer-0"]->node.process.kill();
  mixers["mixer-1"]->node.process.pause();
  coordinators["coordinator-1"]->node.process.kill();
  EXPECT_GE(offer_rooms(700), 700);
}

TEST_F(AdmissionTest, FullClusterRefusesAndResumes) {
  start_mixers({8});
  const RoomId room_id = create_room().room_id();
  world.run_for(1s);
  const http::Response refusal = call_api("POST", "/v1/rooms");
  EXPECT_EQ(refusal.status, 503);
  EXPECT_EQ(refusal.headers.at("retry-after"), "5");
  ASSERT_TRUE(world.wait_for(client.send_command(room_id, make_command(pb::COMMAND_CLOSE))));
  EXPECT_EQ(call_api("POST", "/v1/rooms").status, 201);
}

TEST_F(AdmissionTest, AnswersWithinASecondWithoutEtcd) {
  start_mixers({80, 80});
  simulation.etcd.kill_all_members();
  EXPECT_EQ(offer_rooms(40, ErrorCode::kUnknownOutcome), 0);
}

TEST_F(AdmissionTest, AnswersWithinASecondWithoutEtcdBesideASilentCoordinator) {
  start_mixers({80, 80});
  simulation.etcd.kill_all_members();
  coordinators[origins[1]]->node.process.pause();
  EXPECT_EQ(offer_rooms(80, ErrorCode::kUnknownOutcome), 0);
}

TEST_F(AdmissionTest, SlowEtcdShedsRequestsBeforeTheyWrite) {
  start_mixers(std::vector<uint32_t>(30, 2000));
  simulation.etcd.set_commit_delay(100ms);
  const uint32_t admitted_seat_count = offer_rooms(20'000);
  EXPECT_THAT(admitted_seat_count, testing::AllOf(testing::Gt(1500), testing::Lt(4000)));
  EXPECT_EQ(count_reserved_seats(), admitted_seat_count);
}

TEST_F(AdmissionTest, TimeoutsReduceTheConcurrentOffersUntilAdmissionsSucceed) {
  start_mixers({8000});
  create_room();
  const auto send_burst = [&] {
    const http::Request request{"POST", "/v1/rooms", {{"authorization", "Bearer " + kTestApiKey}}};
    for (int index = 0; index < 100; ++index) send_request(origins[0], request, 2s);
    world.run_for(100ms);
  };
  simulation.etcd.set_commit_delay(1500ms);
  send_burst();
  world.run_for(20s);
  mixers["mixer-0"]->room_seats.clear();
  send_burst();
  EXPECT_EQ(mixers["mixer-0"]->room_seats.size(), 4);
  simulation.etcd.set_commit_delay(0s);
  world.run_for(20s);
  mixers["mixer-0"]->room_seats.clear();
  send_burst();
  EXPECT_EQ(mixers["mixer-0"]->room_seats.size(), 100);
}

TEST_F(AdmissionTest, RoomAdmittedAfterTheRefusalIsClosed) {
  start_mixers({80});
  mixers["mixer-0"]->node.process.pause();
  EXPECT_EQ(call_api("POST", "/v1/rooms").status, 503);
  mixers["mixer-0"]->node.process.resume();
  world.run_for(1s);
  EXPECT_EQ(mixers["mixer-0"]->received_commands.size(), 1);
  EXPECT_EQ(count_reserved_seats(), 0);
}

TEST_F(AdmissionTest, RoomAdmittedAfterItsOfferTimedOutIsClosed) {
  start_mixers({80});
  mixers["mixer-0"]->node.process.pause();
  EXPECT_EQ(call_api("POST", "/v1/rooms").status, 503);
  world.run_for(6s);
  mixers["mixer-0"]->node.process.resume();
  world.run_for(1s);
  EXPECT_EQ(count_reserved_seats(), 8);
  world.run_for(4s);
  EXPECT_EQ(count_reserved_seats(), 0);
}

TEST_F(AdmissionTest, ConcurrentRequestsWithOneKeyLeaveOneRoom) {
  start_mixers({80, 80});
  http::Request request{"POST", "/v1/rooms", make_key_header()};
  request.headers["authorization"] = "Bearer " + kTestApiKey;
  auto first = send_request(origins[1], request, 1s);
  const std::string expected_body = world.wait_for(send_request(origins[2], request, 1s))->body;
  EXPECT_EQ(world.wait_for(first)->body, expected_body);
  EXPECT_EQ(call_api("POST", "/v1/rooms", "", make_key_header()).body, expected_body);
  world.run_for(1s);
  EXPECT_EQ(count_reserved_seats(), 8);
}

TEST_F(AdmissionTest, RoomAndKeyTakeOneCommit) {
  start_mixers({80});
  create_room();
  world.run_for(10s);
  simulation.etcd.set_commit_delay(100ms);
  const Time start_time = world.get_true_time();
  create_room();
  EXPECT_LT(world.get_true_time() - start_time, 120ms);
}

TEST_F(AdmissionTest, RetryReturnsItsRoomFromAFullCluster) {
  start_mixers({8});
  const http::Response first = call_api("POST", "/v1/rooms", "", make_key_header());
  ASSERT_EQ(first.status, 201);
  EXPECT_EQ(call_api("POST", "/v1/rooms", "", make_key_header()).body, first.body);
}

TEST_F(AdmissionTest, RoomAdmittedAfterTheRefusalReleasesItsKey) {
  start_mixers({80});
  mixers["mixer-0"]->node.process.pause();
  EXPECT_EQ(call_api("POST", "/v1/rooms", "", make_key_header()).status, 503);
  mixers["mixer-0"]->node.process.resume();
  world.run_for(1s);
  EXPECT_EQ(mixers["mixer-0"]->received_commands.size(), 1);
  EXPECT_EQ(count_reserved_seats(), 0);
  EXPECT_EQ(call_api("POST", "/v1/rooms", "", make_key_header()).status, 201);
}

TEST_F(AdmissionTest, RoomAdmittedAfterTheRefusalStaysIfARetryReturnedIt) {
  start_mixers({80});
  mixers["mixer-0"]->node.process.pause();
  http::Request request{"POST", "/v1/rooms", make_key_header()};
  request.headers["authorization"] = "Bearer " + kTestApiKey;
  EXPECT_EQ(world.wait_for(send_request(origins[1], request, 1s))->status, 503);
  coordinators[origins[1]]->node.process.pause();
  mixers["mixer-0"]->node.process.resume();
  world.run_for(1s);
  EXPECT_EQ(call_api("POST", "/v1/rooms", "", make_key_header()).status, 201);
  coordinators[origins[1]]->node.process.resume();
  world.run_for(15s);
  EXPECT_TRUE(mixers["mixer-0"]->received_commands.empty());
  EXPECT_EQ(count_reserved_seats(), 8);
}

TEST_F(AdmissionTest, KeyIsBoundToItsBodyAndItsRoomUntilItExpires) {
  start_mixers({80});
  ASSERT_EQ(call_api("POST", "/v1/rooms", "", make_key_header()).status, 201);
  EXPECT_EQ(call_api("POST", "/v1/rooms", R"({"seat_count": 2})", make_key_header()).status, 409);
  const RoomId room_id = mixers["mixer-0"]->room_seats.begin()->first;
  ASSERT_TRUE(world.wait_for(client.send_command(room_id, make_command(pb::COMMAND_CLOSE))));
  world.run_for(10min);
  EXPECT_EQ(call_api("POST", "/v1/rooms", "", make_key_header()).status, 409);
  world.run_for(1min);
  EXPECT_EQ(call_api("POST", "/v1/rooms", "", make_key_header()).status, 201);
  EXPECT_FALSE(mixers["mixer-0"]->room_seats.contains(room_id));
}

TEST_F(AdmissionTest, LateCopyOfACreationDoesNotReopenTheRoom) {
  start_mixers({80});
  TestMixer& mixer = *mixers["mixer-0"];
  ASSERT_EQ(call_api("POST", "/v1/rooms").status, 201);
  const RoomId room_id = mixer.room_seats.begin()->first;
  ASSERT_TRUE(world.wait_for(client.send_command(room_id, make_command(pb::COMMAND_CLOSE))));
  // The second room is refused, which releases its Idempotency-Key.
  mixer.node.process.pause();
  ASSERT_EQ(call_api("POST", "/v1/rooms", "", make_key_header()).status, 503);
  mixer.node.process.resume();
  for (const Duration delay : {1s, 900s}) {
    world.run_for(delay);
    ASSERT_EQ(mixer.sent_writes.size(), 2);
    for (const cluster::Transaction& creation : mixer.sent_writes)
      EXPECT_FALSE(simulation.etcd.get_key_space().commit(creation));
  }
}

TEST_F(AdmissionTest, FirstRoomAfterTheLossOfEtcdIsAdmitted) {
  start_mixers({80});
  ASSERT_EQ(call_api("POST", "/v1/rooms", "", make_key_header()).status, 201);
  for (const http::Headers& headers : {make_key_header(), http::Headers()}) {
    simulation.etcd.lose_all_data();
    simulation.start_new_incarnation();
    world.run_for(4s);
    EXPECT_EQ(call_api("POST", "/v1/rooms", "", headers).status, 201);
  }
}

TEST_F(AdmissionTest, ClosingARefusedRoomIsRetried) {
  start_mixers({80});
  TestMixer& mixer = *mixers["mixer-0"];
  mixer.command_error = {ErrorCode::kUnavailable, "etcd is slow"};
  mixer.node.process.pause();
  ASSERT_EQ(call_api("POST", "/v1/rooms", "", make_key_header()).status, 503);
  mixer.node.process.resume();
  world.run_for(20s);
  ASSERT_EQ(count_reserved_seats(), 8);
  mixer.command_error.reset();
  world.run_for(5s);
  EXPECT_EQ(count_reserved_seats(), 0);
}

TEST_F(AdmissionTest, OfferDeliveredLongAfterTheRefusalCreatesNoRoom) {
  start_mixers({80});
  mixers["mixer-0"]->node.process.pause();
  ASSERT_EQ(call_api("POST", "/v1/rooms").status, 503);
  world.run_for(12s);
  mixers["mixer-0"]->node.process.resume();
  world.run_for(1s);
  EXPECT_EQ(mixers["mixer-0"]->sent_writes.size(), 1);
  EXPECT_EQ(count_reserved_seats(), 0);
}

TEST_F(AdmissionTest, HedgedAttemptIsAdmittedAndALateOneReturnsItsRoom) {
  start_mixers({80});
  http::Headers headers = make_key_header();
  headers["elapsed-ms"] = "800";
  const http::Response first = call_api("POST", "/v1/rooms", "", headers);
  ASSERT_EQ(first.status, 201);
  for (const char* elapsed_ms : {"5000", "900", "500"}) {
    headers["elapsed-ms"] = elapsed_ms;
    EXPECT_EQ(call_api("POST", "/v1/rooms", "", headers).body, first.body) << elapsed_ms;
  }
}

TEST_F(AdmissionTest, RetryWithASlowEtcdIsNotRefusedWhileItsRoomExists) {
  start_mixers({80});
  for (const auto& [commit_delay, status] : {std::pair(500ms, 201), std::pair(900ms, 504)}) {
    const http::Headers headers = {{"idempotency-key", std::to_string(status)}};
    simulation.etcd.set_commit_delay(0s);
    const http::Response first = call_api("POST", "/v1/rooms", "", headers);
    simulation.etcd.set_commit_delay(commit_delay);
    EXPECT_EQ(call_api("POST", "/v1/rooms", "", headers).status, status);
    world.run_for(1s);
    EXPECT_EQ(call_api("POST", "/v1/rooms", "", headers).body, first.body);
  }
}

TEST_F(AdmissionTest, FirstRoomAfterAnIdlePeriodTakesOneCommit) {
  start_mixers({80});
  ASSERT_EQ(call_api("POST", "/v1/rooms").status, 201);
  simulation.etcd.set_commit_delay(450ms);
  world.run_for(70s);
  EXPECT_EQ(call_api("POST", "/v1/rooms", "", make_key_header()).status, 201);
}

TEST_F(AdmissionTest, KeyOfAClosedRoomThatStillSavesIsAConflict) {
  start_mixers({80});
  ASSERT_EQ(call_api("POST", "/v1/rooms", "", make_key_header()).status, 201);
  const std::string key = cluster::get_room_key(mixers["mixer-0"]->room_seats.begin()->first);
  simulator::KeySpace& key_space = simulation.etcd.get_key_space();
  pb::RoomRecord record;
  ASSERT_TRUE(record.ParseFromString(key_space.get_entry(key).value));
  record.mutable_state()->set_is_closed(true);
  ASSERT_TRUE(key_space.commit({.puts = {{key, record.SerializeAsString()}}}));
  EXPECT_EQ(call_api("POST", "/v1/rooms", "", make_key_header()).status, 409);
}

TEST_F(AdmissionTest, WithoutEtcdOnlyARequestWithoutAKeyIsRefused) {
  start_mixers({800});
  restart_coordinator("spare");
  world.run_for(3s);
  http::Request request{"POST", "/v1/rooms", make_key_header()};
  request.headers["authorization"] = "Bearer " + kTestApiKey;
  ASSERT_EQ(world.wait_for(send_request(origins[1], request, 1s))->status, 201);
  world.run_for(10ms);
  coordinators[origins[1]]->node.process.kill();
  simulation.etcd.kill_all_members();
  const auto get_error_code = [&](const std::string& origin) {
    return api::parse_error_response(*world.wait_for(send_request(origin, request, 1s))).code;
  };
  for (const char* elapsed_ms : {"0", "400", "800", "5000"}) {
    request.headers["elapsed-ms"] = elapsed_ms;
    for (const char* origin : {"coordinator-0", "spare"}) {
      request.headers["idempotency-key"] = make_key_header().at("idempotency-key");
      EXPECT_EQ(get_error_code(origin), ErrorCode::kUnknownOutcome) << origin << elapsed_ms;
      request.headers["idempotency-key"] = "unused";
      EXPECT_EQ(get_error_code(origin), ErrorCode::kUnknownOutcome) << origin << elapsed_ms;
      request.headers.erase("idempotency-key");
      EXPECT_EQ(get_error_code(origin), ErrorCode::kNoCapacity) << origin << elapsed_ms;
    }
  }
}

TEST_F(AdmissionTest, WithoutEtcdAKeyFromBeforeARollingRestartIsNotRefused) {
  start_mixers({800});
  ASSERT_EQ(call_api("POST", "/v1/rooms", "", make_key_header()).status, 201);
  roll_coordinators();
  world.run_for(1s);
  simulation.etcd.kill_all_members();
  EXPECT_EQ(api::parse_error_response(call_api("POST", "/v1/rooms", "", make_key_header())).code,
            ErrorCode::kUnknownOutcome);
}

// Only the coordinator knew of the refusal.
TEST_F(AdmissionTest, RefusedRoomStaysOpenIfItsCoordinatorRestarts) {
  start_mixers({80});
  mixers["mixer-0"]->node.process.pause();
  ASSERT_EQ(call_api("POST", "/v1/rooms").status, 503);
  restart_coordinator(origins[0]);
  mixers["mixer-0"]->node.process.resume();
  world.run_for(20s);
  EXPECT_KNOWN_ISSUE("MISS-15", EXPECT_EQ(count_reserved_seats(), 0));
}

// An election outlasts the second that an admission may take.
TEST_F(AdmissionTest, RoomIsRefusedDuringAnEtcdElection) {
  start_mixers({80});
  simulation.etcd.get_member(*simulation.etcd.get_leader_index()).kill();
  const int status = call_api("POST", "/v1/rooms").status;
  EXPECT_KNOWN_ISSUE("MISS-36", EXPECT_EQ(status, 201));
}

TEST_F(AdmissionTest, RetryAtAnIsolatedCoordinatorHasAnUnknownOutcome) {
  start_mixers({800});
  simulation.network.add_partition(
      {origins[0]}, {origins[1], origins[2], "mixer-0", "etcd-0", "etcd-1", "etcd-2"});
  http::Request request{"POST", "/v1/rooms", make_key_header()};
  request.headers["authorization"] = "Bearer " + kTestApiKey;
  ASSERT_EQ(world.wait_for(send_request(origins[1], request, 1s))->status, 201);
  EXPECT_EQ(api::parse_error_response(call_api("POST", "/v1/rooms", "", make_key_header())).code,
            ErrorCode::kUnknownOutcome);
}

TEST_F(AdmissionTest, RetryThatIsShedFromTheQueueReturnsItsRoom) {
  start_mixers({8000});
  const http::Response first = call_api("POST", "/v1/rooms", "", make_key_header());
  ASSERT_EQ(first.status, 201);
  mixers["mixer-0"]->node.process.pause();
  for (int count = 0; count < 100; ++count)
    send_request(origins[0],
                 {"POST", "/v1/rooms", {{"authorization", "Bearer " + kTestApiKey}}, ""}, 5s);
  world.run_for(20ms);
  EXPECT_EQ(call_api("POST", "/v1/rooms", "", make_key_header()).body, first.body);
}

}  // namespace
}  // namespace cuckoo::coordinator
