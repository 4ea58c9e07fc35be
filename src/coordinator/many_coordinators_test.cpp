// The work that a slow etcd or a slow indexer causes must not grow with the number of coordinators.

#include "coordinator/test_cluster.h"

namespace cuckoo::coordinator {
namespace {

class ManyCoordinatorsTest : public ClusterTest {
 protected:
  static constexpr size_t kCoordinatorCount = 60;

  ManyCoordinatorsTest() {
    start_mixers(std::vector<uint32_t>(12, 8000));
    for (size_t index = origins.size(); index < kCoordinatorCount; ++index)
      restart_coordinator(get_origin(index));
    world.run_for(2s);
  }

  static std::string get_origin(size_t index) {
    return "coordinator-" + std::to_string(index % kCoordinatorCount);
  }

  Future<Result<http::Response>> send_post(size_t index, std::string target, std::string body) {
    const http::Headers headers{{"authorization", "Bearer " + kTestApiKey},
                                {"idempotency-key", std::to_string(world.get_random()())}};
    return send_request(get_origin(index), {"POST", std::move(target), headers, std::move(body)},
                        10s);
  }

  Future<Result<http::Response>> send_pause(size_t index, RoomId room_id) {
    return send_post(index, "/v1/rooms/" + format_room_id(room_id) + "/commands",
                     R"({"kind": "pause"})");
  }

  /// Each has the standby mixer-0 or mixer-1.
  std::vector<RoomId> create_rooms(size_t room_count) {
    std::vector<RoomId> room_ids;
    simulator::KeySpace& key_space = simulation.etcd.get_key_space();
    while (room_ids.size() < room_count) {
      const api::Room room = create_room();
      const std::string key = cluster::get_room_key(room_ids.emplace_back(room.room_id()));
      pb::RoomRecord record;
      record.ParseFromString(key_space.get_entry(key).value);
      pb::MixerEndpoint& standby = *record.mutable_state()->mutable_placement()->add_mixers();
      standby.set_id(2);
      standby.set_node_id(room.primary() == "mixer-0" ? "mixer-1" : "mixer-0");
      EXPECT_TRUE(key_space.commit({.puts = {{key, record.SerializeAsString()}}}));
    }
    world.run_for(1s);
    return room_ids;
  }

  /// Starts `send(index)` every 2 ms, and returns how many of the responses have `status`.
  size_t run_calls(size_t call_count, int status, const auto& send) {
    std::vector<Future<Result<http::Response>>> replies;
    for (size_t index = 0; index < call_count; ++index) {
      replies.push_back(send(index));
      world.run_for(2ms);
    }
    return std::ranges::count_if(
        replies, [&](auto& reply) { return world.wait_for(reply)->status == status; });
  }

  [[nodiscard]] size_t count_reads(const std::string& prefix) const {
    size_t read_count = 0;
    for (const auto& [origin, coordinator] : coordinators)
      read_count += coordinator->counting_store.count_reads(prefix);
    return read_count;
  }

  size_t sum_over_mixers(const auto& get_count) const {
    size_t sum = 0;
    for (const auto& [node_id, mixer] : mixers) sum += std::invoke(get_count, *mixer);
    return sum;
  }

