#pragma once

#include "store/replica/take_assembler.h"

namespace cuckoo::store {

/// Finishes takes. The protocol is described in docs/take-store.md.
class Sealer {
 public:
  Sealer(Replica& replica, Repairer& repairer);

  /// Makes one attempt, or joins the one in progress. Without a description, derives one.
  Future<Status> seal_take(TakeId take_id, std::optional<pb::TakeDescription> description);

  [[nodiscard]] uint64_t get_sealed_take_count() const { return sealed_take_count_; }

 private:
  struct FencedTake {
    pb::TakeState state;
    BlobKeys keys;
  };

  Future<Result<pb::Empty>> handle_seal_request(pb::SealRequest request);
  Future<Result<pb::Empty>> accept_proposal(pb::ProposeRequest request);

  Future<Status> attempt_seal(TakeId take_id, std::optional<pb::TakeDescription> description);
  Future<Result<cluster::KeyValue>> open_seal_key(std::string key);
  Future<Result<FencedTake>> fence_replicas(TakeId take_id);
  /// Returns the state that the take has if the proposal wins.
  Future<Result<pb::TakeState>> propose_manifest(pb::TakeState open_state, SealedTake sealed);
  Future<Result<pb::TakeState>> choose_manifest(TakeId take_id, cluster::KeyValue seal_key,
                                                std::optional<pb::TakeDescription> description);

  Replica& replica_;
  Repairer& repairer_;
  TakeAssembler assembler_{replica_, repairer_};
  std::map<TakeId, std::vector<Promise<Status>>> attempts_;
  uint64_t sealed_take_count_ = 0;
};

}  // namespace cuckoo::store
