#include "mixer/commands/capture_fences.h"

#include <algorithm>

#include "mixer/commands/capture_windows.h"
#include "mixer/commands/room_record.h"
#include "protocol/instance_hash.h"

namespace cuckoo::mixer {
namespace {

bool closes_last_window(const google::protobuf::RepeatedPtrField<pb::CaptureWindow>& windows,
                        const pb::RoomEvent& event) {
  if (windows.empty() || windows.rbegin()->has_end_tick()) return false;
  pb::Participant participant;
  *participant.add_windows() = *windows.rbegin();
  update_capture(participant, windows.rbegin()->instance_id(), event, false);
  return !may_be_capturing(participant);
}

bool needs_fence(const pb::TakeDescription& take, const pb::Participant& participant,
                 const pb::RoomEvent& event) {
  const pb::Command& command = event.command();
  if (take.is_sealing() || participant.user_id() != command.user_id()) return false;
  // These bind a run that has left by itself, and yet goes on sending to another mixer.
  const bool is_mute_or_removal = command.kind() == pb::COMMAND_REMOVE ||
                                  (command.kind() == pb::COMMAND_SET_MUTED && command.flag());
  return closes_last_window(participant.windows(), event) ||
         (is_mute_or_removal && participant.has_unfenced_leave());
}

}  // namespace

std::vector<TakeFence> list_required_fences(const pb::RoomRecord& record,
                                            const pb::RoomEvent& event) {
  std::vector<TakeFence> fences;
  for (const pb::TakeDescription& take : record.open_takes()) {
    for (const pb::Participant& participant : take.participants()) {
      if (needs_fence(take, participant, event))
        fences.push_back({take.number(), participant.member_id(), participant.fence_number() + 1});
    }
  }
  for (const auto& capture : record.unsettled_captures()) {
    if (protocol::is_instance_of_user(capture, event.command().user_id()) &&
        closes_last_window(capture.windows(), event))
      fences.push_back({capture.take_number(), capture.member_id(), kFinalFenceNumber});
  }
  return fences;
}

void update_fence_numbers(pb::RoomRecord& record, const pb::RoomEvent& event) {
  for (pb::TakeDescription& take : *record.mutable_open_takes()) {
    for (pb::Participant& participant : *take.mutable_participants()) {
      if (event.has_lifted_fence() && take.number() == event.command().take_number() &&
          participant.member_id() == event.lifted_fence().member_id())
        participant.set_fence_number(event.lifted_fence().number());
      if (!needs_fence(take, participant, event)) continue;
      if (event.is_fenced()) participant.set_fence_number(participant.fence_number() + 1);
      participant.set_has_unfenced_leave(!event.is_fenced());
    }
  }
}

const pb::Participant* find_admitted_participant(const pb::RoomRecord& record, uint32_t take_number,
                                                 uint32_t member_id) {
  const pb::TakeDescription* take = find_open_take(record, take_number);
  if (take == nullptr || take->is_sealing()) return nullptr;
  const auto participant =
      std::ranges::find(take->participants(), member_id, &pb::Participant::member_id);
  return participant == take->participants().end() ? nullptr : &*participant;
}

}  // namespace cuckoo::mixer
