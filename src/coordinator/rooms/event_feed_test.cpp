#include <gtest/gtest-spi.h>

#include "coordinator/rooms/room_events.h"
#include "coordinator/test_cluster.h"

namespace cuckoo::coordinator {
namespace {

using testing::ElementsAre;

template <typename Events>
std::vector<std::string> describe_events(const Events& events) {
  std::vector<std::string> descriptions;
  descriptions.reserve(events.size());
  for (const api::Event& event : events) {
    descriptions.push_back(api::format_enum(event.type()) +
                           (event.has_take_id() ? event.take_id().substr(16) : ""));
  }
  return descriptions;
}

class EventFeedTest : public ClusterTest {
 protected:
  EventFeedTest() { start_mixers({800}); }

  Result<api::EventPage> read_events(const std::string& origin, const std::string& cursor) {
    return world.wait_for(
        api_client::ApiClient(app, world.get_random(), *this, {origin}, kTestApiKey)
            .list_events(cursor, 0));
  }
  std::string get_cursor() { return read_events(origins[0], "")->cursor(); }

  /// Afterwards only the indexers have the events so far.
  void compact_etcd() {
    simulator::KeySpace& key_space = simulation.etcd.get_key_space();
    key_space.compact_history(key_space.get_revision());
  }

  void expect_event_count(const std::string& cursor, int expected_count) {
    for (const std::string& origin : origins) {
      const Result<api::EventPage> page = read_events(origin, cursor);
      ASSERT_TRUE(page) << origin << ": " << page.error().message;
      EXPECT_EQ(page->events_size(), expected_count) << origin;
    }
  }
};

TEST_F(EventFeedTest, ReaderWaitsForTheNextEvent) {
  const auto reply = client.list_events(get_cursor(), 20);
  world.run_for(10s);
  EXPECT_FALSE(reply.is_ready());
  create_room();
  const Result<api::EventPage> page = world.wait_for(reply, 200ms);
  EXPECT_THAT(describe_events(page->events()), ElementsAre("room_created"));
  EXPECT_EQ(world.wait_for(client.list_events(page->cursor(), 2))->events_size(), 0);
}

TEST_F(EventFeedTest, CursorSurvivesARollingRestart) {
  const std::string cursor = get_cursor();
  create_room();
  for (const std::string& origin : origins) {
    restart_coordinator(origin);
    world.run_for(2s);
  }
  for (const std::string& origin : origins) {
    EXPECT_THAT(describe_events(read_events(origin, cursor)->events()),
                ElementsAre("room_created"));
  }
}

TEST_F(EventFeedTest, ErasureRemovesOnlyThatUserIdFromEveryFeed) {
  const std::string cursor = get_cursor();
  const RoomId room_id = create_room().room_id();
  for (const char* user_id : {"ana", "anabel"}) {
    pb::Command command = make_command(pb::COMMAND_REMOVE);
    command.set_user_id(user_id);
    ASSERT_TRUE(world.wait_for(client.send_command(room_id, command)));
  }
  const auto list_user_ids = [&](const std::string& origin) {
    std::vector<std::string> user_ids;
    const Result<api::EventPage> page = read_events(origin, cursor);
    for (const api::Event& event : page->events()) user_ids.push_back(event.command().user_id());
    return user_ids;
  };
  EXPECT_THAT(list_user_ids(origins[0]), ElementsAre("", "ana", "anabel"));
  // This coordinator misses the erasure, and another starts while it still has the id.
  const auto partition =
      simulation.network.add_partition({origins[1]}, {"etcd-0", "etcd-1", "etcd-2"});
  // The last step of an erasure. The steps before it need stores, which this cluster lacks.
  for (const char* value : {"ana", ""})
    ASSERT_TRUE(simulation.etcd.get_key_space().commit({.puts = {{cluster::kErasureKey, value}}}));
  restart_coordinator(origins[2]);
  world.run_for(100s);
  simulation.network.heal_partition(partition);
  world.run_for(20s);
  for (const std::string& origin : origins)
    EXPECT_THAT(list_user_ids(origin), ElementsAre("", "", "anabel")) << origin;
}

TEST_F(EventFeedTest, EventsSkippedDuringAPartitionAreCopied) {
  const std::string cursor = get_cursor();
  const auto partition =
      simulation.network.add_partition({origins[0]}, {"etcd-0", "etcd-1", "etcd-2"});
  create_room();
  world.run_for(100s);
  EXPECT_EQ(read_events(origins[0], cursor).error().code, ErrorCode::kUnavailable);
  create_room();
  simulation.network.heal_partition(partition);
  world.run_for(10s);
  EXPECT_EQ(read_events(origins[0], cursor)->events_size(), 2);
}

TEST_F(EventFeedTest, LostEventsAndForeignCursorsAreErrors) {
  const std::string cursor = get_cursor();
  create_room();
  for (const std::string& origin : origins) restart_coordinator(origin);
  world.run_for(3s);
  EXPECT_EQ(read_events(origins[0], cursor).error().code, ErrorCode::kConflict);
  EXPECT_EQ(read_events(origins[0], "99999").error().code, ErrorCode::kConflict);
}

TEST_F(EventFeedTest, CursorSurvivesAnEtcdRestartAfterAQuietPeriod) {
  const std::string cursor = get_cursor();
  create_room();
  start_mixers({8});
  world.run_for(100s);
  simulation.etcd.kill_all_members();
  simulation.etcd.restart_all_members();
  world.run_for(10s);
  expect_event_count(cursor, 1);
}

TEST_F(EventFeedTest, CursorSurvivesRestartsThatWaitOnlyForReadiness) {
  const std::string cursor = get_cursor();
  create_room();
  roll_coordinators();
  world.run_for(2s);
  expect_event_count(cursor, 1);
}

TEST_F(EventFeedTest, EventsAreNotCopiedFromAnIndexerThatIsBehind) {
  for (Duration overlap = 0ms; overlap < 300ms; overlap += 10ms) {
    const std::string cursor = get_cursor();
    const auto partition = cut_from_etcd(origins[0]);
    world.run_for(1s);
    ASSERT_TRUE(world.wait_for(
        client.send_command(create_room().room_id(), make_command(pb::COMMAND_CLOSE))));
    world.run_for(500ms);
    restart_coordinator(origins[1]);
    world.run_for(overlap);
    simulation.network.heal_partition(partition);
    world.run_for(10s);
    expect_event_count(cursor, 2);
  }
}

TEST_F(EventFeedTest, EventsAreCopiedFromAnIndexerThatReturnsLate) {
  const std::string cursor = get_cursor();
  create_room();
  world.run_for(1s);
  coordinators[origins[2]]->node.process.pause();
  restart_coordinator(origins[0]);
  restart_coordinator(origins[1]);
  world.run_for(14s);
  coordinators[origins[2]]->node.process.resume();
  world.run_for(10s);
  expect_event_count(cursor, 1);
}

TEST_F(EventFeedTest, CursorIsNoConflictWhileAPausedIndexerCanReturnWithItsEvents) {
  const std::string cursor = get_cursor();
  create_room();
  compact_etcd();
  world.run_for(1s);
  simulator::Process& source = coordinators[origins[2]]->node.process;
  source.pause();
  restart_coordinator(origins[0]);
  restart_coordinator(origins[1]);
  for (int second = 0; second < 16; ++second) {
    world.run_for(1s);
    EXPECT_EQ(call_api("GET", "/v1/events?cursor=" + cursor).status, 503) << second;
  }
  EXPECT_TRUE(coordinators[origins[0]]->service->is_ready());
  source.resume();
  world.run_for(5s);
  expect_event_count(cursor, 1);
}

TEST_F(EventFeedTest, EventsThatEtcdRetainsAreServedWhileTheLastIndexerIsPaused) {
  const std::string cursor = get_cursor();
  create_room();
  world.run_for(1s);
  simulator::Process& source = coordinators[origins[2]]->node.process;
  source.pause();
  restart_coordinator(origins[0]);
  restart_coordinator(origins[1]);
  for (int second = 0; second < 16; ++second) {
    world.run_for(1s);
    const Result<api::EventPage> page = read_events(origins[0], cursor);
    EXPECT_TRUE(page ? page->events_size() == 1 : page.has_error(ErrorCode::kUnavailable))
        << second;
  }
  EXPECT_TRUE(read_events(origins[0], cursor));
  EXPECT_TRUE(coordinators[origins[0]]->service->is_ready());
  source.resume();
  world.run_for(5s);
  expect_event_count(cursor, 1);
}

TEST_F(EventFeedTest, EventsThatEtcdRetainsAreServedOnceTheLastIndexerIsRetiredOrLongAbsent) {
  for (const bool is_retired : {true, false}) {
    restart_coordinator(origins[2]);
    world.run_for(3s);
    const std::string cursor = get_cursor();
    const auto count_events = [&] {
      const Result<api::EventPage> page = read_events(origins[0], cursor);
      return page ? page->events_size() : -1;
    };
    create_room();
    coordinators[origins[2]]->node.process.kill();
    restart_coordinator(origins[0]);
    restart_coordinator(origins[1]);
    world.run_for(10s);
    EXPECT_EQ(count_events(), 1);
    if (is_retired) {
      ASSERT_EQ(call_api("DELETE", "/v1/nodes/" + origins[2]).status, 200);
    }
    world.run_for(is_retired ? 1s : 180s);
    EXPECT_EQ(count_events(), 1);
  }
}

TEST_F(EventFeedTest, CursorIsAConflictOnceTheLastIndexerIsRetiredOrLongAbsent) {
  for (const bool is_retired : {true, false}) {
    restart_coordinator(origins[2]);
    world.run_for(3s);
    const std::string path = "/v1/events?cursor=" + get_cursor();
    create_room();
    compact_etcd();
    coordinators[origins[2]]->node.process.kill();
    restart_coordinator(origins[0]);
    restart_coordinator(origins[1]);
    world.run_for(10s);
    EXPECT_EQ(call_api("GET", path).status, 503);
    if (is_retired) {
      ASSERT_EQ(call_api("DELETE", "/v1/nodes/" + origins[2]).status, 200);
    }
    world.run_for(is_retired ? 1s : 180s);
    EXPECT_EQ(call_api("GET", path).status, 409);
  }
}

TEST_F(EventFeedTest, EventsAreCopiedFromAnIndexerThatLackedThemAtFirst) {
  const std::string cursor = get_cursor();
  create_room();
  world.run_for(1s);
  simulation.network.add_partition({origins[0]}, {origins[2]});
  const auto partition = simulation.network.add_partition({origins[1]}, {origins[2]});
  restart_coordinator(origins[0]);
  restart_coordinator(origins[1]);
  world.run_for(5s);
  simulation.network.heal_partition(partition);
  world.run_for(5s);
  ASSERT_TRUE(read_events(origins[1], cursor));
  coordinators[origins[2]]->node.process.kill();
  world.run_for(10s);
  EXPECT_EQ(call_api("GET", "/v1/events?cursor=" + cursor).status, 200);
}

TEST_F(EventFeedTest, CursorSurvivesTheReplacementOfAllIndexers) {
  const std::string cursor = get_cursor();
  create_room();
  for (const std::string& origin : origins) restart_coordinator("new-" + origin);
  world.run_for(3s);
  for (const std::string& origin : origins) {
    world.wait_for(coordinators[origin]->service->drain(), 10s);
    coordinators[origin]->node.process.kill();
  }
  for (const std::string& origin : origins) {
    const Result<api::EventPage> page = read_events("new-" + origin, cursor);
    ASSERT_TRUE(page) << origin << ": " << page.error().message;
    EXPECT_EQ(page->events_size(), 1) << origin;
  }
}

TEST_F(EventFeedTest, DrainEndsWithoutASuccessorOrWithoutEtcd) {
  cut_from_etcd(origins[0]);
  world.wait_for(coordinators[origins[0]]->service->drain(), 2s);
  const std::array drains = {coordinators[origins[1]]->service->drain(),
                             coordinators[origins[2]]->service->drain()};
  world.run_for(8s);
  for (const Future<>& drain : drains) EXPECT_TRUE(drain.is_ready());
}

TEST_F(EventFeedTest, IndexersCompactTheHistoryAndKeepItWhileAllAreCutFromEtcd) {
  simulation.etcd.disable_auto_compaction();
  simulator::KeySpace& key_space = simulation.etcd.get_key_space();
  const std::string cursor = get_cursor();
  const cluster::Revision first_revision = key_space.get_revision();
  create_room();
  world.run_for(200s);
  EXPECT_FALSE(key_space.get_changes("", first_revision));
  const auto partition = simulation.network.add_partition({origins.begin(), origins.end()},
                                                          {"etcd-0", "etcd-1", "etcd-2"});
  for (int second = 0; second < 600; ++second, world.run_for(1s))
    ASSERT_TRUE(key_space.commit({.puts = {{"report", ""}}}));
  simulation.network.heal_partition(partition);
  world.run_for(10s);
  expect_event_count(cursor, 1);
}

// Expected failure (LOSS-27): etcd's own compaction, after an hour as packaged, discards the
// events.
TEST_F(EventFeedTest, CursorIsLostIfAllIndexersAreCutFromEtcdBeyondItsRetention) {
  const std::string cursor = get_cursor();
  create_room();
  const auto partition = simulation.network.add_partition({origins.begin(), origins.end()},
                                                          {"etcd-0", "etcd-1", "etcd-2"});
  world.run_for(100s);
  simulation.network.heal_partition(partition);
  world.run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(read_events(origins[0], cursor)) << "LOSS-27", "LOSS-27");
}

TEST_F(EventFeedTest, CursorSurvivesIfASuccessorCompactsWhileAllIndexersAreCutOff) {
  simulation.etcd.disable_auto_compaction();
  restart_coordinator("spare");
  world.run_for(3s);
  const std::string cursor = get_cursor();
  const RoomId room_id = create_room().room_id();
  for (const char* user_id : {"ana", "ben"}) {
    pb::Command command = make_command(pb::COMMAND_REMOVE);
    command.set_user_id(user_id);
    ASSERT_TRUE(world.wait_for(client.send_command(room_id, command)));
  }
  world.run_for(200s);
  const std::string recent_cursor = get_cursor();
  world.run_for(20s);
  simulator::KeySpace& key_space = simulation.etcd.get_key_space();
  const auto partition = simulation.network.add_partition({origins.begin(), origins.end()},
                                                          {"spare", "etcd-0", "etcd-1", "etcd-2"});
  // This event and the erasure precede the successor's start.
  const std::string key = cluster::get_revision_key({room_id, 1}, 2);
  ASSERT_TRUE(key_space.commit({.puts = {{key}, {cluster::kErasureKey, "ana"}}}));
  const auto cut_revision = key_space.commit({.puts = {{cluster::kErasureKey}}, .deletes = {key}});
  world.run_for(200s);
  EXPECT_FALSE(key_space.get_changes("", *cut_revision));
  const Result<api::EventPage> recent_page = read_events("spare", recent_cursor);
  ASSERT_TRUE(recent_page) << recent_page.error().message;
  EXPECT_THAT(describe_events(recent_page->events()), ElementsAre("take_revised-1"));

  simulation.network.heal_partition(partition);
  world.run_for(10s);
  for (const auto& [origin, coordinator] : coordinators) {
    const Result<api::EventPage> page = read_events(origin, cursor);
    ASSERT_TRUE(page) << origin << ": " << page.error().message;
    ASSERT_THAT(describe_events(page->events()),
                ElementsAre("room_created", "member_removed", "member_removed", "take_revised-1"));
    EXPECT_EQ(page->events(1).command().user_id(), "");
    EXPECT_EQ(page->events(2).command().user_id(), "ben");
  }
}

TEST_F(EventFeedTest, CursorSurvivesRestartsOfOneIndexerWhileTheOthersAreCutFromEtcd) {
  simulation.etcd.disable_auto_compaction();
  for (const std::vector<Duration>& uptimes : {std::vector<Duration>{0s}, {50s}, {10s, 67s}}) {
    world.run_for(70s);
    const std::string cursor = get_cursor();
    create_room();
    world.run_for(1s);
    const auto partition =
        simulation.network.add_partition({origins[0], origins[1]}, {"etcd-0", "etcd-1", "etcd-2"});
    for (const Duration uptime : uptimes) {
      world.run_for(uptime);
      coordinators[origins[2]]->node.process.kill();
      world.run_for(1s);
      restart_coordinator(origins[2]);
    }
    world.run_for(140s);
    simulation.network.heal_partition(partition);
    world.run_for(10s);
    expect_event_count(cursor, 1);
  }
}

TEST_F(EventFeedTest, IndexersThatAreCutFromEtcdKeepTheEventsOfOneThatRestartsAfterCompacting) {
  simulation.etcd.disable_auto_compaction();
  simulator::KeySpace& key_space = simulation.etcd.get_key_space();
  const std::string cursor = get_cursor();
  const RoomId room_id = create_room().room_id();
  api_client::ApiClient last_client(app, world.get_random(), *this, {origins[2]}, kTestApiKey);
  const auto remove_user = [&](const char* user_id) {
    pb::Command command = make_command(pb::COMMAND_REMOVE);
    command.set_user_id(user_id);
    ASSERT_TRUE(world.wait_for(last_client.send_command(room_id, command)));
  };
  remove_user("ana");
  world.run_for(1s);
  const auto partition =
      simulation.network.add_partition({origins[0], origins[1]}, {"etcd-0", "etcd-1", "etcd-2"});
  remove_user("ana");
  remove_user("ben");
  for (const char* value : {"ana", ""})
    ASSERT_TRUE(key_space.commit({.puts = {{cluster::kErasureKey, value}}}));
  remove_user("ana");
  const cluster::Revision last_event_revision = key_space.get_revision();
  world.run_for(200s);
  ASSERT_FALSE(key_space.get_changes("", last_event_revision));
  restart_coordinator(origins[2]);
  world.run_for(10s);
  simulation.network.heal_partition(partition);
  world.run_for(10s);
  for (const std::string& origin : origins) {
    const Result<api::EventPage> page = read_events(origin, cursor);
    ASSERT_TRUE(page) << origin << ": " << page.error().message;
    std::vector<std::string> user_ids;
    for (const api::Event& event : page->events()) user_ids.push_back(event.command().user_id());
    EXPECT_THAT(user_ids, ElementsAre("", "", "", "ben", "ana")) << origin;
  }
}

TEST_F(EventFeedTest, CopiedEventsOutlastASourceThatIsDownAtTheStartOrTheEndOfTheCut) {
  simulation.etcd.disable_auto_compaction();
  api_client::ApiClient last_client(app, world.get_random(), *this, {origins[2]}, kTestApiKey);
  for (const bool is_down_at_start : {false, true}) {
    SCOPED_TRACE(is_down_at_start);
    const std::string cursor = get_cursor();
    if (is_down_at_start) coordinators[origins[2]]->node.process.kill();
    world.run_for(10s);
    const auto partition =
        simulation.network.add_partition({origins[0], origins[1]}, {"etcd-0", "etcd-1", "etcd-2"});
    world.run_for(1s);
    if (is_down_at_start) restart_coordinator(origins[2]);
    world.run_for(10s);
    ASSERT_TRUE(world.wait_for(last_client.create_room({})));
    world.run_for(200s);
    coordinators[origins[2]]->node.process.kill();
    ASSERT_TRUE(simulation.etcd.get_key_space().commit({.puts = {{"report", ""}}}));
    if (is_down_at_start) restart_coordinator(origins[2]);
    world.run_for(5s);
    simulation.network.heal_partition(partition);
    world.run_for(5s);
    if (!is_down_at_start) restart_coordinator(origins[2]);
    world.run_for(10s);
    expect_event_count(cursor, 1);
  }
}

TEST_F(EventFeedTest, EventsAreCopiedFromAnIndexerThatStartsAsTheCutBegins) {
  simulation.etcd.disable_auto_compaction();
  const std::string cursor = get_cursor();
  const auto partition =
      simulation.network.add_partition({origins[0], origins[1]}, {"etcd-0", "etcd-1", "etcd-2"});
  for (const Duration uptime : {200s, 5s}) {
    restart_coordinator(origins[2]);
    world.run_for(uptime);
  }
  simulation.network.heal_partition(partition);
  world.run_for(15s);
  EXPECT_TRUE(read_events(origins[0], cursor));
}

// Expected failure (LOSS-27): only the restarted indexer had read the compacted revisions.
TEST_F(EventFeedTest, CursorShouldSurviveIfTheOnlyConnectedIndexerRestartsAfterCompacting) {
  simulation.etcd.disable_auto_compaction();
  const simulator::KeySpace& key_space = simulation.etcd.get_key_space();
  const std::string cursor = get_cursor();
  create_room();
  world.run_for(1s);
  const auto partition = simulation.network.add_partition(
      {origins[0], origins[1]}, {origins[2], "etcd-0", "etcd-1", "etcd-2"});
  const cluster::Revision cut_revision = key_space.get_revision();
  world.run_for(200s);
  ASSERT_FALSE(key_space.get_changes("", cut_revision));
  ASSERT_TRUE(read_events(origins[2], cursor));
  restart_coordinator(origins[2]);
  world.run_for(10s);
  simulation.network.heal_partition(partition);
  world.run_for(200s);
  const Result<api::EventPage> page = read_events(origins[0], cursor);
  EXPECT_TRUE(page || page.has_error(ErrorCode::kConflict));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(page) << "LOSS-27", "LOSS-27");
}

