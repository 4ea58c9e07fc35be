#include "store/replica/placement_planner.h"

#include <algorithm>
#include <tuple>

namespace cuckoo::store {
namespace {

/// A moving group has two complete replicas, so few move at once unless they must.
constexpr size_t kMaxBusyGroups = kGroupCount / 4;

using ReplicaSet = std::vector<StoreIndex>;

class Planner {
 public:
  explicit Planner(pb::PlacementMap& map, std::vector<StoreCondition> conditions = {})
      : map_(map), group_counts_(count_groups_per_store(map)), conditions_(std::move(conditions)) {
    conditions_.resize(map.stores_size());
  }

  void add_group() {
    ReplicaSet replicas;
    while (replicas.size() < kReplicaCount) {
      replicas.push_back(choose_store(map_.groups_size(), replicas, true).value());
      ++group_counts_[replicas.back()];
    }
    set_replicas(*map_.add_groups(), replicas);
  }

  /// Returns true if a replica was moved.
  bool move_replica(uint32_t group_index, bool is_urgent_only) {
    pb::PlacementGroup& group = *map_.mutable_groups(group_index);
    ReplicaSet replicas(get_replicas(group).begin(), get_replicas(group).end());
    std::ranges::sort(replicas, std::greater(), [&](StoreIndex index) {
      return std::pair(!accepts_groups(map_.stores(index)), get_load(index, 0));
    });
    const auto is_stalled = [&](StoreIndex index) {
      return conditions_[index].stalled_groups.test(group_index);
    };
    for (const StoreIndex source : replicas) {
      if (is_urgent_only && is_present(map_.stores(source))) continue;
      // A complete replica stays until the stalled ones are replaced.
      if (!is_urgent_only && !is_stalled(source) && std::ranges::any_of(replicas, is_stalled))
        continue;
      const ReplicaSet others = list_others(replicas, source);
      const bool is_required = is_stalled(source) || blocks_saving(source, others) ||
                               !accepts_groups(map_.stores(source));
      const std::optional<StoreIndex> target = choose_store(group_index, others, is_required);
      if (!target || !(is_required || is_improvement(source, *target, others))) continue;
      if (is_urgent_only && count_same_rack(*target, others) > count_same_rack(source, others))
        group.set_displaced_node_id(map_.stores(source).node_id());
      replace_replica(group, source, *target, others);
      return true;
    }
    return false;
  }

  /// Undoes a move that put two replicas into one rack, whose loss would stop the group. The store
  /// that it displaced still has most of the data. Returns true if a replica was moved.
  bool restore_replica(uint32_t group_index) {
    pb::PlacementGroup& group = *map_.mutable_groups(group_index);
    if (group.displaced_node_id().empty()) return false;
    const ReplicaSet replicas(get_replicas(group).begin(), get_replicas(group).end());
    const std::optional<StoreIndex> target = find_store(map_, group.displaced_node_id());
    if (!target || count_same_rack(*target, replicas) > 0) {
      group.clear_displaced_node_id();
      return false;
    }
    if (!is_eligible(*target, false)) return false;
    const auto is_complete = [&](StoreIndex index) {
      return is_present(map_.stores(index)) && !conditions_[index].incomplete_groups[group_index];
    };
    std::optional<StoreIndex> source;
    for (const StoreIndex index : replicas) {
      const ReplicaSet others = list_others(replicas, index);
      if (count_same_rack(index, others) > 0 && std::ranges::all_of(others, is_complete) &&
          (!source || get_load(index, 0) > get_load(*source, 0)))
        source = index;
    }
    if (!source) return false;
    group.clear_displaced_node_id();
    replace_replica(group, *source, *target, list_others(replicas, *source));
    return true;
  }

 private:
  static ReplicaSet list_others(ReplicaSet replicas, StoreIndex index) {
    std::erase(replicas, index);
    return replicas;
  }

  void replace_replica(pb::PlacementGroup& group, StoreIndex source, StoreIndex target,
                       ReplicaSet others) {
    --group_counts_[source];
    ++group_counts_[target];
    others.push_back(target);
    set_replicas(group, std::move(others));
  }

  /// A store that is low on space gets only moves that are required, or groups would return as soon
  /// as leaving it freed space.
  [[nodiscard]] bool is_eligible(StoreIndex index, bool is_required) const {
    const StoreCondition& condition = conditions_[index];
    return accepts_groups(map_.stores(index)) && map_.stores(index).joining_version() == 0 &&
           !(is_required ? condition.is_full : condition.is_low_on_space);
  }

  [[nodiscard]] double get_load(StoreIndex index, uint32_t added_group_count) const {
    return static_cast<double>(group_counts_[index] + added_group_count) /
           map_.stores(index).weight();
  }

  [[nodiscard]] size_t count_same_rack(StoreIndex index, const ReplicaSet& others) const {
    const std::string& rack = map_.stores(index).rack();
    return std::ranges::count_if(others, [&](StoreIndex other) {
      return !rack.empty() && map_.stores(other).rack() == rack;
    });
  }

