#include "coordinator/events/event_log.h"

#include <gmock/gmock.h>

#include "cluster/feed_events.h"
#include "cluster/keys.h"
#include "harness/simulator/key_space.h"

namespace cuckoo::coordinator {
namespace {

class EventLogTest : public testing::Test {
 protected:
  static constexpr size_t kCapacity = 200;

  /// Commits that many batches of one event in one revision.
  cluster::Revision add_batches(int batch_count) {
    cluster::Transaction write;
    for (int index = 0; index < batch_count; ++index) {
      pb::EventSegment segment;
      api::Event& event = *segment.add_batches()->add_events();
      event.set_sequence(++event_count_);
      event.mutable_command()->set_user_id("ana");
      write.puts.push_back({cluster::kEventSegmentPrefix + std::to_string(event_count_),
                            segment.SerializeAsString()});
    }
    EXPECT_TRUE(commit_and_apply(write));
    return key_space_.get_revision();
  }

  bool commit_and_apply(const cluster::Transaction& transaction) {
    const cluster::Revision previous_revision = key_space_.get_revision();
    if (!key_space_.commit(transaction)) return false;
    log_.apply_changes(*key_space_.get_changes(cluster::kEventPrefix, previous_revision));
    return true;
  }

  static std::string serialize_events(const EventLog& log, cluster::Revision revision) {
    pb::EventSegment page;
    log.fill_page(revision, SIZE_MAX, page);
    return page.SerializeAsString();
  }

  EventLog load_log() {
    std::vector<cluster::WatchEvent> listing;
    const auto page = key_space_.get_range({.prefix = cluster::kEventPrefix});
    for (const cluster::KeyValue& entry : page->entries) listing.push_back({entry});
    EventLog log;
    log.apply_changes(listing);
    return log;
  }

  simulator::KeySpace key_space_;
  EventLog log_{kCapacity};
  uint32_t event_count_ = 0;
};

TEST_F(EventLogTest, PageKeepsARevisionWhole) {
  const cluster::Revision first_revision = add_batches(2);
  const cluster::Revision second_revision = add_batches(3);
  add_batches(1);
  pb::EventSegment page;
  EXPECT_EQ(log_.fill_page(first_revision, 2, page), second_revision);
  EXPECT_EQ(page.batches_size(), 3);
}

TEST_F(EventLogTest, MergesKeepTheOrderWithinARevision) {
  for (int index = 0; index < 5; ++index) add_batches(30);
  const std::string expected = serialize_events(log_, 0);
  const std::vector<cluster::Transaction> merges = log_.plan_rewrites(10);
  ASSERT_EQ(merges.size(), 2);
  for (const cluster::Transaction& merge : {merges[1], merges[0]}) {
    ASSERT_TRUE(commit_and_apply(merge));
    EXPECT_EQ(serialize_events(log_, 0), expected);
    EXPECT_EQ(serialize_events(load_log(), 0), expected);
  }
}

TEST_F(EventLogTest, BatchesThatARelayPutUnderOneKeyAreKeptAndMergedOnlyIfFew) {
  const auto add_relayed_batches = [this](size_t batch_count) {
    cluster::Transaction batches;
    while (batches.puts.size() < batch_count)
      cluster::add_revision_batch({++event_count_, 1}, 2, 1, {}, batches);
    cluster::EventBatchMerger merger;
    for (const auto& put : batches.puts) ASSERT_TRUE(merger.try_add(put));
    cluster::Transaction merged;
    merger.add_put(merged);
    ASSERT_TRUE(commit_and_apply(merged));
  };
  for (int index = 0; index < 6; ++index) {
    EXPECT_TRUE(log_.plan_rewrites(10).empty());
    add_relayed_batches(10);
    add_relayed_batches(EventLog::kMinSegmentBatchCount);
  }
  EXPECT_EQ(log_.get_event_count(), event_count_);
  const std::string expected = serialize_events(log_, 0);
  const cluster::Transaction merge = log_.plan_rewrites(10).at(0);
  EXPECT_EQ(merge.conditions.size(), 6);
  ASSERT_TRUE(commit_and_apply(merge));
  EXPECT_EQ(serialize_events(log_, 0), expected);
  EXPECT_EQ(serialize_events(load_log(), 0), expected);
}

TEST_F(EventLogTest, MergeThatWasPlannedBeforeAnErasureDoesNotCommit) {
  const cluster::Revision revision = add_batches(EventLog::kMaxTransactionKeyCount);
  const cluster::Transaction merge = log_.plan_rewrites(1).at(0);
  ASSERT_TRUE(commit_and_apply(log_.plan_erasure({"ana"}, revision, 100).back()));
  EXPECT_FALSE(commit_and_apply(merge));
}

TEST_F(EventLogTest, TrimKeepsTheCapacityAndEveryEventAfterTheStartRevision) {
  std::map<cluster::Revision, uint32_t> event_counts = {{0, 0}};
  for (int round = 0; round < 300; ++round) {
    const cluster::Revision revision = add_batches(1 + round * 7 % 23);
    event_counts[revision] = event_count_;
    // Without merges, the trim deletes single batches.
    if (round < 200) {
      for (const auto& merge : log_.plan_rewrites(10)) ASSERT_TRUE(commit_and_apply(merge));
    }
    while (const auto trim = log_.plan_trim()) {
      ASSERT_LE(trim->conditions.size(), EventLog::kMaxTransactionKeyCount);
      ASSERT_TRUE(commit_and_apply(*trim));
    }
    pb::EventSegment page;
    log_.fill_page(log_.get_start_revision(), SIZE_MAX, page);
    ASSERT_EQ(page.batches_size(), event_count_ - event_counts.at(log_.get_start_revision()));
    ASSERT_GE(page.batches_size(), std::min<size_t>(kCapacity, event_count_));
    ASSERT_LT(log_.get_event_count(), kCapacity + 2 * EventLog::kMaxTransactionKeyCount);
  }
  EXPECT_EQ(load_log().get_start_revision(), log_.get_start_revision());
}

TEST_F(EventLogTest, ErasureTakesFarLessTimeThanReadingEveryEvent) {
  std::vector<cluster::WatchEvent> listing;
  for (cluster::Revision revision = 1; revision <= 100'000;) {
    pb::EventSegment segment;
    for (int index = 0; index < 50; ++index, ++revision) {
      pb::EventBatch& batch = *segment.add_batches();
      batch.set_revision(revision);
      batch.add_events()->mutable_command()->set_user_id("user-" + std::to_string(revision));
    }
    listing.push_back({{cluster::kEventSegmentPrefix + std::to_string(revision),
                        segment.SerializeAsString(), revision}});
  }
  const std::clock_t start_time = std::clock();
  log_.apply_changes(listing);
  const std::clock_t erasure_time = std::clock();
  // As a part of every other id, the first one defeats a search of the events' bytes.
  EXPECT_EQ(log_.plan_erasure({"user", "user-1"}, 100'000, 10).size(), 1);
  EXPECT_LT(std::clock() - erasure_time, (erasure_time - start_time) / 3);
}

}  // namespace
}  // namespace cuckoo::coordinator
