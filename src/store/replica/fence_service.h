#pragma once

#include "store/replica/replica.h"

namespace cuckoo::store {

/// Writes and reads the capture fences in take states. See docs/failover.md.
class FenceService {
 public:
  explicit FenceService(Replica& replica);

 private:
  Future<Result<pb::WriteResponse>> write_fence(pb::WriteCaptureFenceRequest request);
  Future<Result<pb::ReadCaptureFencesResponse>> read_fences(pb::ReadCaptureFencesRequest request);

  Replica& replica_;
};

}  // namespace cuckoo::store
