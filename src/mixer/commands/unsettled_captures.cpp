#include "mixer/commands/unsettled_captures.h"

#include <algorithm>

#include "mixer/commands/capture_windows.h"
#include "mixer/commands/former_instances.h"
#include "mixer/commands/room_record.h"
#include "protocol/instance_hash.h"

namespace cuckoo::mixer {
namespace {

using UnsettledCapture = pb::RoomRecord::UnsettledCapture;

/// The oldest entry is dropped.
constexpr int kMaxUnsettledCaptures = 64;

/// The user's run captures for no sealed take any more. An entry that has changed stays, without
/// its instance, because the stores may not have it yet.
void settle_captures(pb::RoomRecord& record, const std::string& user_id) {
  auto& captures = *record.mutable_unsettled_captures();
  for (int index = captures.size() - 1; index >= 0; --index) {
    if (!protocol::is_instance_of_user(captures[index], user_id)) continue;
    captures[index].clear_instance_id();
    captures[index].clear_instance_hash();
    if (captures[index].change_tick() == 0) captures.DeleteSubrange(index, 1);
  }
}

void add_unsettled_captures(pb::RoomRecord& record, const pb::TakeDescription& take,
                            uint64_t mask) {
  auto& captures = *record.mutable_unsettled_captures();
  for (const pb::Participant& participant : take.participants()) {
    const uint64_t instance_id = get_current_instance_id(record, participant.user_id());
    if ((std::exchange(mask, mask >> 1) & 1) == 0) {
      settle_captures(record, participant.user_id());
    } else if (instance_id != 0 && has_declaration(participant, instance_id)) {
      if (captures.size() >= kMaxUnsettledCaptures) captures.erase(captures.begin());
      UnsettledCapture& capture = *captures.Add();
      capture.set_take_number(take.number());
      capture.set_member_id(participant.member_id());
      capture.set_instance_id(instance_id);
      capture.set_instance_hash(protocol::hash_instance(participant.user_id(), instance_id));
      *capture.mutable_windows() = participant.windows();
    }
  }
}

void update_windows(UnsettledCapture& capture, const pb::RoomEvent& event) {
  pb::Participant participant;
  participant.add_declarations()->set_instance_id(capture.instance_id());
  *participant.mutable_windows() = capture.windows();
  const std::string previous = participant.SerializeAsString();
  update_capture(participant, capture.instance_id(), event, false);
  if (participant.SerializeAsString() != previous) capture.set_change_tick(event.tick());
  *capture.mutable_windows() = participant.windows();
}

}  // namespace

void update_unsettled_captures(pb::RoomRecord& record, const pb::RoomEvent& event) {
  const pb::Command& command = event.command();
  const pb::TakeDescription* take = find_open_take(record, command.take_number());
  if (command.kind() == pb::COMMAND_SEAL_TAKE && take != nullptr)
    return add_unsettled_captures(record, *take, event.unsettled_participant_mask());
  for (UnsettledCapture& capture : *record.mutable_unsettled_captures()) {
    if (protocol::is_instance_of_user(capture, command.user_id())) update_windows(capture, event);
  }
  if (command.kind() == pb::COMMAND_JOIN || command.kind() == pb::COMMAND_REMOVE ||
      is_capture_ending_leave(event))
    settle_captures(record, command.user_id());
}

pb::TakeDescription describe_windows(uint64_t room_id, const UnsettledCapture& capture) {
  pb::TakeDescription take;
  take.set_room_id(room_id);
  take.set_number(capture.take_number());
  pb::Participant& participant = *take.add_participants();
  participant.set_member_id(capture.member_id());
  *participant.mutable_windows() = capture.windows();
  return take;
}

}  // namespace cuckoo::mixer
