#pragma once

#include "store/client/placement_cache.h"
#include "store/client/replica.pb.h"

namespace cuckoo::store {

/// Keeps the newest mark of each incarnation. Ignores an empty `mark`.
void merge_store_mark(pb::StoreMarks& marks, const std::string& node_id, const pb::WriteMark& mark);

/// Copies the marks of a write that only two replicas have to its keepers: the stores outside the
/// write's group, which keep them through an outage or a loss of etcd. Each keeper is retried until
/// it has them.
class MarkCopier {
 public:
  /// The transport of `environment` must accept the stores' addresses. The methods require that
  /// `placement` has a map.
  MarkCopier(Environment environment, const PlacementCache& placement)
      : environment_(environment), placement_(placement) {}

  [[nodiscard]] bool has_keepers() const {
    return std::cmp_greater(placement_.get_map()->stores_size(), kReplicaCount);
  }
  /// Resolves once every keeper has synced `marks`, or after MarkRecorder::kTimeout. Waits only for
  /// keepers that are `is_usable`, by default those that are present, and for none that has
  /// confirmed no request for that long.
  Future<> copy_marks(RoomId room_id, const pb::StoreMarks& marks,
                      const std::function<bool(StoreIndex)>& is_usable = nullptr);

 private:
  struct PendingCopy {
    Promise<> promise;
    /// Of the keepers that have yet to sync the marks.
    size_t keeper_count = 0;
  };

  struct Keeper {
    /// Not sent yet, or sent in a request that failed.
    pb::StoreMarks pending_marks;
    /// They wait for the next request to succeed.
    std::vector<std::shared_ptr<PendingCopy>> waiters;
    size_t request_count = 0;
    /// The next request follows as soon as request_count is 0.
    bool is_due = false;
    /// The start of the first request after the last successful one.
    std::optional<Time> unconfirmed_time;
  };

  Detached send_marks(std::string node_id, Keeper& keeper);
  /// Sends every keeper its pending marks, in one request at a time.
  void send_pending_marks();
  Detached retry_pending_marks();
  /// Calls send_pending_marks() if `promise` is overdue, and resolves it at the timeout.
  Detached enforce_timeouts(Promise<> promise);

  Environment environment_;
  const PlacementCache& placement_;
  /// By node id.
  std::map<std::string, Keeper> keepers_;
  bool is_retrying_ = false;
};

}  // namespace cuckoo::store
