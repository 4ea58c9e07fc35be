#pragma once

#include "mixer/room/room_controller.h"

namespace cuckoo::mixer {

/// The rooms that a mixer holds, and the three ways to add one: as a new room, as a room that has
/// lost all its mixers, and as a standby.
class RoomTable {
 public:
  using RoomMap = std::map<RoomId, std::shared_ptr<RoomController>>;

  RoomTable(MixerContext& context, std::deque<ThreadHandle>& threads);

  Future<Result<pb::RoomState>> create_room(pb::CreateRoomRequest request);
  Future<Result<pb::RoomState>> recover_room(pb::RecoverRoomRequest request);
  Result<pb::Empty> sync_room(const pb::SyncRoomRequest& request);

  [[nodiscard]] const RoomMap& get_rooms() const { return rooms_; }
  [[nodiscard]] RoomController* find_room(RoomId room_id) const;
  /// Empty if create_room() would admit a room, given free seats.
  [[nodiscard]] std::string get_refusal_reason() const;
  /// Leaves table space for the rooms that the thread can still admit.
  [[nodiscard]] int count_free_standby_seats(const ThreadHandle& thread) const;

 private:
  [[nodiscard]] bool has_hung_thread() const;
  Result<std::shared_ptr<RoomController>> add_room(std::optional<size_t> thread_index,
                                                   ArenaRecord record, RoomTime room_time);

  MixerContext& context_;
  std::deque<ThreadHandle>& threads_;
  RoomMap rooms_;
  Duration next_phase_{};
};

}  // namespace cuckoo::mixer