TEST_F(EventFeedTest, DetachedEventsNeedEveryLaterEventAndErasure) {
  for (const auto& [after_revision, erasures_after_revision, expected_start] :
       {std::tuple(5, 5, 1), {4, 4, 1}, {6, 6, 6}, {4, 6, 4}, {4, 0, 4}}) {
    EventFeed feed(app);
    feed.restart_history(1, 0);
    feed.append_event(2, {});
    feed.publish_events(5);
    feed.restart_history(9, 0);
    pb::EventHistory history;
    history.set_after_revision(after_revision);
    history.set_erasures_after_revision(erasures_after_revision);
    ASSERT_TRUE(world.wait_for(feed.prepend_history(make_ready_future(Result(history)))));
    EXPECT_EQ(feed.get_start_revision(), expected_start);
    EXPECT_EQ(feed.has_events_after(1), expected_start == 1);
  }
}

TEST_F(EventFeedTest, IndexersThatKeepRestartingCompactAllButTheLastMinute) {
  simulation.etcd.disable_auto_compaction();
  const simulator::KeySpace& key_space = simulation.etcd.get_key_space();
  std::vector<cluster::Revision> revisions;
  for (int round = 0; round < 10; ++round) {
    revisions.push_back(key_space.get_revision());
    world.run_for(25s);
    roll_coordinators();
    world.run_for(2s);
    EXPECT_TRUE(key_space.get_changes("", revisions[std::max(round - 1, 0)])) << round;
  }
  EXPECT_FALSE(key_space.get_changes("", revisions[3]));
}

