#pragma once

#include "coordinator/index/indexer_client.h"

namespace cuckoo::coordinator {

/// Finds a room's primary in this coordinator's index, or else in an indexer's.
class RoomLocator {
 public:
  RoomLocator(Scheduler& scheduler, const RoomIndex& index, IndexerClient& indexers);

  /// Resolves with revision 0 if the index lacks the room or does not answer. The result is ready
  /// at once if the index is local.
  Future<pb::RoomPrimary> find_primary(RoomId room_id, bool lists_standbys);

 private:
  [[nodiscard]] pb::RoomPrimary find_local_primary(RoomId room_id, bool lists_standbys) const;
  /// Lookups that start while a request is unanswered share the next one.
  Detached run_lookups();
  Future<Status> send_lookups(pb::RoomPrimaryRequest request,
                              std::vector<Promise<pb::RoomPrimary>> promises);

  Scheduler& scheduler_;
  const RoomIndex& index_;
  IndexerClient& indexers_;
  pb::RoomPrimaryRequest next_request_;
  /// One for each room of `next_request_`.
  std::vector<Promise<pb::RoomPrimary>> next_promises_;
  bool is_running_ = false;
};

}  // namespace cuckoo::coordinator
