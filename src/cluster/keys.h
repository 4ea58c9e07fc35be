#pragma once

#include <string>

#include "base/ids.h"

namespace cuckoo::cluster {

/// Of everything that nodes exchange, on their links and through etcd. Nodes of different versions
/// share neither.
inline constexpr int kProtocolVersion = 2;
/// Every etcd key starts with this prefix, which carries kProtocolVersion.
inline const std::string kKeyPrefix = "/cuckoo/v2/";
/// UpgradingStore moves the keys of the previous version from here.
inline const std::string kFormerKeyPrefix = "/cuckoo/v1/";
/// An empty value. It exists from before the first key is moved until after the last.
inline const std::string kUpgradeMarkerKey = kKeyPrefix + "upgrade";

// A recovery deletes only the keys that list_disposable_prefixes() in cluster_recovery.cpp names.

/// pb::ClusterRecord.
inline const std::string kClusterKey = kKeyPrefix + "cluster";
/// An empty value by incarnation id. Every write is conditional on its node's.
inline const std::string kIncarnationPrefix = kKeyPrefix + "incarnations/";
/// pb::EtcdAttestation.
inline const std::string kAttestationKey = kKeyPrefix + "attestation";
/// pb::PlacementMap.
inline const std::string kPlacementKey = kKeyPrefix + "store_placement";
/// pb::NodeRecord by node id.
inline const std::string kNodePrefix = kKeyPrefix + "nodes/";
/// The last pb::NodeRecord of every node that has not been retired, by node id. It has no lease.
inline const std::string kRosterPrefix = kKeyPrefix + "roster/";
/// An empty value by node id: a store that had quarantined files when it left the placement map. It
/// stays until the node is retired.
inline const std::string kDamagedStorePrefix = kKeyPrefix + "damaged_stores/";
/// pb::TakeoverTotals.
inline const std::string kTakeoverTotalsKey = kKeyPrefix + "takeover_totals";
/// pb::RoomCreation by the hash of an Idempotency-Key.
inline const std::string kRoomCreationPrefix = kKeyPrefix + "room-creations/";
/// pb::RoomRecord by room id.
inline const std::string kRoomPrefix = kKeyPrefix + "rooms/";
/// See get_room_id_key() and get_closed_room_key().
inline const std::string kRoomIdPrefix = kKeyPrefix + "room-ids/";
inline const std::string kClosedRoomPrefix = kKeyPrefix + "closed-rooms/";
/// Exists from the choice of a take's new revision until that is readable. Its deletion commits
/// together with the revision's event.
inline const std::string kRevisionPrefix = kRoomPrefix + "revisions/";
/// An empty value. Indexers write it to learn that their watches of kRoomPrefix are current.
inline const std::string kRoomBarrierKey = kRoomPrefix + "erasure";
/// The event feed.
inline const std::string kEventPrefix = kKeyPrefix + "events/";
/// pb::EventSegment. The rest of the key only has to be unique.
inline const std::string kEventSegmentPrefix = kEventPrefix + "segments/";
/// pb::EventArchiveEntry. The rest of the key is random.
inline const std::string kEventArchivePrefix = kEventPrefix + "archive/";
/// A decimal revision, up to which events have been deleted. Absent until the first deletion.
inline const std::string kEventStartKey = kEventPrefix + "start";
/// As kRoomBarrierKey, for kEventPrefix.
inline const std::string kEventBarrierKey = kEventPrefix + "barrier";
/// Empty values with leases, by a keyed hash of an erased user's id. See coordinator::CdnExpiry.
inline const std::string kCdnErasurePrefix = kKeyPrefix + "cdn-erasures/";
/// pb::WebhookCursor by the endpoint's name.
inline const std::string kWebhookPrefix = kKeyPrefix + "webhooks/";

inline std::string get_revision_key(TakeId take_id, uint32_t revision) {
  return kRevisionPrefix + format_take_id(take_id) + "/" + std::to_string(revision);
}
inline std::string get_room_key(RoomId room_id) { return kRoomPrefix + format_room_id(room_id); }
/// An empty value, under the lease that every write of the room's creation names.
inline std::string get_room_id_key(RoomId room_id) {
  return kRoomIdPrefix + format_room_id(room_id);
}
/// A pb::RoomRecord with only the results of a deleted room's commands, without user ids. It has
/// a lease.
inline std::string get_closed_room_key(RoomId room_id) {
  return kClosedRoomPrefix + format_room_id(room_id);
}

}  // namespace cuckoo::cluster