TEST_F(EventFeedTest, CursorAndEventsOfALostEtcdAreNotServed) {
  for (int round = 0; round < 12; ++round) {
    const std::string old_cursor = get_cursor();
    simulation.etcd.lose_all_data();
    world.run_for(5s);
    const std::string cursor = get_cursor();
    for (int index = 0; index < 8; ++index) create_room();
    world.run_for(1s);
    expect_event_count(cursor, 8);
    EXPECT_TRUE(read_events(origins[0], old_cursor).has_error(ErrorCode::kConflict));
  }
}

// Expected failure (LOSS-43): a coordinator of f00763d returns the revision as its cursor.
TEST_F(EventFeedTest, KnownIssueCursorOfAnEarlierReleaseIsRefusedInANewHistory) {
  const std::string cursor = std::to_string(simulation.etcd.get_key_space().get_revision());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(read_events(origins[0], cursor)) << "LOSS-43", "LOSS-43");
}

TEST_F(EventFeedTest, RestoredEtcdStartsANewHistory) {
  const simulator::KeySpace snapshot = simulation.etcd.get_key_space();
  create_room();
  world.run_for(20s);
  const std::string old_cursor = get_cursor();
  simulation.etcd.kill_all_members();
  simulation.etcd.get_key_space() = snapshot;
  simulation.etcd.restart_all_members();
  world.run_for(5s);
  const RoomId room_id = create_room().room_id();
  world.run_for(40s);
  EXPECT_TRUE(read_events(origins[0], old_cursor).has_error(ErrorCode::kConflict));
  EXPECT_THAT(*world.wait_for(client.list_rooms()),
              ElementsAre(testing::Property(&api::Room::room_id, room_id)));
}

