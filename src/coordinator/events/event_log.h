#pragma once

#include <map>
#include <set>

#include "cluster/feed_events.pb.h"
#include "cluster/key_value_store.h"

namespace cuckoo::coordinator {

/// A copy of the keys under cluster::kEventPrefix, and the transactions that maintain them. It is a
/// function of their current values, so skipping revisions of etcd loses no event.
///
/// Each planned transaction has a condition on every key that it writes or deletes. So any number
/// of coordinators may commit them, from a copy of any age.
class EventLog {
 public:
  static constexpr size_t kDefaultCapacity = 500'000;
  static constexpr size_t kMaxTransactionKeyCount = cluster::Transaction::kMaxOperationCount;
  /// Segments with fewer batches are merged, so that a listing reads few keys.
  static constexpr size_t kMinSegmentBatchCount = 16;

  /// Leaves room in a transaction for the segments that overlap these.
  static constexpr size_t kMovedSegmentCount = 40;

  /// The move of the oldest events to an object.
  struct Move {
    /// The batches after `start_revision` and up to `last_revision`. There can be none.
    pb::EventSegment content;
    cluster::Revision start_revision = 0;
    cluster::Revision last_revision = 0;
    /// Has a condition on every key of `content`, so an object that lacks an erasure is never used.
    cluster::Transaction trim;
  };

  /// plan_trim() keeps the newest `capacity` events.
  explicit EventLog(size_t capacity = kDefaultCapacity) : capacity_(capacity) {}
  EventLog(EventLog&&) = default;

  /// `changes` must lead from one revision of etcd to another.
  void apply_changes(const std::vector<cluster::WatchEvent>& changes);

  /// The log has every event after this revision.
  [[nodiscard]] cluster::Revision get_start_revision() const;
  [[nodiscard]] bool has_unreadable_key() const { return !unreadable_keys_.empty(); }
  [[nodiscard]] size_t get_event_count() const { return event_count_; }
  [[nodiscard]] bool has_events_after(cluster::Revision revision) const {
    return !batches_.empty() && batches_.rbegin()->first.first > revision;
  }
  /// The time of the newest batch by its writer's clock, or 0.
  [[nodiscard]] int64_t get_last_unix_ms() const;
  /// Identifies the history that leads to `revision`: the id of the last event `history_unverified`
  /// up to it. Empty if the log has none.
  [[nodiscard]] std::optional<uint64_t> find_history_id(cluster::Revision revision) const;
  /// Adds the batches after `revision` to `page`, up to `limit` events, and returns the revision of
  /// the last. It passes `limit` rather than split a revision.
  cluster::Revision fill_page(cluster::Revision revision, size_t limit,
                              pb::EventSegment& page) const;
  [[nodiscard]] std::optional<pb::EventBatch> find_batch(cluster::Revision revision,
                                                         uint64_t batch_id) const;

  /// Joins the oldest keys that hold few batches, and rewrites those that have an old secret.
  [[nodiscard]] std::vector<cluster::Transaction> plan_rewrites(size_t max_count) const;
  /// Deletes the oldest segments beyond the capacity, if there are any.
  [[nodiscard]] std::optional<cluster::Transaction> plan_trim() const;
  /// As plan_trim(), but empty until enough segments for one object are beyond the capacity.
  [[nodiscard]] std::optional<Move> plan_move() const;
  /// Removes `user_ids` from the events up to `last_revision`.
  [[nodiscard]] std::vector<cluster::Transaction> plan_erasure(
      const std::set<std::string>& user_ids, cluster::Revision last_revision,
      size_t max_count) const;

 private:
  /// A batch's revision and id.
  using Position = std::pair<cluster::Revision, uint64_t>;

  struct Segment {
    cluster::Revision key_revision = 0;
    /// Ascending, and never empty.
    std::vector<Position> positions;
    /// So that an erasure parses only the segments that may name its user.
    std::vector<uint32_t> user_hashes;
  };
  using SegmentMap = std::map<std::string, Segment>;

  struct Batch {
    /// A pb::EventBatch.
    std::string bytes;
    size_t event_count = 0;
    SegmentMap::const_iterator segment;
  };

  [[nodiscard]] Move select_trim(size_t max_key_count) const;
  void add_segment(const cluster::KeyValue& entry);
  void remove_segment(const std::string& key);
  void append_batches(const Segment& segment, pb::EventSegment& value) const;

  size_t capacity_;
  std::map<Position, Batch> batches_;
  SegmentMap segments_;
  /// The first of each segment that has fewer than kMinSegmentBatchCount.
  std::set<Position> unmerged_positions_;
  /// Of the events `history_unverified`.
  std::set<Position> history_positions_;
  std::set<std::string> old_secret_keys_;
  /// The revisions of the keys that no secret decrypts. They hold no later event.
  std::map<std::string, cluster::Revision> unreadable_keys_;
  size_t event_count_ = 0;
  /// The value of cluster::kEventStartKey, and that key's revision.
  cluster::Revision trimmed_revision_ = 0;
  cluster::Revision start_key_revision_ = 0;
};

}  // namespace cuckoo::coordinator
