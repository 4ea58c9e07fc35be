#pragma once

#include "store/replica/replica.h"

namespace cuckoo::store {

/// A take's key in etcd, as one attempt to seal it last read or wrote it.
struct SealKey {
  std::string name;
  cluster::Revision revision = 0;
  /// The winner. Before the decision, it has only proposal.seal_id.
  pb::TakeState state;
  /// This attempt wrote `revision`, so no other one proposes with that ballot.
  bool is_owned = false;
};

/// Creates, updates and deletes the keys in etcd that let one of a take's concurrent seals win.
class SealKeys {
 public:
  explicit SealKeys(Replica& replica) : replica_(replica) {}

  /// Creates the key, or reads it if it exists.
  Future<Result<SealKey>> open_key(std::string name);
  /// Writes seal_key.state and `transaction` unless the key has changed.
  Future<Status> update_key(SealKey& seal_key, cluster::Transaction transaction);
  /// Call it once two replicas have `state`.
  Future<> delete_key(SealKey seal_key, pb::TakeState state);
  /// Exceeds `highest_seal_id`. It follows the wall clock, so that a later key's is rarely lower.
  uint64_t create_seal_id(uint64_t highest_seal_id);

 private:
  Replica& replica_;
  uint64_t opened_key_count_ = 0;
};

}  // namespace cuckoo::store