TEST_F(EventFeedTest, RoomsThatClosedAfterABackupAreNotPlacedAgain) {
  const RoomId open_room_id = create_room().room_id();
  const std::array closed_room_ids = {create_room().room_id(), create_room().room_id()};
  const std::string ticket = create_ticket(closed_room_ids[0], "ana");
  const simulator::KeySpace snapshot = simulation.etcd.get_key_space();
  for (const RoomId room_id : closed_room_ids)
    ASSERT_TRUE(world.wait_for(client.send_command(room_id, make_command(pb::COMMAND_CLOSE))));
  world.run_for(20s);
  simulation.etcd.kill_all_members();
  simulation.etcd.get_key_space() = snapshot;
  simulation.etcd.restart_all_members();
  while (simulation.etcd.get_key_space().get_entry(cluster::kHistoryIdKey).value ==
         snapshot.get_entry(cluster::kHistoryIdKey).value)
    world.run_for(1ms);
  const http::Response join = call_api("POST", "/v1/member/join",
                                       R"({"protocol_version":2,"instance_id":"0000000000000001"})",
                                       {{"authorization", "Bearer " + ticket}});
  EXPECT_EQ(join.status, 404) << join.body;
  for (const Duration delay : {3s, 20s}) {
    world.run_for(delay);
    EXPECT_THAT(*world.wait_for(client.list_rooms()),
                ElementsAre(testing::Property(&api::Room::room_id, open_room_id)));
  }
}

