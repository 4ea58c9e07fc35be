#pragma once

#include "store/replica/purge_marks.h"
#include "store/replica/repairer.h"

namespace cuckoo::store {

/// Tells an erasure whether this store's files still have the user's audio, and has that purged
/// without the usual delays. Deletes the purge marks whose audio is gone.
class PurgeService {
 public:
  PurgeService(Replica& replica, Repairer& repairer, ChunkStore& chunk_store);

 private:
  Future<Result<pb::PurgeUserResponse>> purge_user(pb::PurgeUserRequest request);
  /// Outlasts the request, so that a repeated one finds its progress.
  Detached purge_user_marks(std::string user_hash, std::vector<PurgeMark> marks);
  /// Deletes `marks`, whose takes must be rewritten, once the removed blobs are zeroed.
  Future<Status> delete_marks(std::vector<PurgeMark> marks, bool is_urgent);
  Detached delete_marks_periodically();

  Replica& replica_;
  Repairer& repairer_;
  ChunkStore& chunk_store_;
  /// Of the running calls of purge_user_marks().
  std::set<std::string> busy_hashes_;
};

}  // namespace cuckoo::store
