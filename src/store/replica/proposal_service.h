#pragma once

#include "store/replica/blob_copier.h"

namespace cuckoo::store {

/// A replica's side of a seal's proposal: stores the candidate manifest with all of its chunks.
class ProposalService {
 public:
  ProposalService(Replica& replica, BlobCopier& copier);

 private:
  Future<Result<pb::WriteResponse>> accept_proposal(pb::ProposeRequest request);

  Replica& replica_;
  BlobCopier& copier_;
};

Error make_contention_error();

}  // namespace cuckoo::store