TEST_F(EventFeedTest, RestoredRoomWithAnOpenTakeOrAnAbsentMixerIsPlacedAgain) {
  simulator::KeySpace& key_space = simulation.etcd.get_key_space();
  for (const bool has_open_take : {true, false}) {
    const RoomId room_id = create_room().room_id();
    const std::string key = cluster::get_room_key(room_id);
    pb::RoomRecord record;
    record.ParseFromString(key_space.get_entry(key).value);
    if (has_open_take) record.add_open_takes()->set_number(1);
    ASSERT_TRUE(key_space.commit({.puts = {{key, record.SerializeAsString()}}}));
    ASSERT_TRUE(key_space.commit(
        {.puts = {{cluster::kHistoryIdKey, format_room_id(room_id)}, {cluster::kRestoreKey}}}));
    mixers.clear();
    restart_mixer(has_open_take ? "mixer-0" : "mixer-1");
    world.run_for(40s);
    record.ParseFromString(key_space.get_entry(key).value);
    EXPECT_GT(record.state().placement().epoch(), 1) << has_open_take;
  }
}

TEST_F(EventFeedTest, IndexersAdoptTheHistoryIdOfANodeThatNoticesARestoreLater) {
  const std::string old_cursor = get_cursor();
  ASSERT_TRUE(simulation.etcd.get_key_space().commit(
      {.puts = {{cluster::kHistoryIdKey, "offset-1"}, {cluster::kRestoreKey}}}));
  world.run_for(1s);
  const std::string cursor = get_cursor();
  create_room();
  world.run_for(1s);
  expect_event_count(cursor, 1);
  for (const std::string& origin : origins)
    EXPECT_TRUE(read_events(origin, old_cursor).has_error(ErrorCode::kConflict)) << origin;
}

