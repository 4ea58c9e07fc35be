#pragma once

#include "cluster/key_value_store.h"
#include "cluster/keys.h"
#include "protocol/mixer_rpc.pb.h"

namespace cuckoo::cluster {

/// Commits at most once for one `room_id` and `lease_id`, however late a copy arrives: the key
/// exists until the lease expires, and etcd rejects a write that names an expired lease.
inline Transaction make_room_id_claim(RoomId room_id, LeaseId lease_id) {
  const std::string key = get_room_id_key(room_id);
  return {.conditions = {{key, 0}}, .puts = {{key, "", lease_id}}, .is_late_creation_safe = true};
}

/// Returns what must commit together with the first write of the room's record.
inline Transaction make_claim_transaction(const pb::CreateRoomRequest& request) {
  Transaction transaction;
  if (request.id_lease_id() != 0)
    transaction = make_room_id_claim(request.room_id(), request.id_lease_id());
  if (const pb::KeyClaim& claim = request.key_claim(); !claim.key().empty()) {
    transaction.conditions.push_back({claim.key(), 0});
    transaction.puts.push_back({claim.key(), claim.value(), claim.lease_id()});
  }
  return transaction;
}

}  // namespace cuckoo::cluster
