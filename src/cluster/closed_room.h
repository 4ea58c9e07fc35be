#pragma once

#include "cluster/key_value_store.h"
#include "protocol/mixer_rpc.pb.h"

// The commands that outlive a room's record, so that their retries get the first result.

namespace cuckoo::cluster {

/// Returns the write that must commit together with the deletion of `record`.
Transaction::Put make_closed_room_put(const pb::RoomRecord& record, LeaseId lease_id);

/// Returns the event with which a deleted room applied `request`, or fails with kNotFound.
Future<Result<pb::RoomEvent>> find_closed_room_event(KeyValueStore& store,
                                                     pb::RoomCommandRequest request);

}  // namespace cuckoo::cluster
