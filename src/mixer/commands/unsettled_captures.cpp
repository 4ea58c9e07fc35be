#include "mixer/commands/unsettled_captures.h"

#include <fmt/format.h>

#include <algorithm>

#include "mixer/commands/capture_windows.h"
#include "mixer/commands/former_instances.h"
#include "protocol/capture.h"
#include "protocol/instance_hash.h"
#include "protocol/room_state.h"

namespace cuckoo::mixer {
namespace {

using UnsettledCapture = pb::RoomRecord::UnsettledCapture;

/// No take begins at this count. The takes that are open then can add theirs.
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

/// False if no event from `tick` on can change which of the capture's frames may be uploaded.
bool may_change(const UnsettledCapture& capture, Tick tick) {
  return capture.instance_id() != 0 &&
         (!capture.has_song_end_tick() ||
          tick <= capture.song_end_tick() + protocol::kCaptureSkewTicks);
}

bool drops_captures(const pb::RoomRecord& record, const pb::Command& command) {
  return command.kind() == pb::COMMAND_PLAY && record.state().take_number() == 0 &&
         record.unsettled_captures_size() >= kMaxUnsettledCaptures;
}

void apply_play(pb::RoomRecord& record, const pb::RoomEvent& event) {
  auto& captures = *record.mutable_unsettled_captures();
  for (UnsettledCapture& capture : captures) {
    // An earlier release did not record it.
    if (!capture.has_song_end_tick())
      capture.set_song_end_tick(event.tick() + protocol::kMaxFrameIndex);
  }
  if (!drops_captures(record, event.command())) return;
  const auto is_final = [&](const auto& capture) { return !may_change(capture, event.tick()); };
  captures.erase(std::remove_if(captures.begin(), captures.end(), is_final), captures.end());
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

Result<pb::RoomEvent> check_capture_limit(const pb::RoomRecord& record, Tick current_tick,
                                          const std::function<bool()>& are_windows_saved,
                                          Result<pb::RoomEvent> decision) {
  if (!decision || decision->sequence() != 0 || !drops_captures(record, decision->command()))
    return decision;
  const auto is_live = [&](const auto& capture) { return may_change(capture, current_tick); };
  if (std::ranges::count_if(record.unsettled_captures(), is_live) >= kMaxUnsettledCaptures) {
    return Error{ErrorCode::kConflict,
                 fmt::format("{} captures of earlier takes may go on offline; wait until their "
                             "singers return or their songs end, or remove those singers",
                             kMaxUnsettledCaptures)};
  }
  if (are_windows_saved()) return decision;
  return Error{ErrorCode::kUnavailable, "the mutes in earlier takes are still being saved"};
}

void update_unsettled_captures(pb::RoomRecord& record, const pb::RoomEvent& event) {
  const pb::Command& command = event.command();
  auto& takes = *record.mutable_open_takes();
  const auto take = std::ranges::find(takes, command.take_number(), &pb::TakeDescription::number);
  if (command.kind() == pb::COMMAND_SEAL_TAKE && take != takes.end())
    return apply_seal(record, *take, event);
  if (command.kind() == pb::COMMAND_PLAY) return apply_play(record, event);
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
