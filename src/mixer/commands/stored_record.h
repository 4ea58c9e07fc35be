#pragma once

#include "cluster/feed_events.h"
#include "mixer/commands/record_commit.h"

namespace cuckoo::mixer {

/// A room's key in etcd, as its primary last read or wrote it. Every change is a compare-and-swap,
/// and commits together with the feed's events.
class StoredRecord {
 public:
  explicit StoredRecord(RoomId room_id);

  /// The key holds a record with `state` at `revision` (0: it is absent).
  void record_revision(cluster::Revision revision, const pb::RoomState& state);
  /// The key may hold something else from now on.
  void forget_revision() { revision_.reset(); }
  /// `attachment` joins the next write.
  void attach_transaction(cluster::Transaction attachment) { attachment_ = std::move(attachment); }

  /// Both need the revision. This one forgets it, because the write's outcome can stay unknown.
  RecordWrite prepare_write(const pb::RoomRecord& draft, WallTime time);
  /// `record` is the stored one. Its commands remain under `lease_id`, for their retries.
  [[nodiscard]] cluster::Transaction make_deletion(const pb::RoomRecord& record,
                                                   cluster::LeaseId lease_id, WallTime time) const;

  [[nodiscard]] const std::string& get_key() const { return key_; }
  [[nodiscard]] std::optional<cluster::Revision> get_revision() const { return revision_; }

 private:
  const std::string key_;
  std::optional<cluster::Revision> revision_;
  /// Of the record in `revision_`, whose events the feed has, announced or not.
  cluster::FeedPosition position_;
  cluster::Transaction attachment_;
};

}  // namespace cuckoo::mixer
