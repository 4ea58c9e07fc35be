#pragma once

#include "store/replica/replica.h"

namespace cuckoo::store {

/// Remembers the newest changes to finished takes that were made on this store, for its peers to
/// poll. A peer that misses some compares its states with the store's instead.
class ChangeFeed {
 public:
  ChangeFeed(Replica& replica, const cluster::NodeDirectory& directory);

  /// Merges `state` on the disk and publishes the result.
  Future<Status> publish_state(pb::TakeState state);
  /// Succeeds once two replicas have every deletion and erasure that was published in `groups`.
  Future<Status> confirm_removals(GroupSet groups);
  /// Takes that finished before this time have expired by this store's options and clock, or 0.
  [[nodiscard]] int64_t get_retention_cutoff_unix_ms() const;

 private:
  /// Like publish_state(), and replaces `state` with the result.
  Future<Status> merge_and_publish(pb::TakeState& state);
  Future<Status> confirm_removal(TakeId take_id);
  Detached confirm_removals_periodically();
  Future<Result<pb::WriteResponse>> merge_state(pb::MergeStateRequest request);
  Future<Result<pb::PollChangesResponse>> poll_changes(pb::PollChangesRequest request);

  Replica& replica_;
  const cluster::NodeDirectory& directory_;
  std::deque<pb::TakeState> changes_;
  /// The cursor of changes_.front().
  uint64_t first_cursor_ = 0;
};

}  // namespace cuckoo::store
