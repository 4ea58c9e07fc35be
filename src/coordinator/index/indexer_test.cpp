#include "coordinator/test_cluster.h"

namespace cuckoo::coordinator {
namespace {

const std::string kDelegatingOrigin = "coordinator-4";

/// Three indexers, and two later coordinators that delegate to them.
class IndexerTest : public ClusterTest {
 protected:
  IndexerTest() {
    start_mixers({80});
    for (const char* origin : {"coordinator-3", "coordinator-4"}) {
      restart_coordinator(origin);
      world.run_for(1s);
    }
  }

  std::vector<std::string> list_indexers() {
    std::vector<std::string> indexers;
    for (const auto& [origin, coordinator] : coordinators) {
      Metrics metrics;
      coordinator->service->collect_metrics(metrics);
      if (std::ranges::find(metrics, "cuckoo_coordinator_indexer", &Metrics::value_type::name)
              ->value == 1)
        indexers.push_back(origin);
    }
    return indexers;
  }

  api_client::ApiClient delegating_client{
      app, world.get_random(), *this, {kDelegatingOrigin}, kTestApiKey};
};

TEST_F(IndexerTest, OnlyThreeCoordinatorsWatchTheRoomsAndPollTheMixers) {
  for (int index = 5; index < 30; ++index)
    restart_coordinator("coordinator-" + std::to_string(index));
  world.run_for(2s);
  EXPECT_EQ(list_indexers(), origins);
  EXPECT_TRUE(coordinators[kDelegatingOrigin]->service->is_ready());
  EXPECT_EQ(simulation.etcd.count_watches(kDelegatingOrigin) + 2,
            simulation.etcd.count_watches(origins[0]));
  size_t& poll_count = mixers["mixer-0"]->load_request_count = 0;
  world.run_for(10s);
  EXPECT_NEAR(poll_count, 3 * 40, 10);
}

TEST_F(IndexerTest, DelegatingCoordinatorAnswersTheIndexRoutes) {
  const auto events = delegating_client.list_events("", 20);
  world.run_for(10s);
  const RoomId room_id = create_room().room_id();
  EXPECT_EQ(world.wait_for(events, 200ms)->events(0).room_id(), room_id);
  EXPECT_EQ(world.wait_for(delegating_client.get_status())->room_count(), 1);
  http::Request request{.target = "/v1/rooms"};
  EXPECT_EQ(world.wait_for(send_request(kDelegatingOrigin, request, 1s))->status, 401);
  request.headers["authorization"] = "Bearer " + kTestApiKey;
  EXPECT_THAT(world.wait_for(send_request(kDelegatingOrigin, request, 1s))->body,
              testing::HasSubstr(format_room_id(room_id)));
}

TEST_F(IndexerTest, DelegatedCommandFollowsASilentFailover) {
  pb::RecoverRoomRequest takeover;
  takeover.set_room_id(create_room().room_id());
  start_mixers({80});
  mixers["mixer-0"]->node.process.kill();
  const auto reply =
      delegating_client.send_command(takeover.room_id(), make_command(pb::COMMAND_PAUSE));
  world.run_for(150ms);
  ASSERT_TRUE(world.wait_for(mixers["mixer-1"]->recover_room(takeover)));
  EXPECT_EQ(world.wait_for(reply, 150ms)->sequence(), 1);
}

TEST_F(IndexerTest, SilentIndexersDelayACommandBriefly) {
  const RoomId room_id = create_room().room_id();
  const std::array<Duration, 3> timeouts = {100ms, 150ms, 450ms};
  for (size_t index = 0; index < origins.size(); ++index) {
    coordinators[origins[index]]->node.process.pause();
    EXPECT_TRUE(
        world.wait_for(delegating_client.send_command(room_id, make_command(pb::COMMAND_PAUSE)),
                       timeouts.at(index)));
  }
  world.run_for(2s);
  EXPECT_TRUE(world.wait_for(delegating_client.create_room({}), 50ms));
}

TEST_F(IndexerTest, ErasureAtASilentIndexerHasAnUnknownOutcome) {
  for (const std::string& origin : origins) coordinators[origin]->node.process.pause();
  const http::Headers headers = {{"authorization", "Bearer " + kTestApiKey}};
  const auto erasure = send_request(kDelegatingOrigin, {"DELETE", "/v1/users/ana", headers}, 70s);
  const auto listing = send_request(kDelegatingOrigin, {"GET", "/v1/rooms", headers}, 70s);
  EXPECT_EQ(api::parse_error_response(*world.wait_for(erasure, 70s)).code,
            ErrorCode::kUnknownOutcome);
  EXPECT_EQ(api::parse_error_response(*world.wait_for(listing)).code, ErrorCode::kUnavailable);
}

TEST_F(IndexerTest, CursorSurvivesTheReplacementOfEveryIndexer) {
  const std::string cursor = world.wait_for(delegating_client.list_events("", 0))->cursor();
  create_room();
  for (const std::string& origin : origins) {
    restart_coordinator(origin);
    world.run_for(2s);
  }
  EXPECT_THAT(list_indexers(), testing::ElementsAre(origins[0], "coordinator-3", "coordinator-4"));
  EXPECT_EQ(world.wait_for(delegating_client.list_events(cursor, 0))->events_size(), 1);
}

TEST_F(IndexerTest, RestartedIndexerIsReadyOnlyOnceItsSuccessorHasTheEvents) {
  const std::string cursor = world.wait_for(delegating_client.list_events("", 0))->cursor();
  create_room();
  roll_coordinators();
  world.run_for(2s);
  const auto page = world.wait_for(delegating_client.list_events(cursor, 0));
  ASSERT_TRUE(page) << page.error().message;
  EXPECT_EQ(page->events_size(), 1);
}

TEST_F(IndexerTest, CopiedLoadsShowFreedSeats) {
  start_mixers(std::vector<uint32_t>(20, 0));
  while (world.wait_for(delegating_client.create_room({}))) world.run_for(100ms);
  world.run_for(1s);
  mixers["mixer-7"]->seat_capacity = 80;
  world.run_for(1s);
  EXPECT_EQ(world.wait_for(delegating_client.create_room({}))->primary(), "mixer-7");
}

}  // namespace
}  // namespace cuckoo::coordinator
