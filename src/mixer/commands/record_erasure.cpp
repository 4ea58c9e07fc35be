#include "mixer/commands/record_erasure.h"

#include "mixer/commands/command_history.h"
#include "mixer/commands/command_rules.h"
#include "mixer/commands/room_record.h"
#include "protocol/record_users.h"

namespace cuckoo::mixer {
namespace {
constexpr Tick kErasureDelayTicks = 1500ms / kFrameDuration;
}  // namespace

Result<pb::RoomEvent> decide_erasure(const pb::RoomRecord& record, const std::string& user_id,
                                     uint32_t announced_sequence, Tick current_tick) {
  if (protocol::is_user_active(record, user_id))
    return Error{ErrorCode::kConflict, "the user has a seat or is in an open take"};
  pb::RoomEvent event = make_mixer_event(pb::COMMAND_ERASE_USER);
  if (!protocol::has_user_id(record, user_id)) event.set_sequence(record.state().sequence());
  pb::UserErasure& erasure = *event.mutable_erasure();
  if (const pb::RoomEvent* last = protocol::find_last_user_event(record, user_id)) {
    if (last->sequence() > announced_sequence || current_tick < last->tick() + kErasureDelayTicks)
      return Error{ErrorCode::kUnavailable, "the user's last event is still being announced"};
    erasure.set_last_sequence(last->sequence());
  }
  for (const pb::Member& member : record.state().members()) erasure.add_member_ids(member.id());
  return event;
}

void apply_erasure(pb::RoomRecord& record, const pb::UserErasure& erasure) {
  // Members receive the event, so it names no user, not even by a hash. All entries are hashed.
  const auto hash_entries = [&](auto& entries) {
    for (auto& entry : entries) {
      if (entry.user_id().empty()) continue;
      entry.set_user_hash(protocol::hash_room_user(record, entry.user_id()));
      entry.clear_user_id();
    }
  };
  hash_entries(*record.mutable_revocations());
  hash_entries(*record.mutable_restrictions());
  const pb::RoomEvent* last_event = find_recent_event(record, erasure.last_sequence());
  if (last_event == nullptr) return;
  const std::string user_id = last_event->command().user_id();
  for (pb::RoomEvent& event : *record.mutable_recent_events()) {
    if (event.command().user_id() != user_id) continue;
    retain_result(record, event, last_event->tick());
    event.mutable_command()->clear_user_id();
    if (!event.has_member()) continue;
    event.mutable_member()->clear_user_id();
    event.mutable_member()->clear_name();
  }
}

uint32_t find_last_erased_sequence(const pb::RoomRecord& record) {
  const auto& events = record.recent_events();
  const auto last = std::find_if(events.rbegin(), events.rend(), protocol::is_user_erased);
  return last == events.rend() ? 0 : last->sequence();
}

uint32_t choose_omitted_sequence(const pb::RoomRecord& record, uint32_t join_sequence) {
  uint32_t sequence = find_last_erased_sequence(record);
  if (sequence <= join_sequence) return 0;
  for (const pb::RoomEvent& event : record.recent_events()) {
    const pb::CommandKind kind = event.command().kind();
    if (kind == pb::COMMAND_STOP || kind == pb::COMMAND_CLOSE)
      sequence = std::max(sequence, event.sequence());
  }
  return sequence;
}

}  // namespace cuckoo::mixer
