#include "protocol/record_users.h"

#include "protocol/room_state.h"

namespace cuckoo::protocol {

bool is_user_active(const pb::RoomRecord& record, const std::string& user_id) {
  return find_member(record.state(), user_id) != nullptr ||
         std::ranges::any_of(record.open_takes(), [&](const pb::TakeDescription& take) {
           return std::ranges::count(take.participants(), user_id, &pb::Participant::user_id) != 0;
         });
}

const pb::RoomEvent* find_last_user_event(const pb::RoomRecord& record,
                                          const std::string& user_id) {
  const pb::RoomEvent* last_event = nullptr;
  for (const pb::RoomEvent& event : record.recent_events()) {
    if (event.command().user_id() == user_id) last_event = &event;
  }
  return last_event;
}

bool has_user_id(const pb::RoomRecord& record, const std::string& user_id) {
  const auto has_id = [&](const auto& entry) { return entry.user_id() == user_id; };
  return is_user_active(record, user_id) || find_last_user_event(record, user_id) != nullptr ||
         std::ranges::any_of(record.revocations(), has_id) ||
         std::ranges::any_of(record.restrictions(), has_id);
}

bool is_user_erased(const pb::RoomEvent& event) {
  switch (event.command().kind()) {
    case pb::COMMAND_JOIN:
    case pb::COMMAND_LEAVE:
    case pb::COMMAND_REMOVE:
    case pb::COMMAND_SET_READY:
    case pb::COMMAND_SET_MUTED:
    case pb::COMMAND_SET_GAIN:
      return event.command().user_id().empty();
    default:
      return false;
  }
}

}  // namespace cuckoo::protocol
