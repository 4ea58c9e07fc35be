#pragma once

#include "base/semaphore.h"
#include "store/replica/seal_input_loader.h"
#include "store/replica/seal_keys.h"

namespace cuckoo::store {

/// What a mixer knows of the take that it wants sealed.
struct WriterDeclaration {
  std::optional<pb::TakeDescription> description;
  BlobKeys acknowledged_keys;
  /// Freezes the finished take, and gives it a final manifest.
  bool finalizes_take = false;
};

/// Finishes takes and revises finished ones. The protocol is described in docs/take-store.md.
class Sealer {
 public:
  Sealer(Replica& replica, BlobCopier& copier);

  /// Makes one attempt to give the take a manifest that covers `declaration`, this store's chunks
  /// and those of a quorum. Waits for an attempt that is in progress, and fails if that does.
  Future<Status> seal_take(TakeId take_id, WriterDeclaration declaration = {});

  [[nodiscard]] uint64_t get_sealed_take_count() const { return sealed_take_count_; }

 private:
  struct FencedTake {
    pb::TakeState state;
    BlobKeys keys;
    /// The latest wall clock of the replicas that answered.
    int64_t wall_time_unix_ms = 0;
    bool has_full_replica = false;
    uint32_t revision_floor = 0;
  };

  struct Decision {
    pb::TakeState state;
    /// An earlier attempt built the manifest, so it may not cover this one's declaration.
    bool is_inherited = false;
  };

  Future<Result<pb::Empty>> handle_seal_request(pb::SealRequest request);
  Future<Result<pb::Empty>> finalize_take(pb::FinalizeTakeRequest request);

  Future<Status> attempt_seal(TakeId take_id, WriterDeclaration declaration);
  Future<Result<FencedTake>> fence_replicas(TakeId take_id, uint64_t seal_id, bool freezes_take);
  /// Raises the key's seal id if a replica has been fenced with a higher one.
  Future<Result<FencedTake>> fence_with_highest_id(TakeId take_id, SealKey& seal_key,
                                                   bool freezes_take);
  /// Has two replicas store the manifest and its chunks, and record `proposal` if that has a
  /// ballot.
  Future<Status> propose_manifest(const FencedTake& fenced, const SealedTake& sealed,
                                  pb::TakeState::Proposal proposal);
  /// Proposes the manifest with the key's seal id and ballot, and writes it to the key.
  Future<Result<pb::TakeState>> decide_manifest(const FencedTake& fenced, const SealedTake& sealed,
                                                pb::TakeState::Proposal proposal,
                                                SealKey& seal_key);
  Future<Result<pb::TakeState>> decide_new_manifest(FencedTake fenced, AssemblyInput input,
                                                    SealKey& seal_key);
  Future<Result<Decision>> choose_manifest(TakeId take_id, SealKey& seal_key,
                                           WriterDeclaration declaration);

  Replica& replica_;
  SealKeys seal_keys_{replica_};
  SealInputLoader loader_;
  TakeAssembler assembler_;
  std::map<TakeId, std::vector<Promise<Status>>> attempts_;
  Semaphore permits_;
  uint64_t sealed_take_count_ = 0;
};

}  // namespace cuckoo::store
