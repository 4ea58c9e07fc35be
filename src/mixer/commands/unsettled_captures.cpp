#include "mixer/commands/unsettled_captures.h"

#include <algorithm>
#include <functional>

#include "mixer/commands/capture_windows.h"
#include "mixer/commands/former_instances.h"
#include "protocol/instance_hash.h"

namespace cuckoo::mixer {
namespace {

using UnsettledCapture = pb::RoomRecord::UnsettledCapture;

constexpr int kMaxUnsettledCaptures = 64;

void update_windows(UnsettledCapture& capture, Tick tick,
                    const std::function<void(pb::Participant&)>& update) {
  pb::Participant participant;
  participant.add_declarations()->set_instance_id(capture.instance_id());
  *participant.mutable_windows() = capture.windows();
  const std::string previous = participant.SerializeAsString();
  update(participant);
  if (participant.SerializeAsString() != previous) capture.set_change_tick(tick);
  *capture.mutable_windows() = participant.windows();
}

/// Ends the user's captures of the takes before `end_take_number`, except those of the run with
/// `kept_instance_id`. An entry that has changed stays, without its instance, because the stores
/// may not have it yet.
void settle_captures(pb::RoomRecord& record, const std::string& user_id, Tick tick,
                     uint32_t end_take_number, uint64_t kept_instance_id = 0) {
  auto& captures = *record.mutable_unsettled_captures();
  for (int index = captures.size() - 1; index >= 0; --index) {
    UnsettledCapture& capture = captures[index];
    if (!protocol::is_instance_of_user(capture, user_id) ||
        capture.take_number() >= end_take_number || capture.instance_id() == kept_instance_id)
      continue;
    update_windows(capture, tick, [tick](auto& participant) { end_capture(participant, tick); });
    capture.clear_instance_id();
    capture.clear_instance_hash();
    if (capture.change_tick() == 0) captures.DeleteSubrange(index, 1);
  }
}

/// Drops the oldest entry that has settled, or else the oldest.
void drop_capture(pb::RoomRecord& record) {
  auto& captures = *record.mutable_unsettled_captures();
  const auto settled = std::ranges::find(captures, 0U, &UnsettledCapture::instance_id);
  captures.erase(settled != captures.end() ? settled : captures.begin());
}

void apply_seal(pb::RoomRecord& record, pb::TakeDescription& take, const pb::RoomEvent& event) {
  auto& captures = *record.mutable_unsettled_captures();
  uint64_t mask = event.unsettled_participant_mask();
  for (pb::Participant& participant : *take.mutable_participants()) {
    const uint64_t instance_id = get_current_instance_id(record, participant.user_id());
    if ((std::exchange(mask, mask >> 1) & 1) == 0) {
      participant.set_settled_tick(event.tick());
      settle_captures(record, participant.user_id(), event.tick(), take.number());
    } else if (instance_id != 0 && has_declaration(participant, instance_id)) {
      if (captures.size() >= kMaxUnsettledCaptures) drop_capture(record);
      UnsettledCapture& capture = *captures.Add();
      capture.set_take_number(take.number());
      capture.set_member_id(participant.member_id());
      capture.set_song_end_tick(get_latest_song_end_tick(take));
      capture.set_instance_id(instance_id);
      capture.set_instance_hash(protocol::hash_instance(participant.user_id(), instance_id));
      *capture.mutable_windows() = participant.windows();
    }
  }
}

}  // namespace

void update_unsettled_captures(pb::RoomRecord& record, const pb::RoomEvent& event) {
  const pb::Command& command = event.command();
  auto& takes = *record.mutable_open_takes();
  const auto take = std::ranges::find(takes, command.take_number(), &pb::TakeDescription::number);
  if (command.kind() == pb::COMMAND_SEAL_TAKE && take != takes.end())
    return apply_seal(record, *take, event);
  for (UnsettledCapture& capture : *record.mutable_unsettled_captures()) {
    if (!protocol::is_instance_of_user(capture, command.user_id())) continue;
    update_windows(capture, event.tick(), [&](pb::Participant& participant) {
      update_capture(participant, capture.instance_id(), event, false);
    });
  }
  // A run that resumes captures on until it gets the grant, which can be lost.
  if (command.kind() == pb::COMMAND_JOIN || command.kind() == pb::COMMAND_REMOVE ||
      is_capture_ending_leave(event)) {
    settle_captures(record, command.user_id(), event.tick(), UINT32_MAX,
                    event.member().instance_id());
  }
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
