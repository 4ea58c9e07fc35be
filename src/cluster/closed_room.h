#pragma once

#include "base/ids.h"
#include "cluster/key_value_store.h"
#include "protocol/records.pb.h"

// The commands that outlive a room's record, so that their retries get the first result.

namespace cuckoo::cluster {

/// Returns the write that must commit together with the deletion of the room's record.
Transaction::Put make_closed_room_put(RoomId room_id, const pb::RoomRecord& results,
                                      LeaseId lease_id);

/// Returns the `results` of that write, which are empty if there was none or it has expired.
Future<Result<pb::RoomRecord>> read_closed_room(KeyValueStore& store, RoomId room_id);

}  // namespace cuckoo::cluster
