#pragma once

#include "base/ids.h"
#include "cluster/environment.h"
#include "protocol/mixer_rpc.pb.h"

namespace cuckoo::coordinator {

/// The etcd keys that bind an Idempotency-Key to the room that it created.
///
/// A room id is never derived from the key: a late retry would create a closed room again, and its
/// takes would collide with the finished ones. Instead the mixer claims the key in the transaction
/// that creates the room. If that commits after its request was refused, the coordinator releases
/// the key and closes the room. A retry confirms the key before it returns the room, and
/// compare-and-swap lets only one of the two succeed.
class CreationKeys {
 public:
  explicit CreationKeys(Environment environment) : environment_(environment) {}

  /// Returns a claim without its value.
  Future<Result<pb::KeyClaim>> prepare_claim(std::string idempotency_key);
  static void set_claim_value(RoomId room_id, const pb::RoomSettings& settings,
                              pb::KeyClaim& claim);

  /// Returns the room that `key` created. Fails with kNotFound if the key is unused.
  Future<Result<pb::RoomState>> confirm_key(std::string key, pb::RoomSettings settings);
  /// Resolves with true if confirm_key() has not returned `room_id`, and now never will.
  Future<bool> release_key(std::string key, RoomId room_id, Time claim_time);

  /// Call when etcd does not know the lease of a claim, as after its replacement.
  void invalidate_lease() { lease_grant_time_.reset(); }

 private:
  Future<Result<cluster::LeaseId>> get_lease();

  Environment environment_;
  /// Shared by the keys that are claimed within a few seconds.
  cluster::LeaseId lease_id_ = 0;
  std::optional<Time> lease_grant_time_;
  std::vector<Promise<Result<cluster::LeaseId>>> lease_waiters_;
  bool is_granting_ = false;
};

}  // namespace cuckoo::coordinator
