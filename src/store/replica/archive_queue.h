#pragma once

#include "store/replica/change_feed.h"

namespace cuckoo::store {

/// Tells the coordinators' archivers which takes wait for them.
class ArchiveQueueService {
 public:
  ArchiveQueueService(Replica& replica, const ChangeFeed& change_feed);

 private:
  Future<Result<pb::ListArchiveQueueResponse>> list_queue(pb::ListArchiveQueueRequest request);

  Replica& replica_;
  const ChangeFeed& change_feed_;
};

/// Returns the key of the queue entry that `state` needs, if any.
std::optional<std::string> make_archive_queue_key(const pb::TakeState& state);

}  // namespace cuckoo::store
