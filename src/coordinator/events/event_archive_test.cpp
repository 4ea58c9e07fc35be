#include "coordinator/webhooks/test_webhook_cluster.h"

namespace cuckoo::coordinator {
namespace {

class EventArchiveTest : public WebhookClusterTest {
 protected:
  using UserCounts = std::map<std::string, size_t>;

  EventArchiveTest() {
    restart_nodes();
    first_cursor_ = get_cursor();
  }

  std::string get_cursor() {
    return world_.wait_for(nodes_[0]->feed.read_events("", 1, 0s))->cursor();
  }

  /// Reads the feed from `cursor`, and expects each room's events to be consecutive.
  Result<UserCounts> count_events(std::string cursor, size_t node_index = 1) {
    UserCounts counts;
    for (std::map<RoomId, uint32_t> sequences;;) {
      const auto page = world_.wait_for(nodes_[node_index]->feed.read_events(cursor, 1000, 0s));
      if (!page) return page.error();
      if (page->events().empty()) return counts;
      for (const api::Event& event : page->events()) {
        ++counts[event.command().user_id()];
        const uint32_t previous = std::exchange(sequences[event.room_id()], event.sequence());
        EXPECT_TRUE(previous == 0 || event.sequence() == previous + 1);
      }
      cursor = page->cursor();
    }
  }

  void add_archived_load(size_t count, const std::string& user_id) {
    add_load(count, 50, user_id);
    world_.run_for(3s);
  }

  std::string first_cursor_;
};

TEST_F(EventArchiveTest, EventsLeaveEtcdAndStayReadableForTheRetention) {
  add_archived_load(10'000, "ana");
  EXPECT_LT(count_keys(cluster::kEventSegmentPrefix), 120);
  for (const auto& [name, content] : bucket_.objects)
    EXPECT_THAT(content, testing::Not(testing::HasSubstr("\003ana")));
  advance_wall_clocks(EventArchive::kRetention - 5min);
  restart_nodes();
  world_.run_for(120s);
  EXPECT_EQ(*count_events(first_cursor_), (UserCounts{{"ana", 10'001}}));
  advance_wall_clocks(2h);
  world_.run_for(120s);
  EXPECT_TRUE(count_events(first_cursor_).has_error(ErrorCode::kConflict));
  EXPECT_EQ(count_keys(cluster::kEventArchivePrefix) + bucket_.objects.size(), 0);
}

TEST_F(EventArchiveTest, ObjectsExpireWithoutNewEvents) {
  add_archived_load(3000, "ana");
  advance_wall_clocks(EventArchive::kRetention - 1min);
  world_.run_for(30s);
  EXPECT_EQ(count_keys(cluster::kEventArchivePrefix), 1);
  world_.run_for(40s);
  EXPECT_EQ(count_keys(cluster::kEventArchivePrefix), 0);
}

TEST_F(EventArchiveTest, WrongClocksOfTheIndexersExpireNothing) {
  for (const Duration step : {-100h, 100h, 100h}) {
    for (const auto& node : nodes_) node->node.process.jump_wall_clock(step);
    add_archived_load(3000, "ana");
    world_.run_for(61s);
  }
  EXPECT_EQ(*count_events(first_cursor_), (UserCounts{{"ana", 9000}}));
}

TEST_F(EventArchiveTest, ErasureOutlastsARotationAndEndsWithItsObjects) {
  add_archived_load(3000, "ana");
  add_archived_load(3000, "bo");
  ASSERT_TRUE(world_.wait_for(nodes_[2]->feed.erase_user("ana")));
  add_archived_load(3000, "ana");
  for (const std::vector<protocol::Key>& secrets : {std::vector<protocol::Key>{{2}, {1}}, {{2}}}) {
    secrets_ = secrets;
    restart_nodes();
  }
  EXPECT_EQ(*count_events(first_cursor_), (UserCounts{{"", 3000}, {"ana", 3000}, {"bo", 3000}}));
  advance_wall_clocks(EventArchive::kRetention + 1min);
  world_.run_for(5s);
  EXPECT_EQ(count_keys(cluster::kEventArchivePrefix), 0);
}

TEST_F(EventArchiveTest, ObjectThatWasWrittenBeforeAnErasureIsNotUsed) {
  std::optional<Future<Status>> erasure;
  std::optional<simulator::Network::PartitionId> partition;
  bucket_.request_hook = [&](const auto&) {
    if (erasure) return Status();
    partition = simulation_.network.add_partition({"bucket"}, {"node-0", "node-1", "node-2"});
    erasure = nodes_[2]->feed.erase_user("ana");
    return Status();
  };
  add_load(100, 50, "ana");
  add_load(3000, 50, "bo");
  ASSERT_TRUE(world_.run_until([&] { return erasure.has_value(); }));
  ASSERT_TRUE(world_.wait_for(*erasure));
  simulation_.network.heal_partition(*partition);
  world_.run_for(15s);
  EXPECT_EQ(bucket_.objects.size(), 2);
  EXPECT_EQ(*count_events(first_cursor_), (UserCounts{{"", 100}, {"bo", 3000}}));
}

TEST_F(EventArchiveTest, OutageOfTheBucketDelaysReadsAndLosesNothing) {
  add_archived_load(3000, "ana");
  bucket_.faults.is_down = true;
  EXPECT_TRUE(count_events(first_cursor_).has_error(ErrorCode::kUnavailable));
  bucket_.faults.is_down = false;
  EXPECT_EQ(*count_events(first_cursor_), (UserCounts{{"ana", 3000}}));
}

TEST_F(EventArchiveTest, LongOutageOfTheBucketBoundsEtcdAndIsAConflict) {
  capacity_ = 1000;
  restart_nodes();
  add_archived_load(4000, "ana");
  bucket_.faults.is_down = true;
  add_archived_load(20'000, "ana");
  EXPECT_LT(count_keys(cluster::kEventSegmentPrefix), 4 * capacity_ / 60 + 60);
  const std::string cursor = get_cursor();
  bucket_.faults.is_down = false;
  add_archived_load(5000, "bo");
  EXPECT_TRUE(count_events(first_cursor_).has_error(ErrorCode::kConflict));
  EXPECT_EQ(*count_events(cursor), (UserCounts{{"bo", 5000}}));
}

TEST_F(EventArchiveTest, CursorOfALostHistoryIsAConflictInTheArchive) {
  cluster::Transaction write;
  cluster::add_unverified_history_event(1, {}, write);
  ASSERT_TRUE(key_space_.commit(write));
  const std::string cursor = get_cursor();
  add_archived_load(6000, "ana");
  EXPECT_EQ(*count_events(cursor), (UserCounts{{"ana", 6000}}));
  const std::string foreign_cursor =
      cursor.substr(0, cursor.find('.') + 1) + cursor.substr(cursor.rfind('-'));
  EXPECT_TRUE(count_events(foreign_cursor).has_error(ErrorCode::kConflict));
}

}  // namespace
}  // namespace cuckoo::coordinator
