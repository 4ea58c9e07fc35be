#include "store/client/store_health.h"

#include <algorithm>

namespace cuckoo::store {
namespace {

/// How long after is_writable() a room's replicas count as needed.
constexpr Duration kNeededDuration = 5s;
/// New rooms are refused once over this fraction of the usable groups is slow, or low on space.
constexpr size_t kRefusalGroupDivisor = 10;

}  // namespace

// Stores that no room needs share one probe per send, or four if they are unhealthy, whatever
// their number. So a store that catches up does not get more probes in a larger cluster either.
bool StoreHealth::take_probe_turn(Time now, size_t store_count) {
  constexpr int kUnhealthyProbesPerSend = 4;
  const bool is_healthy = now < accepting_until && !is_path_stalled(now) && !is_slow &&
                          !is_low_on_space && uncounted_groups.none() && waiting_groups.none();
  const Duration shared_interval = Duration(FrameWriter::kSendInterval) *
                                   static_cast<int64_t>(store_count) /
                                   (is_healthy ? 1 : kUnhealthyProbesPerSend);
  const Duration interval =
      now < needed_until ? kProbeInterval : std::max(kProbeInterval, shared_interval);
  if (now < contact_time + interval) return false;
  // A probe does not wait for the disk, so it tells a slow store from a silent one.
  contact_time = now;
  accepting_until = std::min(accepting_until, now + kProbeTimeout);
  path_deadline = std::min(path_deadline, now + kProbeTimeout);
  return true;
}

void StoreHealth::record_round_trip(Time now, Duration latency) {
  if (latency > kProbeTimeout) return;
  path_deadline = Time::max();
  contact_time = now;
}

void StoreHealth::record_response(const pb::AppendResponse& response) {
  accepting_until = Time::max();
  registration_token = response.registration_token();
  is_slow = response.is_slow();
  is_low_on_space = response.is_low_on_space();
  uncounted_groups = to_group_set(response.uncounted_groups());
  waiting_groups = to_group_set(response.waiting_groups());
}

void StoreHealthTable::set_map(MapPointer map) {
  map_ = std::move(map);
  const auto previous_stores = std::exchange(stores_, {});
  for (const pb::PlacedStore& store : map_->stores()) {
    const auto previous =
        std::ranges::find(previous_stores, store.address(), &StoreHealth::address);
    stores_.push_back(previous == previous_stores.end() ? std::make_shared<StoreHealth>()
                                                        : *previous);
    stores_.back()->address = store.address();
    stores_.back()->node_id = store.node_id();
  }
}

std::vector<std::string> StoreHealthTable::get_writable_addresses(RoomId room_id,
                                                                  bool excludes_slow) const {
  std::vector<std::string> addresses;
  if (!map_) return addresses;
  for (const StoreIndex index : get_replicas(get_group(*map_, room_id))) {
    const StoreHealth& store = *stores_[index];
    if (!store.is_writable(get_group_index(room_id), scheduler_.now())) continue;
    if (!excludes_slow || !store.is_slow) addresses.push_back(store.address);
  }
  return addresses;
}

std::vector<std::string> StoreHealthTable::get_full_addresses(RoomId room_id) const {
  std::vector<std::string> addresses;
  if (!map_) return addresses;
  for (const StoreIndex index : get_replicas(get_group(*map_, room_id))) {
    if (stores_[index]->is_full) addresses.push_back(stores_[index]->address);
  }
  return addresses;
}

bool StoreHealthTable::has_healthy_quorum(uint32_t group_index, Time now,
                                          bool StoreHealth::* defect) const {
  const auto replicas = get_replicas(map_->groups(group_index));
  const size_t healthy_count = std::ranges::count_if(replicas, [&](StoreIndex index) {
    const StoreHealth& store = *stores_[index];
    return store.is_writable(group_index, now) && (defect == nullptr || !(store.*defect));
  });
  return healthy_count >= kWriteQuorum;
}

bool StoreHealthTable::is_writable(RoomId room_id) const {
  if (!map_) return false;
  const Time now = scheduler_.now();
  for (const StoreIndex index : get_replicas(get_group(*map_, room_id))) {
    stores_[index]->needed_until = now + kNeededDuration;
  }
  return has_healthy_quorum(get_group_index(room_id), now);
}

bool StoreHealthTable::is_group_blocked(uint32_t group_index) const {
  if (!map_) return true;
  const Time now = scheduler_.now();
  const auto is_open = [&](StoreIndex index) {
    return stores_[index]->is_writable(group_index, now) && !stores_[index]->is_path_stalled(now);
  };
  return std::cmp_less(std::ranges::count_if(get_replicas(map_->groups(group_index)), is_open),
                       kWriteQuorum);
}

GroupSet StoreHealthTable::get_blocked_groups() const {
  const auto is_open = [now = scheduler_.now()](const std::shared_ptr<StoreHealth>& store) {
    return now < store->accepting_until && !store->is_path_stalled(now) &&
           store->uncounted_groups.none();
  };
  GroupSet groups;
  if (map_ && std::ranges::all_of(stores_, is_open)) return groups;
  for (uint32_t group_index = 0; group_index < kGroupCount; ++group_index)
    groups[group_index] = is_group_blocked(group_index);
  return groups;
}

GroupSet StoreHealthTable::get_unusable_groups() const {
  if (!map_) return ~GroupSet();
  const Time now = scheduler_.now();
  GroupSet groups;
  for (uint32_t group_index = 0; group_index < kGroupCount; ++group_index) {
    const auto is_usable = [&](StoreIndex index) {
      const StoreHealth& store = *stores_[index];
      return store.is_writable(group_index, now) && !store.waiting_groups[group_index];
    };
    const auto replicas = get_replicas(map_->groups(group_index));
    groups[group_index] = std::cmp_less(std::ranges::count_if(replicas, is_usable), kWriteQuorum);
  }
  return groups;
}

std::string StoreHealthTable::get_refusal_reason() const {
  if (!map_) return make_no_map_error().message;
  const Time now = scheduler_.now();
  const GroupSet unusable_groups = get_unusable_groups();
  if (unusable_groups.all()) return "too few stores accept writes";
  const auto affects_too_many_groups = [&](bool StoreHealth::* defect) {
    size_t affected_count = 0;
    for (uint32_t group_index = 0; group_index < kGroupCount; ++group_index) {
      if (!unusable_groups[group_index] && !has_healthy_quorum(group_index, now, defect))
        ++affected_count;
    }
    return affected_count * kRefusalGroupDivisor > kGroupCount - unusable_groups.count();
  };
  if (affects_too_many_groups(&StoreHealth::is_low_on_space))
    return "the stores are low on disk space";
  if (affects_too_many_groups(&StoreHealth::is_slow)) return "the stores' disks are slow";
  return "";
}

}  // namespace cuckoo::store
