// The same cases run against real etcd and the simulator's, so that simulated results carry over.

#include <gtest/gtest.h>

#include "harness/simulator/simulation.h"
#include "tests/platform/real_etcd.h"

namespace cuckoo::etcd {

struct SimulatedEtcd {
  SimulatedEtcd() { simulation.world.run_for(5s); }

  template <typename T>
  T wait_for(Future<T> future) {
    return simulation.world.wait_for(std::move(future));
  }
  void compact_history(cluster::Revision revision) {
    simulation.etcd.get_key_space().compact_history(revision);
  }

  simulator::Simulation simulation;
  simulator::Node node{simulation, "host-0"};
  cluster::KeyValueStore& store = node.key_value_store;
};

namespace {

using namespace cluster;

template <typename Backend>
class RealProcessContractTest : public testing::Test, public Backend {
 public:
  Result<Revision> commit(const Transaction& transaction) {
    return this->wait_for(this->store.commit(transaction));
  }
  KeyValue get_entry(const std::string& key) { return *this->wait_for(this->store.get(key)); }
  Result<RangePage> get_range(const RangeRequest& request) {
    return this->wait_for(this->store.get_range(request));
  }
  Future<std::vector<WatchEvent>> collect_events(Revision after_revision, size_t event_count) {
    const Promise<std::vector<WatchEvent>> promise;
    this->store.watch("a/", after_revision,
                      [=, events = std::make_shared<std::vector<WatchEvent>>()](const auto& batch) {
                        events->insert(events->end(), batch.begin(), batch.end());
                        if (events->size() >= event_count) promise.resolve(*events);
                      });
    return promise.get_future();
  }
};

using Backends = testing::Types<RealEtcd, SimulatedEtcd>;
TYPED_TEST_SUITE(RealProcessContractTest, Backends);

TYPED_TEST(RealProcessContractTest, CommitsOnlyIfEveryConditionHolds) {
  const std::string value("\0\xff\n", 3);
  EXPECT_EQ(this->get_entry("a").revision, 0);
  const Revision revision = *this->commit({.conditions = {{"a", 0}}, .puts = {{"a", value}}});
  for (const Transaction::Condition& condition :
       {Transaction::Condition{"a", 0}, {"a", revision + 1}, {"b", revision}}) {
    EXPECT_TRUE(this->commit({.conditions = {{"c", 0}, condition}, .puts = {{"a", "wrong"}}})
                    .has_error(ErrorCode::kConflict));
  }
  EXPECT_TRUE(this->commit({.puts = {{"a"}, {"a"}}}).has_error(ErrorCode::kInvalidArgument));
  EXPECT_EQ(this->get_entry("a").value, value);
  EXPECT_EQ(this->get_entry("a").revision, revision);

  EXPECT_EQ(*this->commit({{{"a", revision}}, {{"b", ""}}, {"a"}}), revision + 1);
  EXPECT_EQ(this->get_entry("a").revision, 0);
  EXPECT_EQ(this->get_entry("b").revision, revision + 1);
}

TYPED_TEST(RealProcessContractTest, ConcurrentCommitsHaveIndependentOutcomes) {
  const std::string value(20'000, 'v');
  std::vector<Future<Result<Revision>>> creations;
  std::vector<std::pair<Future<Result<Revision>>, ErrorCode>> failures;
  const auto expect_failure = [&](const Transaction& transaction, ErrorCode code) {
    failures.emplace_back(this->store.commit(transaction), code);
  };
  // The last two compete for one key.
  const auto get_key = [](size_t index) { return std::to_string(std::min<size_t>(index, 198)); };
  for (size_t index = 0; index < 200; ++index) {
    const std::string key = get_key(index);
    creations.push_back(this->store.commit({{{key, 0}}, {{key, index < 100 ? value : ""}}}));
    if (index % 3 == 0) expect_failure({{{"x" + key, 1}}, {{"x" + key}}}, ErrorCode::kConflict);
    if (index == 5) expect_failure({.puts = {{"x"}, {"x"}}}, ErrorCode::kInvalidArgument);
    if (index == 10) expect_failure({.puts = {{"x", "", 12345}}}, ErrorCode::kNotFound);
  }
  size_t success_count = 0;
  for (size_t index = 0; index < creations.size(); ++index) {
    const Result<Revision> revision = this->wait_for(creations[index]);
    if (index >= 198 && revision.has_error(ErrorCode::kConflict)) continue;
    EXPECT_EQ(this->get_entry(get_key(index)).revision, *revision);
    ++success_count;
  }
  EXPECT_EQ(success_count, 199);
  for (const auto& [outcome, code] : failures) EXPECT_TRUE(this->wait_for(outcome).has_error(code));
  EXPECT_TRUE(this->get_range({.prefix = "x"})->entries.empty());
}

TYPED_TEST(RealProcessContractTest, PagesThroughOneRevision) {
  const Revision revision = *this->commit({.puts = {{"a"}, {"a/"}, {"a/1"}, {"a/\xff"}, {"a0"}}});
  const RangePage first = *this->get_range({.prefix = "a/", .limit = 2});
  ASSERT_EQ(first.entries.size(), 2);
  EXPECT_EQ(first.entries[0].key, "a/");
  EXPECT_TRUE(first.has_more);
  EXPECT_EQ(first.revision, revision);

  const Revision later_revision = *this->commit({.puts = {{"a/2"}}});
  const RangeRequest request{"a/", "a/1", 2, revision};
  const RangePage second = *this->get_range(request);
  ASSERT_EQ(second.entries.size(), 1);
  EXPECT_EQ(second.entries[0].key, "a/\xff");
  EXPECT_FALSE(second.has_more);
  EXPECT_EQ(second.revision, revision);
  this->compact_history(later_revision);
  EXPECT_TRUE(this->get_range(request).has_error(ErrorCode::kNotFound));
}

TYPED_TEST(RealProcessContractTest, WatchMissesNoChangeOrReportsCompaction) {
  const Revision revision = *this->commit({.puts = {{"a/0"}}});
  const std::string large_value(100000, 'x');
  ASSERT_TRUE(this->commit({.puts = {{"a/1", large_value}, {"b"}}}));
  const Future<std::vector<WatchEvent>> collected = this->collect_events(revision, 2);
  const Revision deletion_revision = *this->commit({.deletes = {"a/0"}});
  const std::vector<WatchEvent> events = this->wait_for(collected);
  ASSERT_EQ(events.size(), 2);
  EXPECT_EQ(events[0].entry.value, large_value);
  EXPECT_FALSE(events[0].is_deleted);
  EXPECT_EQ(events[1].entry.key, "a/0");
  EXPECT_EQ(events[1].entry.revision, deletion_revision);
  EXPECT_TRUE(events[1].is_deleted);

  this->compact_history(deletion_revision);
  EXPECT_EQ(this->wait_for(this->store.watch("a/", deletion_revision - 1, [](const auto&) {})).code,
            ErrorCode::kNotFound);
  ASSERT_TRUE(this->commit({.puts = {{"a/2"}}}));
  EXPECT_EQ(this->wait_for(this->collect_events(deletion_revision, 1))[0].entry.key, "a/2");
}

TYPED_TEST(RealProcessContractTest, CompactionDiscardsOnlyEarlierRevisionsAndCanBeRepeated) {
  const Revision first = *this->commit({.puts = {{"a/1", "first"}}});
  const Revision second = *this->commit({.puts = {{"a/1", "second"}}});
  for (const Revision revision : {second, second, first})
    EXPECT_TRUE(this->wait_for(this->store.compact_history(revision)));
  EXPECT_TRUE(this->get_range({.prefix = "a/", .revision = first}).has_error(ErrorCode::kNotFound));
  EXPECT_TRUE(this->get_range({.prefix = "a/", .revision = second}));
}

TYPED_TEST(RealProcessContractTest, WatchFromTheCurrentRevisionReportsItsStart) {
  ASSERT_TRUE(this->commit({.puts = {{"a/0"}}}));
  const Promise<> start;
  const Promise<std::string> first_key;
  this->store.watch("a/", KeyValueStore::kCurrentRevision, [=](const auto& events) {
    events.empty() ? start.resolve({}) : first_key.resolve(events[0].entry.key);
  });
  this->wait_for(start.get_future());
  ASSERT_TRUE(this->commit({.puts = {{"a/1"}}}));
  EXPECT_EQ(this->wait_for(first_key.get_future()), "a/1");
}

TYPED_TEST(RealProcessContractTest, ExpiredLeaseDeletesItsKeys) {
  const LeaseId lease_id = *this->wait_for(this->store.grant_lease(2s));
  const Revision revision = *this->commit({.puts = {{"a/0", "", lease_id}}});
  for (int round = 0; round < 3; ++round) {
    const Future<Status> concurrent_renewal = this->store.renew_lease(lease_id);
    EXPECT_TRUE(
        this->wait_for(this->store.renew_lease(lease_id + 1)).has_error(ErrorCode::kNotFound));
    EXPECT_TRUE(this->wait_for(concurrent_renewal));
  }
  EXPECT_TRUE(this->wait_for(this->collect_events(revision, 1))[0].is_deleted);
  EXPECT_TRUE(this->wait_for(this->store.renew_lease(lease_id)).has_error(ErrorCode::kNotFound));
  EXPECT_TRUE(this->commit({.puts = {{"a/0", "", lease_id}}}).has_error(ErrorCode::kNotFound));
}

}  // namespace
}  // namespace cuckoo::etcd