// Expected failure (WRONG-82): no indexer notices the restore, so the history keeps its id.
TEST_F(EventFeedTest, CursorShouldSkipNoEventIfEtcdIsRestoredWhileNoIndexerRuns) {
  const simulator::KeySpace snapshot = simulation.etcd.get_key_space();
  create_room();
  world.run_for(20s);
  const std::string old_cursor = get_cursor();
  for (const std::string& origin : origins) coordinators[origin]->node.process.kill();
  simulation.etcd.kill_all_members();
  simulation.etcd.get_key_space() = snapshot;
  simulation.etcd.restart_all_members();
  for (const std::string& origin : origins) restart_coordinator(origin);
  world.run_for(5s);
  create_room();
  world.run_for(40s);
  const Result<api::EventPage> page = read_events(origins[0], old_cursor);
  EXPECT_TRUE(page || page.has_error(ErrorCode::kConflict));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(page && page->events().empty()) << "WRONG-82", "WRONG-82");
}

/// The room is in the backup.
class RestoredRoomTest : public EventFeedTest {
 protected:
  void close_room() {
    ASSERT_TRUE(world.wait_for(client.send_command(room_id_, make_command(pb::COMMAND_CLOSE))));
  }

  /// Calls `inject_fault` while etcd is down, and returns whether the room is listed 40 s later.
  bool is_listed_after_restore(Duration backup_age, const std::function<void()>& inject_fault) {
    world.run_for(backup_age);
    simulation.etcd.kill_all_members();
    simulation.etcd.get_key_space() = backup_;
    inject_fault();
    simulation.etcd.restart_all_members();
    world.run_for(40s);
    return !world.wait_for(client.list_rooms())->empty();
  }

