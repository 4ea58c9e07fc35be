#pragma once

#include "store/replica/fence_cache.h"
#include "store/replica/replica.h"

namespace cuckoo::store {

/// Writes and reads the capture fences in take states. See docs/commands.md.
class FenceService {
 public:
  /// `cache` must be the replica's ChunkStore.
  FenceService(Replica& replica, FenceCache& cache);

 private:
  Future<Result<pb::WriteResponse>> write_fence(pb::WriteCaptureFenceRequest request);
  Future<Result<pb::ReadCaptureFencesResponse>> read_fences(pb::ReadCaptureFencesRequest request);

  Replica& replica_;
  FenceCache& cache_;
};

}  // namespace cuckoo::store
