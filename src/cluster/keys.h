#pragma once

#include <string>

#include "base/ids.h"

namespace cuckoo::cluster {

/// Every etcd key starts with this prefix, which carries the version of the records' format.
inline const std::string kKeyPrefix = "/cuckoo/v1/";
/// A random value that tells one etcd cluster's history from another's.
inline const std::string kHistoryIdKey = kKeyPrefix + "history_id";
/// pb::NodeRecord by node id.
inline const std::string kNodePrefix = kKeyPrefix + "nodes/";
/// pb::RoomRecord by room id.
inline const std::string kRoomPrefix = kKeyPrefix + "rooms/";

inline std::string get_room_key(RoomId room_id) { return kRoomPrefix + format_room_id(room_id); }

}  // namespace cuckoo::cluster
