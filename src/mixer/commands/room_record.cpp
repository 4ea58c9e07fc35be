#include "mixer/commands/room_record.h"

#include <algorithm>

#include "mixer/commands/capture_fences.h"
#include "mixer/commands/capture_windows.h"
#include "mixer/commands/command_history.h"
#include "mixer/commands/former_instances.h"
#include "mixer/commands/invitations.h"
#include "mixer/commands/record_erasure.h"
#include "mixer/commands/restrictions.h"
#include "mixer/commands/unsettled_captures.h"
#include "protocol/record_users.h"

namespace cuckoo::mixer {
namespace {

void record_gain(pb::TakeDescription& take, const std::string& user_id, float gain_db) {
  for (pb::Participant& participant : *take.mutable_participants()) {
    if (participant.user_id() != user_id) continue;
    participant.clear_gain_db();
    if (gain_db != 0) participant.set_gain_db(gain_db);
  }
}

void add_participant(pb::TakeDescription& take, const pb::Member& member) {
  const auto has_id = [&](const pb::Participant& participant) {
    return participant.member_id() == member.id();
  };
  if (member.role() == pb::ROLE_LISTENER || std::ranges::any_of(take.participants(), has_id))
    return;
  pb::Participant& participant = *take.add_participants();
  participant.set_member_id(member.id());
  participant.set_user_id(member.user_id());
  participant.set_name(member.name());
  participant.set_is_name_public(member.is_name_public());
  participant.set_is_complete(true);
}

/// An instance of the user's app ends without having confirmed that its frames are saved.
void mark_incomplete(pb::RoomRecord& record, const std::string& user_id) {
  if (protocol::find_member(record.state(), user_id) == nullptr) return;
  for (pb::TakeDescription& take : *record.mutable_open_takes()) {
    for (pb::Participant& participant : *take.mutable_participants()) {
      if (participant.user_id() == user_id && !take.is_sealing())
        participant.set_is_complete(false);
    }
  }
}

void update_captures(pb::RoomRecord& record, const pb::RoomEvent& event) {
  const uint64_t instance_id = get_current_instance_id(record, event.command().user_id());
  for (pb::TakeDescription& take : *record.mutable_open_takes()) {
    for (pb::Participant& participant : *take.mutable_participants()) {
      if (participant.user_id() == event.command().user_id() && !take.is_sealing())
        update_capture(participant, instance_id, event, take.stop_sequence() == 0);
    }
  }
}

void open_take(pb::RoomRecord& record, const pb::RoomEvent& event) {
  record.clear_take_skipped_tick_count();
  pb::TakeDescription& take = *record.add_open_takes();
  take.set_room_id(record.state().room_id());
  take.set_number(event.sequence());
  *take.mutable_song() = record.state().song();
  if (record.has_origin()) *take.mutable_origin() = record.origin();
  take.set_started_unix_ms(record.clock_origin_unix_ms() +
                           get_tick_start(event.segment().start_tick()).time_since_epoch() / 1ms);
  for (const pb::Member& member : record.state().members()) {
    add_participant(take, member);
    record_gain(take, member.user_id(), member.gain_db());
  }
  for (pb::Participant& participant : *take.mutable_participants())
    start_capture(participant, *protocol::find_member(record.state(), participant.member_id()), 0);
}

void update_recording_take(pb::TakeDescription& take, const pb::RoomEvent& event) {
  if (event.has_segment()) *take.add_segments() = event.segment();
  if (event.has_member()) {
    add_participant(take, event.member());
    record_gain(take, event.member().user_id(), event.member().gain_db());
  }
  const pb::CommandKind kind = event.command().kind();
  if (kind == pb::COMMAND_SET_GAIN)
    record_gain(take, event.command().user_id(), event.command().gain_db());
  if (kind == pb::COMMAND_STOP || kind == pb::COMMAND_CLOSE)
    take.set_stop_sequence(event.sequence());
  if (take.stop_sequence() != 0 && !event.has_segment()) take.set_stop_tick(event.tick());
  if (kind == pb::COMMAND_STOP)
    take.set_is_interrupted(event.command().flag() &&
                            std::ranges::any_of(take.participants(), may_be_capturing));
}

void revoke_tickets(pb::RoomRecord& record, const pb::RoomEvent& event) {
  auto& revocations = *record.mutable_revocations();
  const auto earlier = protocol::find_user_entry(record, revocations, event.command().user_id());
  auto& revocation = earlier == revocations.end() ? *revocations.Add() : *earlier;
  revocation.set_user_id(event.command().user_id());
  revocation.set_sequence(event.sequence());
}

/// A take whose stop is announced admits no new singer, even if the next take is announced too.
Tick find_first_tick_of_new_member(const pb::RoomState& state) {
  if (state.take_number() == 0) return state.segments().rbegin()->start_tick();
  for (int index = state.segments_size() - 1; index > 0; --index) {
    const uint32_t take_number = state.segments(index - 1).take_number();
    if (take_number != 0 && take_number != state.take_number())
      return state.segments(index).start_tick();
  }
  return 0;
}

}  // namespace

pb::RoomRecord make_room_record(RoomId room_id, const pb::RoomSettings& settings,
                                const pb::Placement& placement, WallTime clock_origin) {
  pb::RoomRecord record;
  record.set_clock_origin_unix_ms(to_unix_ms(clock_origin));
  pb::RoomState& state = *record.mutable_state();
  state.set_room_id(room_id);
  state.set_sequence(1);
  state.add_segments()->set_sequence(1);
  *state.mutable_settings() = settings;
  *state.mutable_placement() = placement;
  return record;
}

Tick get_tick_of_frame(const pb::RoomState& state, uint32_t frame_index) {
  const pb::Segment& segment = *state.segments().rbegin();
  return segment.start_tick() + std::max(frame_index, segment.start_frame_index()) -
         segment.start_frame_index();
}

void schedule_event(const pb::RoomState& state, Tick earliest_tick, pb::RoomEvent& event) {
  event.set_sequence(state.sequence() + 1);
  event.clear_segment();
  if (is_rejoin(event)) {
    // The member's previous run can send frames until this event is announced.
    event.mutable_member()->set_first_tick(
        std::max(earliest_tick, state.segments().rbegin()->start_tick()));
  } else if (event.has_member()) {
    event.mutable_member()->set_first_tick(find_first_tick_of_new_member(state));
  }
  const pb::Command& command = event.command();
  const bool is_playing = state.playback() == pb::PLAYBACK_PLAYING;
  const bool interrupts_song =
      command.kind() == pb::COMMAND_PAUSE || command.kind() == pb::COMMAND_SEEK ||
      command.kind() == pb::COMMAND_STOP || command.kind() == pb::COMMAND_CLOSE;
  if (command.kind() != pb::COMMAND_PLAY && !(is_playing && interrupts_song)) return;

  const pb::Segment& previous = *state.segments().rbegin();
  Tick start_tick = std::max(earliest_tick, previous.start_tick() + 1);
  // The stop at the end of a song names that end.
  if (command.kind() == pb::COMMAND_STOP)
    start_tick = std::max(start_tick, get_tick_of_frame(state, command.frame_index()));
  pb::Segment& segment = *event.mutable_segment();
  segment.set_sequence(event.sequence());
  segment.set_start_tick(start_tick);
  segment.set_left_frame_index(is_playing ? previous.start_frame_index() + start_tick -
                                                previous.start_tick()
                                          : state.resume_frame_index());
  if (command.kind() == pb::COMMAND_PLAY || command.kind() == pb::COMMAND_SEEK) {
    segment.set_take_number(state.take_number() != 0 ? state.take_number() : event.sequence());
    segment.set_start_frame_index(command.kind() == pb::COMMAND_SEEK ? command.frame_index()
                                                                     : state.resume_frame_index());
  }
}

void append_event(pb::RoomRecord& record, const pb::RoomEvent& event) {
  const pb::Command& command = event.command();
  const pb::CommandKind kind = command.kind();
  if (kind == pb::COMMAND_PLAY && record.state().take_number() == 0) open_take(record, event);
  if (kind == pb::COMMAND_REMOVE) revoke_tickets(record, event);
  if (kind == pb::COMMAND_ERASE_USER) apply_erasure(record, event.erasure());
  if (event.is_imposed()) record_restriction(record, event);
  if (kind == pb::COMMAND_JOIN || kind == pb::COMMAND_REMOVE ||
      (kind == pb::COMMAND_LEAVE && !command.flag())) {
    mark_incomplete(record, command.user_id());
  }

  auto& takes = *record.mutable_open_takes();
  if (!takes.empty() && takes.rbegin()->stop_sequence() == 0)
    update_recording_take(*takes.rbegin(), event);
  update_fence_numbers(record, event);
  update_captures(record, event);
  const auto take = std::ranges::find(takes, command.take_number(), &pb::TakeDescription::number);
  if (take != takes.end() && kind == pb::COMMAND_SEAL_TAKE) take->set_is_sealing(true);
  if (take != takes.end() && kind == pb::COMMAND_FINISH_TAKE) takes.erase(take);

  update_unsettled_captures(record, event);
  update_former_instances(record, event);
  update_invitations(record, event);
  protocol::apply_event(*record.mutable_state(), event);
  record_event(record, event);
}

bool interrupts_capture(const pb::RoomRecord& record, const pb::Command& command) {
  const bool is_interruption =
      command.kind() == pb::COMMAND_REMOVE ||
      (command.kind() == pb::COMMAND_SET_MUTED && command.flag()) ||
      (command.kind() == pb::COMMAND_LEAVE && command.id() != 0 && !command.flag());
  return is_interruption && may_user_be_capturing(record, command.user_id());
}

bool may_user_be_capturing(const pb::RoomRecord& record, const std::string& user_id) {
  return std::ranges::any_of(record.open_takes(), [&](const auto& take) {
    const auto participant =
        std::ranges::find(take.participants(), user_id, &pb::Participant::user_id);
    return participant != take.participants().end() && may_be_capturing(*participant);
  });
}

bool has_endpoint(const pb::Placement& placement, uint32_t endpoint_id) {
  return std::ranges::count(placement.mixers(), endpoint_id, &pb::MixerEndpoint::id) > 0;
}

bool is_same_placement(const pb::Placement& first, const pb::Placement& second) {
  return first.epoch() == second.epoch() &&
         first.has_unseen_members() == second.has_unseen_members() &&
         first.needs_full_standby() == second.needs_full_standby() &&
         std::ranges::equal(first.mixers(), second.mixers(), {}, &pb::MixerEndpoint::id,
                            &pb::MixerEndpoint::id);
}

const pb::RoomEvent* find_recent_event(const pb::RoomRecord& record, uint32_t sequence) {
  const auto event = std::ranges::find(record.recent_events(), sequence, &pb::RoomEvent::sequence);
  return event == record.recent_events().end() ? nullptr : &*event;
}

const pb::TakeDescription* find_open_take(const pb::RoomRecord& record, uint32_t take_number) {
  const auto take =
      std::ranges::find(record.open_takes(), take_number, &pb::TakeDescription::number);
  return take == record.open_takes().end() ? nullptr : &*take;
}

}  // namespace cuckoo::mixer
