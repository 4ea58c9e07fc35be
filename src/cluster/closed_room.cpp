#include "cluster/closed_room.h"

#include <fmt/core.h>

#include "cluster/keys.h"

namespace cuckoo::cluster {
namespace {
/// Replaces every user id. A retry supplies the id again.
constexpr const char* kOmittedUserId = "-";
}  // namespace

Transaction::Put make_closed_room_put(const pb::RoomRecord& record, LeaseId lease_id) {
  pb::RoomRecord remains;
  for (const pb::RoomEvent& event : record.recent_events()) {
    if (event.command().id() == 0) continue;
    pb::Command& command = *(*remains.add_recent_events() = event).mutable_command();
    if (!command.user_id().empty()) command.set_user_id(kOmittedUserId);
  }
  return {get_closed_room_key(record.state().room_id()), remains.SerializeAsString(), lease_id};
}

Future<Result<pb::RoomEvent>> find_closed_room_event(KeyValueStore& store,
                                                     pb::RoomCommandRequest request) {
  const Result<KeyValue> entry = co_await store.get(get_closed_room_key(request.room_id()));
  if (!entry) co_return Error{ErrorCode::kUnavailable, entry.error().message};
  pb::RoomRecord remains;
  remains.ParseFromString(entry->value);
  const pb::Command& retry = request.command();
  for (pb::RoomEvent& event : *remains.mutable_recent_events()) {
    pb::Command& command = *event.mutable_command();
    if (command.id() != retry.id() || command.kind() != retry.kind()) continue;
    if (event.is_from_member() && !request.has_issuer()) continue;
    if (!command.user_id().empty())
      command.set_user_id(retry.user_id().empty() ? request.issuer().user_id() : retry.user_id());
    co_return std::move(event);
  }
  co_return Error{ErrorCode::kNotFound, fmt::format("room {} does not exist or has closed",
                                                    format_room_id(request.room_id()))};
}

}  // namespace cuckoo::cluster