  void restart_coordinators() {
    for (const std::string& origin : origins) restart_coordinator(origin);
  }

  const RoomId room_id_ = create_room().room_id();
  simulator::KeySpace backup_ = simulation.etcd.get_key_space();
};

TEST_F(RestoredRoomTest, ClosedRoomWithAnOpenTakeInTheBackupStaysClosed) {
  const std::string key = cluster::get_room_key(room_id_);
  pb::RoomRecord record;
  record.ParseFromString(backup_.get_entry(key).value);
  record.add_open_takes()->set_number(1);
  ASSERT_TRUE(backup_.commit({.puts = {{key, record.SerializeAsString()}}}));
  close_room();
  EXPECT_FALSE(is_listed_after_restore(20s, [] {}));
}

TEST_F(RestoredRoomTest, ClosedRoomWithAnAbsentMixerStaysClosed) {
  close_room();
  EXPECT_FALSE(is_listed_after_restore(20s, [this] {
    mixers.clear();
    restart_mixer("mixer-1");
  }));
}

TEST_F(RestoredRoomTest, LiveRoomWithoutATakeStaysOpenIfItsMixersRestart) {
  EXPECT_TRUE(is_listed_after_restore(20s, [this] { restart_mixer("mixer-0"); }));
}

TEST_F(RestoredRoomTest, KnownIssueLiveRoomWithoutATakeClosesIfItsMixersAndTheIndexersRestart) {
  restart_mixer("mixer-1");  // It notices the restore.
  world.run_for(30s);
  restart_mixer("mixer-2");
  const bool is_listed = is_listed_after_restore(60s, [this] {
    restart_coordinators();
    restart_mixer("mixer-0");
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_listed) << "WRONG-82", "WRONG-82");
}

TEST_F(RestoredRoomTest, KnownIssueClosedRoomReopensIfOnlyACutOffIndexerSurvives) {
  world.run_for(20s);
  const auto partition = cut_from_etcd(origins[2]);
  close_room();
  const bool is_listed = is_listed_after_restore(2s, [&] {
    restart_coordinator(origins[0]);
    restart_coordinator(origins[1]);
    simulation.network.heal_partition(partition);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_listed) << "WRONG-82", "WRONG-82");
}

TEST_F(RestoredRoomTest, KnownIssueClosedRoomReopensIfEveryNodeRestarts) {
  close_room();
  const bool is_listed = is_listed_after_restore(60s, [this] {
    restart_coordinators();
    restart_mixer("mixer-0");
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_listed) << "WRONG-82", "WRONG-82");
}

TEST_F(RestoredRoomTest, KnownIssueClosedRoomOfARecentBackupReopensIfTheIndexersRestart) {
  close_room();
  const bool is_listed = is_listed_after_restore(2s, [this] { restart_coordinators(); });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_listed) << "WRONG-82", "WRONG-82");
}

TEST_F(EventFeedTest, IndexerThatIsCutFromEtcdAnswersNothingFromItsIndex) {
  const std::string cursor = get_cursor();
  create_room();
  world.run_for(1s);
  const auto partition = cut_from_etcd(origins[0]);
  EXPECT_EQ(call_api("GET", "/v1/events?cursor=" + cursor).status, 503);
  EXPECT_EQ(call_api("GET", "/v1/rooms").status, 503);
  const std::string room_id = format_room_id(create_room().room_id());
  simulation.network.heal_partition(partition);
  for (int step = 0; step < 100; ++step, world.run_for(20ms)) {
    const http::Response list = call_api("GET", "/v1/rooms");
    EXPECT_TRUE(list.body.find(room_id) != std::string::npos || (list.status == 503 && step < 50));
  }
}

