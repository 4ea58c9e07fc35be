#pragma once

#include "base/ids.h"
#include "cluster/shared_lease.h"
#include "coordinator/coordinator.pb.h"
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
  struct Entry {
    std::string key;
    pb::RoomCreation creation;
    cluster::Revision revision = 0;
  };

  explicit CreationKeys(Environment environment) : environment_(environment) {}

  /// For the claims of keys and of room ids. The first call starts refresh_lease().
  cluster::SharedLease& get_shared_lease();

  static std::string get_etcd_key(const std::string& idempotency_key);
  /// Completes `request.key_claim`, which has its key, from the other fields of `request`.
  static void set_claim_value(pb::CreateRoomRequest& request);

  /// Fails with kNotFound if the key is unused.
  Future<Result<Entry>> read_key(std::string key);
  /// Returns the room that the key created. Fails with kNotFound if the key has been released.
  Future<Result<pb::RoomState>> confirm_key(Entry entry, pb::RoomSettings settings);
  /// Resolves with true if confirm_key() has not returned `room_id`, and now never will.
  Future<Result<bool>> release_key(std::string key, RoomId room_id, Time claim_time);

 private:
  /// Spares the first admission after an idle period the commit of a lease.
  Detached refresh_lease();

  Environment environment_;
  cluster::SharedLease shared_lease_{environment_};
  bool is_refreshing_ = false;
};

}  // namespace cuckoo::coordinator
