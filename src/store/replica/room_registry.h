#pragma once

#include <deque>
#include <set>

#include "store/client/placement_map.h"
#include "store/replica/replica_disk.h"

namespace cuckoo::store {

/// The rooms of which this store still has every write that it has acknowledged: since before their
/// creation, it has been a current replica in one incarnation, and has expired none of their takes.
/// A reader skips the archive only for a room that two replicas have registered, so forgetting a
/// room is always safe. See docs/archive.md.
class RoomRegistry {
 public:
  explicit RoomRegistry(ReplicaDisk& disk) : disk_(disk) {}

  /// Identifies the incarnation, and the calls of forget_room() and forget_group() so far.
  uint64_t get_token() { return disk_.get_incarnation() + change_count_; }
  /// Does nothing if the room's group has changed since get_token() returned `token`.
  void register_room(RoomId room_id, uint64_t token);
  /// Call it after the disk job whose result it qualifies.
  bool is_registered(RoomId room_id);
  void forget_room(RoomId room_id);
  void forget_group(uint32_t group_index);

 private:
  void forget_earlier_incarnation();

  ReplicaDisk& disk_;
  uint64_t incarnation_ = 0;
  uint64_t change_count_ = 0;
  /// By group, change_count_ after its last change.
  std::array<uint64_t, kGroupCount> last_change_counts_{};
  std::set<RoomId> room_ids_;
  /// Oldest first. Includes forgotten rooms.
  std::deque<RoomId> registration_order_;
};

}  // namespace cuckoo::store