TEST_F(EventFeedTest, PagesAndEvictionKeepRevisionsWhole) {
  EventFeed feed(app, 5);
  feed.restart_history(0, 0);
  for (const cluster::Revision revision : {1, 1, 2, 2, 2, 3}) feed.append_event(revision, {});
  feed.publish_events(4);
  EXPECT_EQ(feed.get_start_revision(), 1);
  const api::EventPage page = feed.make_page(1, 2);
  EXPECT_EQ(page.events_size(), 3);
  EXPECT_EQ(page.cursor(), "2");
  EXPECT_EQ(feed.make_page(2, 2).cursor(), "4");
}

TEST_F(EventFeedTest, CopiedErasureAppliesToDetachedEventsAndToAPendingReply) {
  for (const bool is_detached : {true, false}) {
    api::Event event;
    event.mutable_command()->set_user_id("ana");
    EventFeed feed(app);
    EventFeed peer(app);
    feed.restart_history(1, 0);
    peer.restart_history(is_detached ? 2 : 1, 0);
    (is_detached ? feed : peer).append_event(2, event);
    feed.publish_events(2);
    peer.publish_events(5);
    feed.restart_history(5, 0);
    const Promise<Result<pb::EventHistory>> reply;
    const Future<Status> copy = feed.prepend_history(reply.get_future());
    const pb::EventHistory history = peer.get_history(5);
    peer.erase_user("ana", 6);
    peer.publish_events(6);
    const pb::LaterEventsRequest request = feed.make_later_events_request();
    feed.add_later_events(request, *peer.get_later_events(request));
    reply.resolve(history);
    ASSERT_TRUE(world.wait_for(copy));
    const api::EventPage page = feed.make_page(1, 10);
    ASSERT_EQ(page.events_size(), 1);
    EXPECT_EQ(page.events(0).command().user_id(), "") << "is_detached " << is_detached;
  }
}

TEST_F(EventFeedTest, ErasureTakesFarLessTimeThanReadingEveryEvent) {
  EventFeed feed(app);
  feed.restart_history(0, 0);
  api::Event event;
  const std::clock_t start_time = std::clock();
  for (size_t revision = 1; revision <= EventFeed::kDefaultCapacity; ++revision) {
    event.mutable_command()->set_user_id("user-" + std::to_string(revision));
    feed.append_event(static_cast<cluster::Revision>(revision), event);
  }
  const std::clock_t erasure_time = std::clock();
  // As a part of every other id, the first one defeats a search of the events' bytes.
  for (const char* user_id : {"user", "user", "user", "user-1"})
    feed.erase_user(user_id, EventFeed::kDefaultCapacity + 1);
  EXPECT_LT(std::clock() - erasure_time, (erasure_time - start_time) / 3);
  const api::EventPage page = feed.make_page(0, 2);
  EXPECT_EQ(page.events(0).command().user_id(), "");
  EXPECT_EQ(page.events(1).command().user_id(), "user-2");
}

TEST(RoomEventsTest, TranslatesBatchedCommandsAndTheDeletion) {
  pb::RoomRecord record;
  record.mutable_state()->set_room_id(7);
  const auto append_command = [&record](pb::CommandKind kind, uint32_t take_number) {
    pb::RoomEvent& event = *record.add_recent_events();
    event.set_sequence(record.state().sequence() + 1);
    event.mutable_command()->set_kind(kind);
    event.mutable_command()->set_take_number(take_number);
    event.mutable_segment()->set_take_number(take_number);
    protocol::apply_event(*record.mutable_state(), event);
  };
  append_command(pb::COMMAND_PLAY, 1);
  EXPECT_THAT(describe_events(derive_events({}, record)),
              ElementsAre("room_created", "take_started-1"));

  const FeedPosition previous = get_feed_position(record.state());
  append_command(pb::COMMAND_PAUSE, 0);
  append_command(pb::COMMAND_PLAY, 1);
  append_command(pb::COMMAND_STOP, 0);
  append_command(pb::COMMAND_PLAY, 5);
  append_command(pb::COMMAND_FINISH_TAKE, 1);
  EXPECT_THAT(describe_events(derive_events(previous, record)),
              ElementsAre("playback_paused-1", "playback_resumed-1", "take_stopped-1",
                          "take_started-5", "take_finished-1"));

  record.add_open_takes()->set_number(5);
  EXPECT_THAT(describe_events(derive_deletion_events(record)),
              ElementsAre("take_stopped-5", "room_closed", "take_finished-5"));
}

}  // namespace
}  // namespace cuckoo::coordinator
