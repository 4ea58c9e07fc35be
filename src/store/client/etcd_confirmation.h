#pragma once

#include "cluster/environment.h"
#include "store/client/placement_map.h"

namespace cuckoo::store {

/// Implements StoreClient::confirm_etcd(). The transport must accept the stores' addresses.
Future<Status> confirm_etcd(Environment environment);
/// Implements TakeWriter::confirm_etcd(). `map` can be null.
Future<Status> confirm_etcd(Environment environment, const MapPointer& map, RoomId room_id);

}  // namespace cuckoo::store
