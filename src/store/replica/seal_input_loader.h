#pragma once

#include "store/replica/take_assembler.h"

namespace cuckoo::store {

/// Reads the manifests that a seal builds on, and first copies those that this store lacks.
class SealInputLoader {
 public:
  SealInputLoader(Replica& replica, BlobCopier& copier) : replica_(replica), copier_(copier) {}

  /// Sets the base of `input`, and reduces its new_keys to those that the base lacks.
  Future<Status> load_base(pb::TakeState state, BlobKeys acknowledged_keys, AssemblyInput& input);
  /// Fails with kDataLoss if no store has the manifest of state.proposal() or one of its new
  /// chunks.
  Future<Result<SealedTake>> load_proposal(pb::TakeState state);

 private:
  Future<Result<SealedTake>> load_manifest(TakeId take_id, uint64_t manifest_id);

  Replica& replica_;
  BlobCopier& copier_;
};

}  // namespace cuckoo::store
