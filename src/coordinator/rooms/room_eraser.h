#pragma once

#include "base/semaphore.h"
#include "coordinator/rooms/room_router.h"

namespace cuckoo::coordinator {

/// Removes a user's id and name from the rooms' records and from the event feed.
class RoomEraser {
 public:
  /// The rooms whose records may hold a user's id.
  struct UserRooms {
    /// Those where the user has no seat and is in no open take.
    std::vector<RoomId> former_room_ids;
    std::vector<RoomId> active_room_ids;
  };

  RoomEraser(Environment environment, const RoomIndex& index, EventFeed& feed, RoomRouter& router)
      : environment_(environment), index_(index), feed_(feed), router_(router) {}

  /// Changes nothing. Fails with kUnavailable unless the index is current.
  Future<Result<UserRooms>> find_user_rooms(std::string user_id);
  /// Returns the rooms whose record still holds the id. Fails only with kUnknownOutcome.
  Future<Result<std::vector<RoomId>>> erase_user(std::string user_id, std::vector<RoomId> room_ids);

 private:
  Future<bool> erase_from_room(RoomId room_id, std::string user_id);
  Future<bool> check_user_absent(RoomId room_id, std::string user_id) const;

  Environment environment_;
  const RoomIndex& index_;
  EventFeed& feed_;
  RoomRouter& router_;
  Semaphore scan_permit_{environment_.scheduler, 1};
  /// Leaves most of the router's deliveries to commands and joins.
  Semaphore room_permits_{environment_.scheduler, 32};
};

}  // namespace cuckoo::coordinator
