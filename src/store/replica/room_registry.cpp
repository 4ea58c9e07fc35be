#include "store/replica/room_registry.h"

namespace cuckoo::store {
namespace {

/// About 15 MB. Each of 200 stores registers 90,000 rooms a day at the peak.
constexpr size_t kMaxRoomCount = 1 << 18;

}  // namespace

void RoomRegistry::register_room(RoomId room_id, uint64_t token) {
  forget_earlier_incarnation();
  const uint64_t change_count = token - incarnation_;
  if (change_count > change_count_ || change_count < last_change_counts_[get_group_index(room_id)])
    return;
  if (!room_ids_.insert(room_id).second) return;
  registration_order_.push_back(room_id);
  if (registration_order_.size() <= kMaxRoomCount) return;
  room_ids_.erase(registration_order_.front());
  registration_order_.pop_front();
}

bool RoomRegistry::is_registered(RoomId room_id) {
  forget_earlier_incarnation();
  return room_ids_.contains(room_id);
}

void RoomRegistry::forget_room(RoomId room_id) {
  last_change_counts_[get_group_index(room_id)] = ++change_count_;
  room_ids_.erase(room_id);
}

void RoomRegistry::forget_group(uint32_t group_index) {
  last_change_counts_[group_index] = ++change_count_;
  auto entry = room_ids_.lower_bound(get_first_room_id(group_index));
  while (entry != room_ids_.end() && get_group_index(*entry) == group_index)
    entry = room_ids_.erase(entry);
}

void RoomRegistry::forget_earlier_incarnation() {
  const uint64_t incarnation = disk_.get_incarnation();
  if (std::exchange(incarnation_, incarnation) == incarnation) return;
  room_ids_.clear();
  registration_order_.clear();
}

}  // namespace cuckoo::store
