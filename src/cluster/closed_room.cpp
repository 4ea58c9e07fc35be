#include "cluster/closed_room.h"

#include "cluster/keys.h"

namespace cuckoo::cluster {

Transaction::Put make_closed_room_put(RoomId room_id, const pb::RoomRecord& results,
                                      LeaseId lease_id) {
  return {get_closed_room_key(room_id), results.SerializeAsString(), lease_id};
}

Future<Result<pb::RoomRecord>> read_closed_room(KeyValueStore& store, RoomId room_id) {
  const Result<KeyValue> entry = co_await store.get(get_closed_room_key(room_id));
  if (!entry) co_return Error{ErrorCode::kUnavailable, entry.error().message};
  pb::RoomRecord results;
  results.ParseFromString(entry->value);
  co_return std::move(results);
}

}  // namespace cuckoo::cluster
