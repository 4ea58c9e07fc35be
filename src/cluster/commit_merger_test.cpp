#include "cluster/commit_merger.h"

#include <gtest/gtest.h>

#include "cluster/feed_events.h"
#include "cluster/feed_events.pb.h"
#include "cluster/keys.h"
#include "cluster/test_node.h"

namespace cuckoo::cluster {
namespace {

class CommitMergerTest : public testing::Test {
 public:
  CommitMergerTest() { world.run_for(2s); }
  ~CommitMergerTest() override { world.kill_all(); }

  /// Commits `transactions` while an earlier commit is pending, so that they are sent together.
  std::vector<Result<Revision>> commit_concurrently(const std::vector<Transaction>& transactions) {
    world.run_for(CommitMerger::kLinger);
    merger.commit({.puts = {{"earlier"}}});
    std::vector<Future<Result<Revision>>> commits;
    commits.reserve(transactions.size());
    for (const Transaction& transaction : transactions)
      commits.push_back(merger.commit(transaction));
    std::vector<Result<Revision>> outcomes;
    outcomes.reserve(commits.size());
    for (auto& commit : commits) outcomes.push_back(world.wait_for(commit, 10s));
    return outcomes;
  }

  static Transaction make_swap(const std::string& key, Revision expected_revision = 0) {
    return {.conditions = {{key, expected_revision}}, .puts = {{key, "value of " + key}}};
  }

  KeyValue read_entry(const std::string& key) { return *world.wait_for(store.get(key)); }

  simulator::Simulation simulation;
  simulator::World& world = simulation.world;
  TestNode relay{simulation, "relay", pb::NODE_ROLE_COORDINATOR};
  KeyValueStore& store = relay.node.key_value_store;
  CommitMerger merger{relay.node.process, store};
};

TEST_F(CommitMergerTest, ConcurrentTransactionsShareRevisionsWithinTheOperationLimit) {
  std::vector<Transaction> transactions;
  for (int index = 0; index < 100; ++index) {
    transactions.push_back(make_swap(std::to_string(index)));
    transactions.back().conditions.push_back({"shared condition", 0});
  }
  const auto outcomes = commit_concurrently(transactions);
  std::map<Revision, size_t> counts;
  for (int index = 0; index < 100; ++index) {
    const KeyValue entry = read_entry(std::to_string(index));
    EXPECT_EQ(entry.value, "value of " + entry.key);
    EXPECT_EQ(entry.revision, *outcomes[index]);
    EXPECT_LT(++counts[entry.revision], Transaction::kMaxOperationCount);
  }
  EXPECT_EQ(counts.size(), 2);
}

TEST_F(CommitMergerTest, ConflictAndExpiredLeaseFailOnlyTheirOwnTransactions) {
  auto outcomes = commit_concurrently({make_swap("a"), make_swap("b", 1), make_swap("c")});
  EXPECT_EQ(read_entry("a").revision, *outcomes[0]);
  EXPECT_TRUE(outcomes[1].has_error(ErrorCode::kConflict));
  EXPECT_EQ(read_entry("b").revision, 0);
  EXPECT_EQ(read_entry("c").revision, *outcomes[2]);

  world.run_for(CommitMerger::kSeparatePeriodAfterConflict);
  outcomes = commit_concurrently({make_swap("d"), {.puts = {{"e", "value", 12345}}}});
  EXPECT_EQ(read_entry("d").revision, *outcomes[0]);
  EXPECT_TRUE(outcomes[1].has_error(ErrorCode::kNotFound));
}

TEST_F(CommitMergerTest, ConflictOfALeasedClaimDoesNotSeparateTheOthers) {
  const LeaseId lease_id = *world.wait_for(store.grant_lease(10s));
  const auto outcomes =
      commit_concurrently({make_swap("a"),
                           {.conditions = {{"claim", 1}}, .puts = {{"claim", "", lease_id}}},
                           make_swap("b")});
  EXPECT_TRUE(outcomes[1].has_error(ErrorCode::kConflict));
  EXPECT_EQ(*outcomes[0], *outcomes[2]);
}

TEST_F(CommitMergerTest, DeletionThatLeavesALeasedKeyIsMerged) {
  const LeaseId lease_id = *world.wait_for(store.grant_lease(10s));
  const Revision revision = *world.wait_for(store.commit(make_swap("room")));
  const auto outcomes = commit_concurrently({make_swap("a"),
                                             {.conditions = {{"room", revision}},
                                              .puts = {{"closed", "results", lease_id}},
                                              .deletes = {"room"}}});
  EXPECT_EQ(*outcomes[0], *outcomes[1]);
  EXPECT_EQ(read_entry("room").revision, 0);
}

TEST_F(CommitMergerTest, OnlyOneOfTwoSwapsOfAKeyCommits) {
  const auto outcomes = commit_concurrently({make_swap("a"), make_swap("a")});
  EXPECT_EQ(std::ranges::count_if(outcomes, [](const auto& outcome) { return !!outcome; }), 1);
}

TEST_F(CommitMergerTest, TransactionsThatDependOnEachOthersKeysDoNotBothCommit) {
  const auto outcomes = commit_concurrently({{.conditions = {{"a", 0}}, .puts = {{"b", "value"}}},
                                             {.conditions = {{"b", 0}}, .puts = {{"a", "value"}}}});
  EXPECT_EQ(std::ranges::count_if(outcomes, [](const auto& outcome) { return !!outcome; }), 1);
}

TEST_F(CommitMergerTest, TimeoutIsAnUnknownOutcomeOfEveryMergedTransaction) {
  simulation.etcd.set_commit_delay(3s);
  for (const auto& outcome : commit_concurrently({make_swap("a"), make_swap("b")}))
    EXPECT_TRUE(outcome.has_error(ErrorCode::kUnknownOutcome));
}

TEST_F(CommitMergerTest, EventBatchesShareAKeyAndKeepTheirIds) {
  std::vector<Transaction> transactions{make_swap("a"), make_swap("b"), make_swap("c")};
  for (RoomId room_id = 1; Transaction & transaction : transactions)
    add_revision_batch({room_id++, 1}, 2, 7, {}, transaction);
  const auto outcomes = commit_concurrently(transactions);
  const RangePage page = *world.wait_for(store.get_range({.prefix = kEventSegmentPrefix}));
  ASSERT_EQ(page.entries.size(), 1);
  EXPECT_EQ(page.entries[0].revision, *outcomes[0]);
  pb::EventSegment segment;
  ASSERT_TRUE(segment.ParseFromString(page.entries[0].value));
  EXPECT_EQ(segment.batches_size(), 0);
  ASSERT_EQ(segment.relayed_batches_size(), 3);
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(segment.relayed_batches(index).id(),
              get_event_batch_id(transactions[index].puts[1].key));
    EXPECT_EQ(segment.relayed_batches(index).events(0).room_id(), index + 1);
  }
}

}  // namespace
}  // namespace cuckoo::cluster
