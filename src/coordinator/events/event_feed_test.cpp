#include "coordinator/events/event_feed.h"

#include <fmt/core.h>

#include "cluster/encrypting_store.h"
#include "coordinator/events/feed_test_cluster.h"

namespace cuckoo::coordinator {
namespace {

using testing::ElementsAre;

const std::vector<std::string> kEtcdHosts = {"etcd-0", "etcd-1", "etcd-2"};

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

TEST_F(EventFeedTest, CursorSurvivesAnEtcdRestartAfterAQuietPeriod) {
  const std::string cursor = get_cursor();
  create_room();
  start_mixers({8});
  world.run_for(100s);
  simulation.etcd.kill_all_members();
  simulation.etcd.restart_all_members();
  world.run_for(10s);
  expect_event_count(cursor, 2);
  const api::EventPage page = *read_events(origins[0], cursor);
  EXPECT_EQ(page.events(0).type(), api::EVENT_ROOM_CREATED);
  EXPECT_EQ(page.events().rbegin()->type(), api::EVENT_HISTORY_UNVERIFIED);
}

TEST_F(EventFeedTest, CursorSurvivesRestartsThatWaitOnlyForReadiness) {
  const std::string cursor = get_cursor();
  create_room();
  roll_coordinators();
  world.run_for(2s);
  expect_event_count(cursor, 1);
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

TEST_F(EventFeedTest, CursorAndEventsOfALostEtcdAreNotServed) {
  for (int round = 0; round < 12; ++round) {
    const std::string old_cursor = get_cursor();
    simulation.etcd.lose_all_data();
    simulation.start_new_incarnation();
    world.run_for(5s);
    const std::string cursor = get_cursor();
    for (int index = 0; index < 8; ++index) create_room();
    world.run_for(1s);
    expect_event_count(cursor, 8);
    EXPECT_TRUE(read_events(origins[0], old_cursor).has_error(ErrorCode::kConflict));
  }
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

TEST_F(EventFeedTest, IndexerThatMissedRevisionsServesTheirEvents) {
  const std::string cursor = get_cursor();
  const auto partition = cut_from_etcd(origins[0]);
  create_room();
  world.run_for(100s);
  EXPECT_EQ(read_events(origins[0], cursor).error().code, ErrorCode::kUnavailable);
  create_room();
  simulation.network.heal_partition(partition);
  world.run_for(10s);
  expect_event_count(cursor, 2);
}

TEST_F(EventFeedTest, CursorSurvivesTheLossOfAllCoordinatorsAndOfEtcdsHistory) {
  const std::string cursor = get_cursor();
  create_room();
  compact_etcd();
  for (const std::string& origin : origins) restart_coordinator(origin);
  world.run_for(1s);
  expect_event_count(cursor, 1);
}

TEST_F(EventFeedTest, CommandsDuringALongCutOfAllCoordinatorsFromEtcdKeepTheirEvents) {
  const RoomId room_id = create_room().room_id();
  const std::string cursor = get_cursor();
  const auto partition = simulation.network.add_partition({origins.begin(), origins.end()},
                                                          {kEtcdHosts.begin(), kEtcdHosts.end()});
  for (int index = 0; index < 40; ++index, world.run_for(100s))
    ASSERT_TRUE(world.wait_for(client.send_command(room_id, make_command(pb::COMMAND_PAUSE))));
  ASSERT_TRUE(world.wait_for(client.send_command(room_id, make_command(pb::COMMAND_CLOSE))));
  compact_etcd();
  simulation.network.heal_partition(partition);
  world.run_for(10s);
  expect_event_count(cursor, 41);
}

TEST_F(EventFeedTest, CursorSurvivesIfTheOnlyConnectedIndexerRestartsAfterCompacting) {
  simulation.etcd.disable_auto_compaction();
  const simulator::KeySpace& key_space = simulation.etcd.get_key_space();
  const std::string cursor = get_cursor();
  create_room();
  const auto partition = simulation.network.add_partition(
      {origins[0], origins[1]}, {origins[2], "etcd-0", "etcd-1", "etcd-2"});
  const cluster::Revision cut_revision = key_space.get_revision();
  world.run_for(200s);
  ASSERT_FALSE(key_space.get_changes("", cut_revision));
  restart_coordinator(origins[2]);
  world.run_for(10s);
  simulation.network.heal_partition(partition);
  world.run_for(10s);
  expect_event_count(cursor, 1);
}

TEST_F(EventFeedTest, EtcdKeepsBetween30And40SecondsOfHistory) {
  simulation.etcd.disable_auto_compaction();
  const simulator::KeySpace& key_space = simulation.etcd.get_key_space();
  std::deque<cluster::Revision> revisions;
  for (int second = 0; second < 120; ++second, world.run_for(1s)) {
    ASSERT_TRUE(simulation.etcd.get_key_space().commit({.puts = {{"key", "value"}}}));
    revisions.push_front(key_space.get_revision());
    if (second < 60) continue;
    EXPECT_TRUE(key_space.get_changes("", revisions[29])) << second;
    EXPECT_FALSE(key_space.get_changes("", revisions[50])) << second;
  }
}

TEST_F(EventFeedTest, ForeignCursorIsAConflictAndAMalformedOneIsInvalid) {
  const std::string cursor = get_cursor();
  const std::string revision = cursor.substr(cursor.find('-') + 1);
  for (const std::string& text : {revision, "-" + revision, "1" + cursor, cursor + "000"})
    EXPECT_TRUE(read_events(origins[0], text).has_error(ErrorCode::kConflict)) << text;
  for (const std::string& text : {std::string("x"), std::string("-"), cursor + "x", cursor + "-"})
    EXPECT_TRUE(read_events(origins[0], text).has_error(ErrorCode::kInvalidArgument)) << text;
}

/// A coordinator's feed alone, over encrypted values.
struct FeedNode : TestNode {
  FeedNode(simulator::Simulation& simulation, const std::string& node_id,
           std::vector<protocol::Key> secrets)
      : TestNode(simulation, node_id, pb::NODE_ROLE_COORDINATOR),
        store(node.key_value_store, node.random, std::move(secrets),
              {cluster::kEventSegmentPrefix}),
        feed({node.process, node.random, node.transport, store, node.key_value_store}, directory) {
    feed.start_watch();
  }
  ~FeedNode() { node.process.kill(); }

  cluster::EncryptingStore store;
  EventFeed feed;
};

class StoredEventsTest : public testing::Test {
 protected:
  StoredEventsTest() {
    restart_nodes({{1}});
    first_cursor_ = world_.wait_for(nodes_[0]->feed.read_events("", 1, 0s))->cursor();
  }
  ~StoredEventsTest() override { world_.kill_all(); }

  void restart_node(size_t index, const std::vector<protocol::Key>& secrets) {
    nodes_.at(index).reset();
    nodes_.at(index) =
        std::make_unique<FeedNode>(simulation_, fmt::format("node-{}", index), secrets);
  }

  void restart_nodes(const std::vector<protocol::Key>& secrets) {
    for (size_t index = 0; index < nodes_.size(); ++index) restart_node(index, secrets);
    world_.run_for(2s);
  }

  /// Returns the write of one event of that user.
  cluster::Transaction make_write(const std::string& user_id) {
    pb::RoomRecord record;
    pb::RoomEvent& event = *record.add_recent_events();
    event.set_sequence(++event_count_);
    event.mutable_command()->set_kind(pb::COMMAND_JOIN);
    event.mutable_command()->set_user_id(user_id);
    cluster::Transaction write;
    cluster::add_room_events(event_count_, {}, record, {}, write);
    return write;
  }

  void add_event(const std::string& user_id) {
    ASSERT_TRUE(world_.wait_for(nodes_[0]->store.commit(make_write(user_id))));
  }

  /// Returns the user id of each event, whose sequences must count from 1.
  Result<std::vector<std::string>> list_user_ids(size_t node_index) {
    std::vector<std::string> user_ids;
    for (std::string cursor = first_cursor_;;) {
      const auto page = world_.wait_for(nodes_.at(node_index)->feed.read_events(cursor, 50, 0s));
      if (!page) return page.error();
      if (page->events().empty()) return user_ids;
      for (const api::Event& event : page->events()) {
        user_ids.push_back(event.command().user_id());
        EXPECT_EQ(event.sequence(), user_ids.size());
      }
      cursor = page->cursor();
    }
  }

  std::vector<cluster::KeyValue> list_segments() {
    return simulation_.etcd.get_key_space()
        .get_range({.prefix = cluster::kEventSegmentPrefix, .limit = 100'000})
        ->entries;
  }

  simulator::Simulation simulation_;
  simulator::World& world_ = simulation_.world;
  std::array<std::unique_ptr<FeedNode>, 3> nodes_;
  std::string first_cursor_;
  uint32_t event_count_ = 0;
};

TEST_F(StoredEventsTest, ErasureRemovesOnlyThatUserIdFromEtcdAndFromEveryFeed) {
  std::vector<std::string> expected;
  for (int index = 0; index < 100; ++index) {
    add_event(index % 2 == 0 ? "ana" : "anabel");
    expected.emplace_back(index % 2 == 0 ? "" : "anabel");
  }
  world_.run_for(1s);
  ASSERT_EQ(list_segments().size(), 1 + 100 - EventLog::kMaxTransactionKeyCount);
  const auto partition =
      simulation_.network.add_partition({"node-1"}, {kEtcdHosts.begin(), kEtcdHosts.end()});
  ASSERT_TRUE(world_.wait_for(nodes_[2]->feed.erase_user("ana")));
  EXPECT_EQ(*list_user_ids(0), expected);
  EXPECT_TRUE(list_user_ids(1).has_error(ErrorCode::kUnavailable));
  simulation_.network.heal_partition(partition);
  world_.run_for(5s);
  EXPECT_EQ(*list_user_ids(1), expected);
  add_event("ana");
  expected.emplace_back("ana");
  restart_nodes({{1}});
  EXPECT_EQ(*list_user_ids(2), expected);
}

TEST_F(StoredEventsTest, ConcurrentErasuresOfUsersInOneSegmentAllSucceed) {
  for (int index = 0; index < 300; ++index) add_event(std::to_string(index));
  std::vector<Future<Status>> erasures;
  for (size_t index = 0; index < 300; ++index, world_.run_for(1ms))
    erasures.push_back(nodes_.at(index % 3)->feed.erase_user(std::to_string(index)));
  for (const Future<Status>& erasure : erasures) EXPECT_TRUE(world_.wait_for(erasure));
  EXPECT_EQ(*list_user_ids(0), std::vector<std::string>(300));
}

TEST_F(StoredEventsTest, EventsOutlastASecretRotation) {
  for (int index = 0; index < 100; ++index) add_event("ana");
  for (const cluster::KeyValue& segment : list_segments())
    EXPECT_THAT(segment.value, testing::Not(testing::HasSubstr("\003ana")));
  restart_nodes({{2}, {1}});
  restart_nodes({{2}});
  EXPECT_EQ(*list_user_ids(1), std::vector<std::string>(100, "ana"));
}

TEST_F(StoredEventsTest, EventsThatNoSecretDecryptsAreAConflictAndAreNotDeleted) {
  add_event("ana");
  restart_nodes({{2}});
  EXPECT_TRUE(list_user_ids(0).has_error(ErrorCode::kConflict));
  EXPECT_FALSE(world_.wait_for(nodes_[0]->feed.erase_user("ana")));
  restart_nodes({{1}});
  EXPECT_THAT(*list_user_ids(0), ElementsAre("ana"));
}

TEST_F(StoredEventsTest, RandomFaultsLoseNoEventAndRestoreNoErasedUser) {
  simulator::KeySpace& key_space = simulation_.etcd.get_key_space();
  auto& random = world_.get_random();
  std::vector<std::string> expected;
  std::optional<decltype(simulation_.network.add_partition({}, {}))> partition;
  for (int round = 0; round < 300; ++round) {
    const std::string user_id = std::to_string(random.draw_index(20));
    for (size_t count = random.draw_index(40); count > 0; --count, world_.run_for(1ms)) {
      ASSERT_TRUE(key_space.commit(make_write(user_id)));
      expected.push_back(user_id);
    }
    const size_t index = random.draw_index(nodes_.size());
    simulation_.etcd.set_commit_delay(random.draw_index(4) == 0 ? 300ms : 0ms);
    switch (random.draw_index(6)) {
      case 0:
        restart_node(index, {{1}});
        break;
      case 1:
        if (partition) simulation_.network.heal_partition(*partition);
        partition = simulation_.network.add_partition({fmt::format("node-{}", index)},
                                                      {kEtcdHosts.begin(), kEtcdHosts.end()});
        break;
      case 2:
        key_space.compact_history(key_space.get_revision());
        break;
      case 3:
        for (size_t attempt = index;
             !world_.wait_for(nodes_.at(attempt % 3)->feed.erase_user(user_id), 20s); ++attempt)
          world_.run_for(100ms);
        std::ranges::replace(expected, user_id, "");
        break;
      default:
        if (const auto user_ids = list_user_ids(index)) {
          ASSERT_EQ(*user_ids, expected) << round;
        } else {
          ASSERT_EQ(user_ids.error().code, ErrorCode::kUnavailable) << round;
        }
    }
  }
  simulation_.network.heal_partition(*partition);
  world_.run_for(10s);
  for (size_t index = 0; index < nodes_.size(); ++index) EXPECT_EQ(*list_user_ids(index), expected);
  EXPECT_LT(list_segments().size(), expected.size() / EventLog::kMaxTransactionKeyCount +
                                        EventLog::kMaxTransactionKeyCount);
}

}  // namespace
}  // namespace cuckoo::coordinator