  [[nodiscard]] size_t count_indexers() const {
    return std::ranges::count_if(coordinators, [](const auto& entry) {
      Metrics metrics;
      entry.second->service->collect_metrics(metrics);
      return std::ranges::find(metrics, "cuckoo_coordinator_indexer", &Metrics::value_type::name)
                 ->value == 1;
    });
  }
};

TEST_F(ManyCoordinatorsTest, SlowCommitsCauseNoReadsAndFewWaitsAtStandbys) {
  constexpr size_t kCommandCount = 3000;
  const std::vector<RoomId> room_ids = create_rooms(500);
  simulation.etcd.set_commit_delay(500ms);
  const size_t read_count = count_reads(cluster::kRoomPrefix);
  const auto send = [&](size_t index) { return send_pause(index, room_ids[index % 500]); };
  EXPECT_EQ(run_calls(kCommandCount, 200, send), kCommandCount);
  EXPECT_EQ(count_reads(cluster::kRoomPrefix), read_count);
  // A test mixer ends each wait at once, so a hedged command starts two.
  EXPECT_LT(sum_over_mixers(&TestMixer::takeover_wait_count), kCommandCount);
}

TEST_F(ManyCoordinatorsTest, CommandFollowsAFailoverWhileAllCommitsAreSlow) {
  const std::vector<RoomId> room_ids = create_rooms(500);
  simulation.etcd.set_commit_delay(200ms);
  run_calls(3000, 200, [&](size_t index) { return send_pause(index, room_ids[index % 500]); });
  pb::RecoverRoomRequest takeover;
  takeover.set_room_id(mixers["mixer-5"]->room_seats.begin()->first);
  mixers["mixer-5"]->node.process.kill();
  const auto reply = send_pause(10, takeover.room_id());
  ASSERT_TRUE(world.wait_for(mixers["mixer-6"]->recover_room(takeover)));
  EXPECT_EQ(world.wait_for(reply, 500ms)->status, 200);
}

TEST_F(ManyCoordinatorsTest, SlowCommitsCauseFewSecondOffersAndKeyLookups) {
  constexpr size_t kRoomCount = 3000;
  const auto send = [&](size_t index) { return send_post(index, "/v1/rooms", ""); };
  run_calls(kCoordinatorCount, 201, send);
  simulation.etcd.set_commit_delay(200ms);
  EXPECT_EQ(run_calls(kRoomCount, 201, send), kRoomCount);
  const auto count_writes = [](const TestMixer& mixer) { return mixer.sent_writes.size(); };
  EXPECT_LT(sum_over_mixers(count_writes), 1.4 * kRoomCount);
  EXPECT_LT(count_reads(cluster::kRoomCreationPrefix), 0.4 * kRoomCount);
  EXPECT_LT(count_reads(cluster::kRoomPrefix), 0.05 * kRoomCount);
}

TEST_F(ManyCoordinatorsTest, OverloadedMixersShedNewRoomsAtFewOffersAndReads) {
  constexpr size_t kRoomCount = 3000;
  size_t offer_count = 0;
  for (const auto& [node_id, mixer] : mixers) {
    mixer->node.transport.set_handler<pb::CreateRoomRequest>([&offer_count](const auto&) {
      ++offer_count;
      return make_ready_future<Result<pb::RoomState>>(Error{ErrorCode::kRateLimited, "overload"});
    });
  }
  const auto send = [&](size_t index) { return send_post(index, "/v1/rooms", ""); };
  EXPECT_EQ(run_calls(kRoomCount, 429, send), kRoomCount);
  EXPECT_LE(offer_count, 3 * kRoomCount);
  EXPECT_LT(count_reads(cluster::kRoomCreationPrefix), 0.3 * kRoomCount);
}

TEST_F(ManyCoordinatorsTest, SilentIndexersCostOneReadPerCommandAndFewPolls) {
  const std::vector<RoomId> room_ids = create_rooms(1);
  for (const std::string& origin : origins) coordinators[origin]->node.process.pause();
  const size_t poll_count = sum_over_mixers(&TestMixer::load_request_count);
  const size_t read_count = count_reads(cluster::kRoomPrefix);
  simulation.etcd.set_commit_delay(300ms);
  EXPECT_EQ(world.wait_for(send_pause(10, room_ids[0]))->status, 200);
  EXPECT_EQ(count_reads(cluster::kRoomPrefix) - read_count, 1);
  EXPECT_LT(sum_over_mixers(&TestMixer::load_request_count) - poll_count,
            kCoordinatorCount * mixers.size() / 2);
  EXPECT_EQ(world.wait_for(send_post(10, "/v1/rooms", ""))->status, 201);
}

TEST_F(ManyCoordinatorsTest, OnlyTheIndexersCallEveryMixer) {
  const auto traffic = simulation.network.count_traffic();
  for (size_t index = origins.size(); index < kCoordinatorCount; ++index)
    EXPECT_LT(traffic.at(get_origin(index)).peer_count, mixers.size()) << index;
}

TEST_F(ManyCoordinatorsTest, RoomsAvoidDeadMixersAndReachThoseThatOneIndexerCannot) {
  simulator::Network::HostSet live_mixer_ids;
  for (const auto& [node_id, mixer] : mixers) {
    if (live_mixer_ids.size() < 3) {
      live_mixer_ids.insert(node_id);
    } else {
      mixer->node.process.kill();
    }
  }
  simulation.network.add_partition({origins[0]}, live_mixer_ids);
  world.run_for(3s);
  for (size_t index = origins.size(); index < kCoordinatorCount; ++index)
    EXPECT_EQ(world.wait_for(send_post(index, "/v1/rooms", ""), 100ms)->status, 201) << index;
}

TEST_F(ManyCoordinatorsTest, CommandIsRelayedToAMixerThatOnlyItsCoordinatorCannotReach) {
  const api::Room room = create_room();
  simulation.network.add_partition({get_origin(10)}, {room.primary()});
  EXPECT_EQ(world.wait_for(send_pause(10, room.room_id()), 1s)->status, 200);
}

TEST_F(ManyCoordinatorsTest, RoomThatCannotBePlacedAgainCostsFewReads) {
  const api::Room room = create_room();
  const http::Request request{
      "POST",
      "/v1/member/join",
      {{"authorization", "Bearer " + create_ticket(room.room_id(), "ana")}},
      R"({"protocol_version": 2, "instance_id": "0000000000000001", "is_resumption": true})"};
  for (const auto& [node_id, mixer] : mixers) {
    mixer->node.transport.set_handler<pb::RecoverRoomRequest>([](const auto&) {
      return make_ready_future<Result<pb::RoomState>>(Error{ErrorCode::kNoCapacity, "full"});
    });
  }
  mixers[room.primary()]->room_seats.clear();
  const size_t read_count = count_reads(cluster::kRoomPrefix);
  EXPECT_EQ(world.wait_for(send_request(get_origin(10), request, 5s))->status, 503);
  EXPECT_THAT(count_reads(cluster::kRoomPrefix) - read_count,
              testing::AllOf(testing::Ge(4), testing::Le(12)));
}

TEST_F(ManyCoordinatorsTest, RestartedCoordinatorDoesNotWaitForIndexersOfAnEarlierRelease) {
  const std::string target = "/v1/rooms/" + format_room_id(create_room().room_id()) + "/tickets";
  for (const std::string& origin : origins) {
    coordinators[origin]->node.transport.set_handler<pb::EtcdConfirmationRequest>([](const auto&) {
      return make_ready_future<Result<pb::Empty>>(Error{ErrorCode::kUnavailable, "no handler"});
    });
  }
  ASSERT_TRUE(
      world.wait_for(register_older_coordinator(coordinators[origins[0]]->node.key_value_store)));
  for (size_t index = 10; index < 15; ++index) restart_coordinator(get_origin(index));
  world.run_for(500ms);
  for (size_t index = 10; index < 15; ++index)
    EXPECT_EQ(world.wait_for(send_post(index, target, R"({"user_id": "ana"})"))->status, 201);
}

TEST_F(ManyCoordinatorsTest, IndexersKeepTheirRolesWhenEveryLeaseExpires) {
  ASSERT_EQ(count_indexers(), origins.size());
  std::vector<simulator::Network::PartitionId> partition_ids;
  partition_ids.reserve(kCoordinatorCount);
  for (size_t index = 0; index < kCoordinatorCount; ++index)
    partition_ids.push_back(cut_from_etcd(get_origin(index)));
  world.run_for(10s);
  // The indexers register last.
  for (; !partition_ids.empty(); partition_ids.pop_back()) {
    simulation.network.heal_partition(partition_ids.back());
    world.run_for(5ms);
  }
  world.run_for(5s);
  EXPECT_EQ(count_indexers(), origins.size());
  EXPECT_EQ(call_api("GET", "/v1/rooms").status, 200);
}

TEST_F(ManyCoordinatorsTest, AbandonedCommandIsAnsweredButNotRepeated) {
  const api::Room room = create_room();
  TestMixer& primary = *mixers[room.primary()];
  primary.command_error = {ErrorCode::kUnavailable, "etcd is unavailable"};
  http::Request request{"POST",
                        "/v1/rooms/" + format_room_id(room.room_id()) + "/commands",
                        {{"authorization", "Bearer " + kTestApiKey}},
                        R"({"kind": "pause"})"};
  request.is_abandoned = [] { return true; };
  EXPECT_EQ(world.wait_for(send_request(get_origin(10), request, 5s))->status, 503);
  EXPECT_EQ(primary.received_commands.size(), 1);
  primary.command_error.reset();
  simulation.etcd.set_commit_delay(300ms);
  EXPECT_EQ(world.wait_for(send_request(get_origin(10), request, 5s))->status, 200);
  primary.command_error = {ErrorCode::kUnavailable, "etcd is unavailable"};
  request.body = R"({"kind": "leave", "user_id": "ana"})";
  const auto reply = send_request(get_origin(10), request, 5s);
  world.run_for(200ms);
  primary.command_error.reset();
  EXPECT_EQ(world.wait_for(reply)->status, 200);
}

}  // namespace
}  // namespace cuckoo::coordinator