  /// Returns the best store to join `others`. Ties are broken pseudo-randomly, so that a store
  /// shares its groups with many peers and is rebuilt from all of them.
  [[nodiscard]] std::optional<StoreIndex> choose_store(uint32_t group_index,
                                                       const ReplicaSet& others,
                                                       bool is_required) const {
    SeededRandom random(group_index);
    std::vector<std::tuple<size_t, double, uint64_t, StoreIndex>> ranks;
    for (StoreIndex index = 0; index < group_counts_.size(); ++index) {
      if (!is_eligible(index, is_required) || std::ranges::count(others, index) != 0) continue;
      ranks.emplace_back(count_same_rack(index, others), get_load(index, 1), random(), index);
    }
    if (ranks.empty()) return std::nullopt;
    return std::get<3>(std::ranges::min(ranks));
  }

  /// True if `source` is one of two full replicas, and enough stores have space to save instead.
  [[nodiscard]] bool blocks_saving(StoreIndex source, const ReplicaSet& others) const {
    const auto is_full = [&](StoreIndex index) { return conditions_[index].is_full; };
    if (!is_full(source) || std::ranges::none_of(others, is_full)) return false;
    size_t writable_count = 0;
    for (StoreIndex index = 0; index < conditions_.size(); ++index) {
      writable_count += accepts_groups(map_.stores(index)) && !conditions_[index].is_low_on_space;
    }
    return writable_count >= kWriteQuorum;
  }

  [[nodiscard]] bool is_improvement(StoreIndex source, StoreIndex target,
                                    const ReplicaSet& others) const {
    return std::pair(count_same_rack(target, others), get_load(target, 1)) <
           std::pair(count_same_rack(source, others), get_load(source, 0));
  }

  /// Puts `replicas` first, and keeps the group's other sets behind it.
  void set_replicas(pb::PlacementGroup& group, ReplicaSet replicas) const {
    std::ranges::sort(replicas);
    ReplicaSet indexes = replicas;
    const auto& earlier = group.store_indexes();
    for (auto set = earlier.begin(); set != earlier.end(); set += kReplicaCount) {
      if (std::equal(replicas.begin(), replicas.end(), set)) continue;
      indexes.insert(indexes.end(), set, set + kReplicaCount);
    }
    group.mutable_store_indexes()->Assign(indexes.begin(), indexes.end());
    group.set_epoch(map_.version());
  }

  pb::PlacementMap& map_;
  std::vector<uint32_t> group_counts_;
  std::vector<StoreCondition> conditions_;
};

/// Replaces the entry of `store` in map.removed_draining_stores().
void record_removal(pb::PlacementMap& map, const pb::PlacedStore& store) {
  constexpr int kMaxEntryCount = 256;
  auto& entries = *map.mutable_removed_draining_stores();
  const auto previous = std::ranges::find(entries, store.node_id(), &pb::PlacedStore::node_id);
  if (previous != entries.end()) entries.erase(previous);
  if (!store.is_draining() || store.drained_disk_id() == 0) return;
  if (entries.size() == kMaxEntryCount) entries.erase(entries.begin());
  pb::PlacedStore& entry = *entries.Add();
  entry.set_node_id(store.node_id());
  entry.set_drained_disk_id(store.drained_disk_id());
}

}  // namespace

void assign_groups(pb::PlacementMap& map) {
  Planner planner(map);
  while (map.groups_size() != kGroupCount) planner.add_group();
}

void move_replicas(pb::PlacementMap& map, const GroupSet& busy_groups,
                   std::vector<StoreCondition> conditions) {
  Planner planner(map, std::move(conditions));
  GroupSet moving_groups = busy_groups;
  for (uint32_t group_index = 0; group_index < kGroupCount; ++group_index) {
    while (planner.move_replica(group_index, true)) moving_groups.set(group_index);
    if (planner.restore_replica(group_index)) moving_groups.set(group_index);
  }
  for (uint32_t group_index = 0; group_index < kGroupCount; ++group_index) {
    if (moving_groups[group_index] || moving_groups.count() >= kMaxBusyGroups) continue;
    moving_groups[group_index] = planner.move_replica(group_index, false);
  }
}

std::vector<std::string> remove_retired_stores(pb::PlacementMap& map) {
  std::vector<std::string> node_ids;
  for (StoreIndex index = map.stores_size(); index-- > 0;) {
    const pb::PlacedStore& store = map.stores(index);
    const auto has_store = [&](const pb::PlacementGroup& group) {
      return std::ranges::count(group.store_indexes(), index) != 0;
    };
    const bool is_retired =
        store.presence() >= (store.is_draining() ? pb::PRESENCE_ABSENT : pb::PRESENCE_LOST);
    if (!is_retired || std::any_of(map.groups().begin(), map.groups().end(), has_store)) continue;
    node_ids.push_back(store.node_id());
    record_removal(map, store);
    map.mutable_stores()->DeleteSubrange(index, 1);
    for (pb::PlacementGroup& group : *map.mutable_groups()) {
      for (StoreIndex& other : *group.mutable_store_indexes()) other -= other > index ? 1 : 0;
    }
  }
  return node_ids;
}

}  // namespace cuckoo::store
