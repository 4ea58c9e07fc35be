#include "store/client/placement_map.h"

#include <algorithm>

namespace cuckoo::store {
namespace {

bool is_valid_group(const pb::PlacementGroup& group, size_t store_count) {
  const auto& indexes = group.store_indexes();
  if (indexes.empty() || indexes.size() % kReplicaCount != 0) return false;
  for (auto set = indexes.begin(); set != indexes.end(); set += kReplicaCount) {
    if (set[0] == set[1] || set[0] == set[2] || set[1] == set[2]) return false;
  }
  return std::ranges::max(indexes) < store_count;
}

}  // namespace

GroupSet to_group_set(const google::protobuf::RepeatedField<uint32_t>& group_indexes) {
  GroupSet groups;
  for (const uint32_t group_index : group_indexes) {
    if (group_index < kGroupCount) groups.set(group_index);
  }
  return groups;
}

google::protobuf::RepeatedField<uint32_t> to_group_indexes(const GroupSet& groups) {
  google::protobuf::RepeatedField<uint32_t> group_indexes;
  if (groups.none()) return group_indexes;
  for (uint32_t group_index = 0; group_index < kGroupCount; ++group_index) {
    if (groups[group_index]) group_indexes.Add(group_index);
  }
  return group_indexes;
}

std::vector<StoreIndex> get_holders(const pb::PlacementGroup& group) {
  std::vector<StoreIndex> holders;
  for (const StoreIndex index : group.store_indexes()) {
    if (std::ranges::count(holders, index) == 0) holders.push_back(index);
  }
  return holders;
}

std::set<StoreIndex> find_holders(const pb::PlacementMap& map, const GroupSet& groups) {
  std::set<StoreIndex> indexes;
  for (const uint32_t group_index : to_group_indexes(groups)) {
    const pb::PlacementGroup& group = map.groups(group_index);
    indexes.insert(group.store_indexes().begin(), group.store_indexes().end());
  }
  return indexes;
}

std::vector<uint32_t> count_groups_per_store(const pb::PlacementMap& map) {
  std::vector<uint32_t> group_counts(map.stores_size());
  for (const pb::PlacementGroup& group : map.groups()) {
    for (const StoreIndex index : get_replicas(group)) ++group_counts[index];
  }
  return group_counts;
}

std::optional<StoreIndex> find_store(const pb::PlacementMap& map, std::string_view node_id) {
  for (int index = 0; index < map.stores_size(); ++index) {
    if (map.stores(index).node_id() == node_id) return index;
  }
  return std::nullopt;
}

const pb::PlacedStore* find_lost_partner(const pb::PlacementMap& map, StoreIndex index) {
  for (const pb::PlacementGroup& group : map.groups()) {
    const auto& indexes = group.store_indexes();
    for (auto set = indexes.begin(); set != indexes.end(); set += kReplicaCount) {
      if (std::count(set, set + kReplicaCount, index) == 0) continue;
      for (const StoreIndex other : std::span(&*set, kReplicaCount)) {
        const pb::PlacedStore& store = map.stores(other);
        if (other != index && store.presence() == pb::PRESENCE_LOST) return &store;
      }
    }
  }
  return nullptr;
}

MapPointer parse_placement_map(const std::string& bytes) {
  auto map = std::make_shared<pb::PlacementMap>();
  if (!map->ParseFromString(bytes) || map->groups_size() != kGroupCount) return nullptr;
  for (const pb::PlacementGroup& group : map->groups()) {
    if (!is_valid_group(group, map->stores_size())) return nullptr;
  }
  for (const pb::PlacedStore& store : map->stores()) {
    if (store.weight() == 0) return nullptr;
  }
  return map;
}

bool is_same_cluster(const pb::PlacementMap& left, const pb::PlacementMap& right) {
  if (left.cluster_id() != 0 && right.cluster_id() != 0)
    return left.cluster_id() == right.cluster_id();
  const auto get_key = &pb::PlacedStore::first_incarnation;
  return std::ranges::find_first_of(left.stores(), right.stores(), {}, get_key, get_key) !=
         left.stores().end();
}

void advance_version(pb::PlacementMap& map, WallTime now) {
  map.set_version(std::max<uint64_t>(map.version() + 1, std::max<int64_t>(to_unix_ms(now), 0)));
}

cluster::Transaction make_map_update(const pb::PlacementMap& map,
                                     cluster::Revision expected_revision) {
  return {.conditions = {{kPlacementKey, expected_revision}},
          .puts = {{kPlacementKey, map.SerializeAsString()}}};
}

Future<Result<PlacementSnapshot>> read_placement_snapshot(cluster::KeyValueStore& key_value_store) {
  PlacementSnapshot snapshot;
  cluster::RangeRequest request{.prefix = kStoreReportPrefix};
  for (bool has_more = true; has_more;) {
    const auto page = co_await key_value_store.get_range(request);
    if (!page) co_return page.error();
    for (const cluster::KeyValue& entry : page->entries) {
      pb::StoreReport report;
      if (report.ParseFromString(entry.value)) snapshot.reports[report.store().node_id()] = report;
      request.start_after = entry.key;
    }
    has_more = page->has_more;
  }
  const auto entry = co_await key_value_store.get(kPlacementKey);
  if (!entry) co_return entry.error();
  snapshot.map = parse_placement_map(entry->value);
  snapshot.map_revision = entry->revision;
  co_return snapshot;
}

bool has_group_with_one_copy(const pb::PlacementMap& map, const PlacementSnapshot& snapshot,
                             std::optional<StoreIndex> index) {
  std::vector<GroupSet> incomplete_groups(map.stores_size());
  for (const auto& [node_id, report] : snapshot.reports) {
    const std::optional<StoreIndex> reporter = find_store(map, node_id);
    if (reporter && is_present(map.stores(*reporter)))
      incomplete_groups[*reporter] = to_group_set(report.incomplete_groups());
  }
  if (index) incomplete_groups[*index].set();
  for (int group_index = 0; group_index < map.groups_size(); ++group_index) {
    const auto is_incomplete = [&](StoreIndex replica) {
      return incomplete_groups[replica].test(group_index);
    };
    if (std::ranges::count_if(get_replicas(map.groups(group_index)), is_incomplete) > 1)
      return true;
  }
  return false;
}

void add_damaged_store(pb::PlacementMap& map, const std::string& node_id) {
  if (std::ranges::count(map.damaged_store_ids(), node_id) == 0) map.add_damaged_store_ids(node_id);
}

Error make_no_map_error() {
  return {ErrorCode::kUnavailable,
          "the take store has no placement map yet: it needs etcd and three running stores"};
}

}  // namespace cuckoo::store
