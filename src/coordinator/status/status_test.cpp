#include "coordinator/test_cluster.h"
#include "coordinator/test_store.h"
#include "store/client/placement_map.h"

namespace cuckoo::coordinator {
namespace {

class StatusTest : public ClusterTest {
 protected:
  StatusTest() { start_mixers({12, 12}); }

  api::ClusterStatus get_status() {
    api::ClusterStatus status;
    EXPECT_TRUE(
        api::parse_json(call_api("GET", "/v1/status").body, api::UnknownFields::kReject, status));
    return status;
  }

  std::string get_state(const std::string& node_id) {
    const api::ClusterStatus status = get_status();
    const auto node = std::ranges::find(status.nodes(), node_id, &api::Node::id);
    return node == status.nodes().end() ? "absent" : api::format_enum(node->state());
  }

  void restart_coordinators() {
    for (const std::string& origin : origins) restart_coordinator(origin);
    world.run_for(2s);
  }
};

TEST_F(StatusTest, DeadNodeIsDownUntilItReturnsOrIsRetired) {
  EXPECT_EQ(call_api("DELETE", "/v1/nodes/mixer-0").status, 409);
  EXPECT_EQ(call_api("DELETE", "/v1/nodes/mixer-9").status, 404);
  mixers.clear();
  world.run_for(8s);
  restart_coordinators();
  EXPECT_EQ(get_state("mixer-0"), "down");
  EXPECT_EQ(get_state("mixer-1"), "down");
  EXPECT_EQ(get_status().refusal_reason(), "no mixer answers");

  EXPECT_EQ(call_api("DELETE", "/v1/nodes/mixer-0").status, 200);
  EXPECT_EQ(get_state("mixer-0"), "absent");
  restart_mixer("mixer-1");
  restart_coordinators();
  EXPECT_EQ(get_state("mixer-0"), "absent");
  EXPECT_EQ(get_state("mixer-1"), "up");
}

TEST_F(StatusTest, FrozenCoordinatorIsMarkedWithinTwoSeconds) {
  coordinators[origins[1]]->node.process.pause();
  world.run_for(2100ms);
  EXPECT_EQ(get_state(origins[1]), "unreachable");
  EXPECT_EQ(get_state(origins[2]), "up");
  world.run_for(5s);
  EXPECT_EQ(get_state(origins[1]), "down");
  coordinators[origins[1]]->node.process.resume();
  world.run_for(3s);
  EXPECT_EQ(get_state(origins[1]), "up");
}

TEST_F(StatusTest, RestartedNodeIsNotUpOnItsPredecessorsRegistration) {
  cut_from_etcd(origins[1]);
  restart_coordinator(origins[1]);
  world.run_for(2100ms);
  EXPECT_EQ(get_state(origins[1]), "unreachable");
}

TEST_F(StatusTest, RoomWithoutMixersIsUnreachable) {
  const RoomId room_id = create_room().room_id();
  world.run_for(1s);
  const auto check_room = [&](bool is_reachable) {
    EXPECT_EQ(world.wait_for(client.get_room(room_id))->is_reachable(), is_reachable);
    EXPECT_EQ(world.wait_for(client.list_rooms())->at(0).is_reachable(), is_reachable);
    EXPECT_EQ(get_status().unreachable_room_count(), is_reachable ? 0 : 1);
  };
  check_room(true);
  mixers.clear();
  for (const Duration delay : {2s, 20s}) {
    world.run_for(delay);
    check_room(false);
  }
}

TEST_F(StatusTest, NamesWhyRoomsAreRefused) {
  create_room();
  world.run_for(1s);
  EXPECT_EQ(get_status().refusal_reason(), "");
  create_room();
  world.run_for(1s);
  EXPECT_TRUE(world.wait_for(client.create_room({})).has_error(ErrorCode::kNoCapacity));
  EXPECT_EQ(get_status().refusal_reason(), "the cluster is full for rooms of over 4 seats");
  for (const auto& [node_id, mixer] : mixers) mixer->seat_capacity = 8;
  world.run_for(1s);
  EXPECT_EQ(get_status().refusal_reason(), "the cluster is full");
}

TEST_F(StatusTest, NamesTheSeatsThatAreKeptForAnotherMixersExcess) {
  mixers["mixer-0"]->room_seats[1] = 20;
  world.run_for(2s);
  EXPECT_TRUE(world.wait_for(client.create_room({})).has_error(ErrorCode::kNoCapacity));
  EXPECT_THAT(get_status().refusal_reason(), testing::HasSubstr("above their capacity"));
}

TEST_F(StatusTest, IsStaleWithoutEtcd) {
  EXPECT_FALSE(get_status().is_stale());
  simulation.etcd.kill_all_members();
  world.run_for(2s);
  EXPECT_TRUE(get_status().is_stale());
}

TEST_F(StatusTest, TakeoverCountOutlivesMixersAndCoordinators) {
  mixers["mixer-0"]->takeover_count = 7;
  mixers["mixer-1"]->takeover_count = 6;
  world.run_for(2s);
  EXPECT_EQ(get_status().takeover_count(), 13);
  mixers["mixer-1"]->node.process.pause();
  restart_mixer("mixer-0");
  world.run_for(10s);
  restart_coordinators();
  EXPECT_EQ(get_status().takeover_count(), 13);
  mixers["mixer-0"]->takeover_count = 2;
  mixers["mixer-1"]->node.process.resume();
  world.run_for(5s);
  EXPECT_EQ(get_status().takeover_count(), 15);
  const auto read_revision = [&] {
    auto& store = mixers["mixer-0"]->node.key_value_store;
    return world.wait_for(store.get(cluster::kTakeoverTotalsKey))->revision;
  };
  const cluster::Revision revision = read_revision();
  world.run_for(5s);
  EXPECT_EQ(read_revision(), revision);
}

TEST_F(StatusTest, RefusalReasonNamesAnOverloadedCoordinator) {
  start_mixers({8000});
  std::vector<std::string> paths;
  while (paths.size() < 300)
    paths.push_back("/v1/rooms/" + format_room_id(create_room().room_id()) + "/commands");
  for (const auto& [node_id, mixer] : mixers)
    mixer->command_error = Error{ErrorCode::kUnavailable, "the command has to be retried"};
  const http::Headers headers{{"authorization", "Bearer " + kTestApiKey}};
  for (size_t index = 0; index < 3000; ++index, world.run_for(1ms))
    send_request(origins[0], {"POST", paths[index % paths.size()], headers, R"({"kind":"play"})"},
                 5s);
  ASSERT_EQ(call_api("POST", "/v1/rooms").status, 503);
  EXPECT_EQ(get_status().refusal_reason(), "coordinator-0 is overloaded");
  world.run_for(5s);
  EXPECT_EQ(get_status().refusal_reason(), "");
}

TEST_F(StatusTest, CountsAreAbsentWhileTheyAreNotKnown) {
  mixers["mixer-0"]->takeover_count = 7;
  world.run_for(2s);
  ASSERT_EQ(get_status().takeover_count(), 7);
  simulation.etcd.kill_all_members();
  world.run_for(2s);
  EXPECT_FALSE(get_status().has_takeover_count());
  restart_coordinators();
  const api::ClusterStatus status = get_status();
  EXPECT_TRUE(status.is_stale());
  EXPECT_FALSE(status.has_takeover_count() || status.has_room_count() || status.has_incarnation());
  simulation.etcd.restart_all_members();
  world.run_for(5s);
  EXPECT_EQ(get_status().takeover_count(), 7);
}

TEST_F(StatusTest, CountAndDeadNodesBelongToOneIncarnation) {
  mixers["mixer-0"]->takeover_count = 7;
  world.run_for(2s);
  EXPECT_EQ(get_status().incarnation(), 1);
  mixers.erase("mixer-0");
  simulation.etcd.lose_all_data();
  restart_coordinator(origins[1]);
  world.run_for(10s);
  EXPECT_FALSE(get_status().has_takeover_count());
  EXPECT_THAT(get_status().required_action(), testing::HasSubstr("`cuckoo cluster recover`"));
  simulation.start_new_incarnation();
  world.run_for(10s);
  const api::ClusterStatus status = get_status();
  EXPECT_EQ(status.incarnation(), 2);
  EXPECT_TRUE(status.has_takeover_count() && status.takeover_count() == 0);
  EXPECT_FALSE(status.has_required_action());
  EXPECT_EQ(get_state("mixer-0"), "absent");
}

TEST_F(StatusTest, RequestsToAClusterWithoutARecordNameBothCommands) {
  mixers.clear();
  coordinators.clear();
  simulation.etcd.lose_all_data();
  restart_coordinators();
  world.run_for(5s);
  for (const char* method : {"GET", "POST"}) {
    const http::Response response = call_api(method, "/v1/rooms");
    EXPECT_EQ(response.status, 503);
    EXPECT_THAT(response.body, testing::HasSubstr("`cuckoo cluster init`"));
    EXPECT_THAT(response.body, testing::HasSubstr("`cuckoo cluster recover`"));
  }
}

TEST_F(StatusTest, NamesEtcdWhileItsWritesFailOrAreTooSlow) {
  for (const Duration commit_delay : {900ms, 5000ms}) {
    simulation.etcd.set_commit_delay(commit_delay);
    world.run_for(10s);
    EXPECT_EQ(call_api("POST", "/v1/rooms").status, 503);
    EXPECT_THAT(get_status().refusal_reason(), testing::HasSubstr("etcd"));
    simulation.etcd.set_commit_delay(0s);
    world.run_for(40s);
    EXPECT_EQ(get_status().refusal_reason(), "");
  }
}

class StoreStatusTest : public StatusTest {
 protected:
  ~StoreStatusTest() override { host.node.process.kill(); }

