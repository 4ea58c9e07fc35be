#pragma once

#include <bitset>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>

#include "base/ids.h"
#include "cluster/keys.h"
#include "cluster/prefix_mirror.h"
#include "store/client/placement.pb.h"

namespace cuckoo::store {

using cluster::kPlacementKey;
/// pb::RecoveryOffer by node id, during a recovery.
inline const std::string kRecoveryOfferPrefix = cluster::kKeyPrefix + "recovery_offers/";
/// pb::StoreReport by node id.
inline const std::string kStoreReportPrefix = cluster::kKeyPrefix + "store_reports/";
/// pb::StoreSilence by node id.
inline const std::string kStoreSilencePrefix = cluster::kKeyPrefix + "store_silences/";
/// By take id, while the take is being sealed: a seal id, then the winning pb::TakeState.
inline const std::string kSealPrefix = cluster::kKeyPrefix + "seals/";

inline constexpr size_t kReplicaCount = 3;
inline constexpr size_t kWriteQuorum = 2;
inline constexpr int kGroupBits = 8;
inline constexpr uint32_t kGroupCount = 1 << kGroupBits;

/// Two acknowledgements save a chunk only if both arrive this soon after it was sent.
inline constexpr Duration kAppendTimeout = 5s;
/// Timeout of other calls to a store.
inline constexpr Duration kStoreCallTimeout = 5s;

using GroupSet = std::bitset<kGroupCount>;
/// Index into PlacementMap.stores. Valid for one version of the map only.
using StoreIndex = uint32_t;
using MapPointer = std::shared_ptr<const pb::PlacementMap>;

GroupSet to_group_set(const google::protobuf::RepeatedField<uint32_t>& group_indexes);
google::protobuf::RepeatedField<uint32_t> to_group_indexes(const GroupSet& groups);

/// A placement group is a range of room ids.
constexpr uint32_t get_group_index(RoomId room_id) { return room_id >> (64 - kGroupBits); }
constexpr RoomId get_first_room_id(uint32_t group_index) {
  return RoomId{group_index} << (64 - kGroupBits);
}

inline const pb::PlacementGroup& get_group(const pb::PlacementMap& map, RoomId room_id) {
  return map.groups(get_group_index(room_id));
}

/// The stores that receive the group's writes.
inline std::span<const StoreIndex> get_replicas(const pb::PlacementGroup& group) {
  return {group.store_indexes().data(), kReplicaCount};
}

/// The replica that hashes the room's open takes, and is the first to be asked to seal them.
inline const pb::PlacedStore& get_preferred_sealer(const pb::PlacementMap& map, RoomId room_id) {
  return map.stores(get_replicas(get_group(map, room_id))[room_id % kReplicaCount]);
}

inline bool has_earlier_replicas(const pb::PlacementGroup& group) {
  return std::cmp_greater(group.store_indexes_size(), kReplicaCount);
}

inline bool is_present(const pb::PlacedStore& store) {
  return store.presence() == pb::PRESENCE_PRESENT;
}

inline bool accepts_groups(const pb::PlacedStore& store) {
  return is_present(store) && !store.is_draining();
}

/// The current replicas, then the other members of earlier replica sets.
std::vector<StoreIndex> get_holders(const pb::PlacementGroup& group);
/// The stores that hold any of `groups`.
std::set<StoreIndex> find_holders(const pb::PlacementMap& map, const GroupSet& groups);

/// The number of groups of which each store is a current replica.
std::vector<uint32_t> count_groups_per_store(const pb::PlacementMap& map);

std::optional<StoreIndex> find_store(const pb::PlacementMap& map, std::string_view node_id);

/// Returns a lost store that shares a replica set with store `index`, which then must not be
/// declared lost too: the two may hold the only copies of a frame.
const pb::PlacedStore* find_lost_partner(const pb::PlacementMap& map, StoreIndex index);

/// Returns null unless `bytes` is a map on which the other functions here are safe.
MapPointer parse_placement_map(const std::string& bytes);

/// True if the maps have one cluster id or, if either is from before those, a store in common.
bool is_same_cluster(const pb::PlacementMap& left, const pb::PlacementMap& right);

/// Orders two maps of one cluster.
inline bool is_newer(const pb::PlacementMap& map, const pb::PlacementMap& other) {
  return std::pair(map.incarnation(), map.version()) >
         std::pair(other.incarnation(), other.version());
}

/// Gives `map` its next version. Versions follow the wall clock, so that maps written before and
/// after a loss of etcd do not share one.
void advance_version(pb::PlacementMap& map, WallTime now);

/// Returns the transaction that writes `map` if the key's revision is `expected_revision`.
cluster::Transaction make_map_update(const pb::PlacementMap& map,
                                     cluster::Revision expected_revision);

/// The placement map and the stores' reports, as etcd holds them.
struct PlacementSnapshot {
  MapPointer map;  ///< Null if there is none.
  cluster::Revision map_revision = 0;
  std::map<std::string, pb::StoreReport> reports;
};

Future<Result<PlacementSnapshot>> read_placement_snapshot(cluster::KeyValueStore& key_value_store);

/// True if a group can have only one complete copy without store `index`, because its other
/// replicas still copy takes. The map does not say which groups a store has held, so all count.
bool has_group_with_one_copy(const pb::PlacementMap& map, const PlacementSnapshot& snapshot,
                             std::optional<StoreIndex> index);

/// Adds `node_id` to map.damaged_store_ids(), unless it is there.
void add_damaged_store(pb::PlacementMap& map, const std::string& node_id);

Error make_no_map_error();

}  // namespace cuckoo::store
