#include "mixer/commands/record_erasure.h"

#include "mixer/commands/command_history.h"
#include "mixer/commands/command_rules.h"
#include "mixer/commands/room_record.h"
#include "protocol/record_users.h"

namespace cuckoo::mixer {
namespace {
constexpr Tick kErasureDelayTicks = 1500ms / kFrameDuration;

std::optional<uint32_t> find_entry_index(const auto& entries, const std::string& user_id) {
  for (int index = 0; index < entries.size(); ++index) {
    if (entries[index].user_id() == user_id) return index;
  }
  return std::nullopt;
}

void hash_entry(const pb::RoomRecord& record, auto& entries, uint32_t index) {
  if (std::cmp_greater_equal(index, entries.size())) return;
  auto& entry = entries[static_cast<int>(index)];
  if (entry.user_id().empty()) return;
  entry.set_user_hash(protocol::hash_room_user(record, entry.user_id()));
  entry.clear_user_id();
}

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
  // Members receive the event, so it names no user, not even by a hash.
  if (const auto index = find_entry_index(record.revocations(), user_id))
    erasure.set_revocation_index(*index);
  if (const auto index = find_entry_index(record.restrictions(), user_id))
    erasure.set_restriction_index(*index);
  return event;
}

void apply_erasure(pb::RoomRecord& record, const pb::UserErasure& erasure) {
  if (erasure.has_revocation_index())
    hash_entry(record, *record.mutable_revocations(), erasure.revocation_index());
  if (erasure.has_restriction_index())
    hash_entry(record, *record.mutable_restrictions(), erasure.restriction_index());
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
