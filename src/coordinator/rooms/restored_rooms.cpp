#include "coordinator/rooms/restored_rooms.h"

#include <algorithm>

#include "mixer/commands/command_history.h"

namespace cuckoo::coordinator {
namespace {
constexpr Duration kRestoredRoomCallTimeout = 500ms;
constexpr int64_t kMinSkippedSequenceCount = 1 << 16;
/// Keeps a wrong clock from overflowing the sequence.
constexpr int64_t kMaxRoomAgeTicks = 1 << 28;
}  // namespace

RestoredRooms::RestoredRooms(Environment environment, const cluster::NodeDirectory& directory,
                             const RoomIndex& index)
    : environment_(environment), directory_(directory) {
  environment.transport.set_handler<pb::RoomBeforeRestoreRequest>(
      [&index](const pb::RoomBeforeRestoreRequest& request) {
        return make_ready_future(index.find_room_before_restore(request));
      });
}

Future<std::optional<pb::RoomBeforeRestore>> RestoredRooms::find_room(
    RoomId room_id, cluster::Revision restore_revision) {
  pb::RoomBeforeRestoreRequest request;
  request.set_room_id(room_id);
  request.set_restore_revision(restore_revision);
  std::vector<Future<Result<pb::RoomBeforeRestore>>> replies;
  // The coordinators register again after a restore, so the former indexers can be any of them.
  for (const auto& [node_id, node] : directory_.get_nodes()) {
    if (node.role() != pb::NODE_ROLE_COORDINATOR) continue;
    replies.push_back(environment_.transport.call<pb::RoomBeforeRestore>(
        node.rpc_address(), request, kRestoredRoomCallTimeout));
  }
  std::optional<pb::RoomBeforeRestore> newest;
  for (auto& reply : replies) {
    const Result<pb::RoomBeforeRestore> room = co_await reply;
    if (room && (!newest || room->index_revision() > newest->index_revision())) newest = *room;
  }
  co_return newest;
}

void skip_used_sequences(pb::RoomRecord& record, WallTime now) {
  // One sequence per tick of the room's age also passes the skip at an earlier restore of the same
  // backup.
  const int64_t age_ticks = std::clamp<int64_t>(
      (now - WallTime(record.clock_origin_unix_ms() * 1ms)) / kFrameDuration, 0, kMaxRoomAgeTicks);
  for (const pb::RoomEvent& event : record.recent_events())
    mixer::retain_result(record, event, /*current_tick=*/0);
  record.clear_recent_events();
  record.mutable_state()->set_sequence(record.state().sequence() + kMinSkippedSequenceCount +
                                       age_ticks);
  record.set_fixed_sequence(record.state().sequence());
}

}  // namespace cuckoo::coordinator
