#pragma once

#include "cluster/environment.h"
#include "store/client/placement_map.h"

namespace cuckoo::store {

/// How long a store waits for the `recorded_revision` of a pb::EtcdWitnessRequest.
inline constexpr Duration kWitnessRecordTimeout = 4s;

/// Implements StoreClient::confirm_etcd(). The transport must accept the stores' addresses.
Future<Status> confirm_etcd(Environment environment);
/// Implements StoreClient::record_etcd_revision().
Future<Status> record_etcd_revision(Environment environment);
/// Checks etcd against a majority of the replicas of `room_id`, by the map in etcd.
Future<Status> confirm_etcd_with_group(Environment environment, RoomId room_id);
/// Implements TakeWriter::confirm_etcd(). `map` can be null.
Future<Status> confirm_etcd(Environment environment, const MapPointer& map, RoomId room_id);

}  // namespace cuckoo::store
