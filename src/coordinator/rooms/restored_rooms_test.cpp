#include <gtest/gtest-spi.h>

#include "coordinator/events/feed_test_cluster.h"

namespace cuckoo::coordinator {
namespace {

using testing::ElementsAre;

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
  ASSERT_TRUE(simulation.etcd.get_key_space().commit({.puts = {{cluster::kHistoryIdKey, "offset-1"},
                                                               {cluster::kRestoreKey},
                                                               {cluster::kEventRestoreKey}}}));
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

}  // namespace
}  // namespace cuckoo::coordinator