  http::Response send_to_host(const std::string& method, const std::string& target) {
    return world.wait_for(coordinator->handle_request(
        {method, target, {{"authorization", "Bearer " + kTestApiKey}}}));
  }

  /// Only an indexer answers for the status itself. Returns the origin that is now free.
  std::string stop_indexer() {
    coordinators.erase(origins[0]);
    return origins[0];
  }

  TestNode host{simulation, stop_indexer(), pb::NODE_ROLE_COORDINATOR};
  FaultInjectingStore store{host.node.key_value_store};
  const std::unique_ptr<Coordinator> coordinator = create_coordinator(
      {host.node.process, host.node.random, host.node.transport, store, host.node.key_value_store},
      host.directory, {.api_keys = {kTestApiKey}});
};

TEST_F(StoreStatusTest, IsStaleWhileTheStoresStatesCannotBeRead) {
  for (const bool fails_ranges : {false, true}) {
    store.fails_ranges = fails_ranges;
    world.run_for(5s);
    const http::Response response = send_to_host("GET", "/v1/status");
    EXPECT_EQ(response.body.find(R"("is_stale":true)") != std::string::npos, fails_ranges);
  }
}

TEST_F(StoreStatusTest, RetiredStoreIsAbsentEvenIfTheNextReadOfTheStatesFails) {
  pb::PlacementMap map;
  for (const char* node_id : {"store-0", "store-1", "store-2", "store-3"}) {
    pb::PlacedStore& placed_store = *map.add_stores();
    placed_store.set_node_id(node_id);
    placed_store.set_weight(1);
  }
  for (size_t count = 0; count < cuckoo::store::kGroupCount; ++count) {
    pb::PlacementGroup& group = *map.add_groups();
    for (const uint32_t index : {0, 1, 2}) group.add_store_indexes(index);
  }
  const auto write_map = [&] {
    ASSERT_TRUE(world.wait_for(
        store.commit({.puts = {{cluster::kPlacementKey, map.SerializeAsString()}}})));
  };
  write_map();
  world.run_for(5s);
  EXPECT_THAT(send_to_host("GET", "/v1/status").body, testing::HasSubstr("store-3"));

  map.mutable_stores(3)->set_is_draining(true);
  write_map();
  ASSERT_EQ(send_to_host("DELETE", "/v1/nodes/store-3").status, 200);
  store.fails_ranges = true;
  EXPECT_THAT(send_to_host("GET", "/v1/status").body, testing::Not(testing::HasSubstr("store-3")));
}

}  // namespace
}  // namespace cuckoo::coordinator
