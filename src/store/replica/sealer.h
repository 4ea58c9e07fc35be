#pragma once

#include "store/replica/take_assembler.h"

namespace cuckoo::store {

/// What a mixer knows of the take that it wants sealed.
struct WriterDeclaration {
  std::optional<pb::TakeDescription> description;
  BlobKeys acknowledged_keys;
};

/// Finishes takes and revises finished ones. The protocol is described in docs/take-store.md.
class Sealer {
 public:
  Sealer(Replica& replica, Repairer& repairer);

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
  };

  Future<Result<pb::Empty>> handle_seal_request(pb::SealRequest request);
  Future<Result<pb::Empty>> accept_proposal(pb::ProposeRequest request);

  Future<Status> attempt_seal(TakeId take_id, WriterDeclaration declaration);
  Future<Result<cluster::KeyValue>> open_seal_key(std::string key);
  Future<Result<FencedTake>> fence_replicas(TakeId take_id);
  /// Sets the base of `input`, and reduces its new_keys to those that the base lacks.
  Future<Status> load_base(pb::TakeState state, BlobKeys acknowledged_keys, AssemblyInput& input);
  /// Returns the state that the take has if the proposal wins.
  Future<Result<pb::TakeState>> propose_manifest(pb::TakeState previous_state, SealedTake sealed);
  /// Updates `seal_key` if it writes the key.
  Future<Result<pb::TakeState>> choose_manifest(TakeId take_id, cluster::KeyValue& seal_key,
                                                WriterDeclaration declaration);
  /// Has a quorum store `state`, and then starts deleting the keys.
  Future<Status> commit_state(cluster::KeyValue seal_key, pb::TakeState state);

  Replica& replica_;
  Repairer& repairer_;
  TakeAssembler assembler_{replica_, repairer_};
  std::map<TakeId, std::vector<Promise<Status>>> attempts_;
  uint64_t sealed_take_count_ = 0;
};

}  // namespace cuckoo::store
