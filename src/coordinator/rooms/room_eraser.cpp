#include "coordinator/rooms/room_eraser.h"

#include "protocol/record_users.h"

namespace cuckoo::coordinator {
namespace {
/// The pause after a scan of the index, so that many erasures cannot occupy the event loop.
constexpr Duration kScanPausePerRoom = 1us;
}  // namespace

Future<Result<RoomEraser::UserRooms>> RoomEraser::find_user_rooms(std::string user_id) {
  const Status status = co_await index_.get_barrier().await_watch(IndexBarrier::Scope::kAllWrites);
  if (!status) co_return status.error();
  co_await scan_permit_.acquire_permit();
  UserRooms rooms;
  for (const auto& [room_id, room] : index_.get_rooms()) {
    if (!room.may_have_user_id(user_id)) continue;
    if (protocol::is_user_active(room.parse_record(), user_id)) {
      rooms.active_room_ids.push_back(room_id);
    } else {
      rooms.former_room_ids.push_back(room_id);
    }
  }
  environment_.scheduler.schedule_after(kScanPausePerRoom * std::ssize(index_.get_rooms()),
                                        [this] { scan_permit_.release_permit(); });
  co_return std::move(rooms);
}

Future<Result<std::vector<RoomId>>> RoomEraser::erase_user(std::string user_id,
                                                           std::vector<RoomId> room_ids) {
  std::vector<Future<bool>> erasures;
  erasures.reserve(room_ids.size());
  for (const RoomId room_id : room_ids) erasures.push_back(erase_from_room(room_id, user_id));
  std::vector<RoomId> unerased_ids;
  for (size_t index = 0; index < erasures.size(); ++index) {
    const bool is_erased = co_await erasures[index];
    if (!is_erased) unerased_ids.push_back(room_ids[index]);
  }
  const Status status = co_await feed_.erase_user(user_id);
  if (!status) co_return Error{ErrorCode::kUnknownOutcome, status.error().message};
  co_return unerased_ids;
}

Future<bool> RoomEraser::erase_from_room(RoomId room_id, std::string user_id) {
  co_await room_permits_.acquire_permit();
  bool is_absent = co_await check_user_absent(room_id, user_id);
  if (!is_absent) {
    pb::RoomCommandRequest request;
    request.set_room_id(room_id);
    request.mutable_command()->set_kind(pb::COMMAND_ERASE_USER);
    request.mutable_command()->set_user_id(user_id);
    // The record decides, because a replaced primary can answer from an old copy.
    std::ignore = co_await router_.send_command(request);
    is_absent = co_await check_user_absent(room_id, user_id);
  }
  room_permits_.release_permit();
  co_return is_absent;
}

Future<bool> RoomEraser::check_user_absent(RoomId room_id, std::string user_id) const {
  const auto room = co_await read_room_record(environment_.key_value_store, room_id);
  co_return room ? !protocol::has_user_id(room->record, user_id)
                 : room.has_error(ErrorCode::kNotFound);
}

}  // namespace cuckoo::coordinator
