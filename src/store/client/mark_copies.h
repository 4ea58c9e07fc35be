#pragma once

#include "store/client/placement_map.h"
#include "store/client/replica.pb.h"

// Copies the marks of a write that only two replicas have to stores outside the write's group,
// which keep them through an outage or a loss of etcd.

namespace cuckoo::store {

/// Keeps the newest mark of each incarnation. Ignores an empty `mark`.
void merge_store_mark(pb::StoreMarks& marks, const std::string& node_id, const pb::WriteMark& mark);

/// Returns the addresses of up to two usable stores that are not replicas of the room.
std::vector<std::string> select_mark_keepers(const pb::PlacementMap& map, RoomId room_id,
                                             const std::function<bool(StoreIndex)>& is_usable);

/// Resolves once one of the stores has synced `marks`, or all have failed or timed out.
Future<> send_marks_to_keepers(Transport& transport, const std::vector<std::string>& addresses,
                               const pb::StoreMarks& marks);

}  // namespace cuckoo::store
