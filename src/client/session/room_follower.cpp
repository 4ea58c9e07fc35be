#include "client/session/room_follower.h"

#include <algorithm>

#include "base/log.h"
#include "protocol/room_state.h"

namespace cuckoo::session {

void RoomFollower::apply_grant(const pb::JoinGrant& grant) {
  const bool was_joined = has_joined();
  protocol::Key member_key;
  std::ranges::copy(as_byte_span(grant.member_key()), member_key.begin());
  // The key changes with the seat, and when the cluster's secret is rotated.
  const bool has_same_key = std::exchange(member_key_, member_key) == member_key;
  listeners_.recorder.set_upload_token(grant.upload_token());
  if (was_joined) open_missed_takes(grant, !has_same_key);
  store_capture_proofs(grant);
  if (has_same_key) {
    for (const pb::RoomEvent& event : grant.recent_events()) apply_event(event);
    if (state_.sequence() >= grant.state().sequence())
      return listeners_.media.update_placement(scheduler_.now(), random_);
  }
  // Only an upload can settle the frames of a muted period.
  if (was_joined && may_have_missed_mute(grant)) listeners_.recorder.release_takes();
  if (member_.is_muted()) listeners_.capture_gate.record_missed_events(grant.tick());
  state_ = grant.state();
  member_ = grant.member();
  // It keeps this run's frames apart from another run's, and this run has not stopped capturing.
  if (was_joined) member_.set_first_tick(0);
  listeners_.capture_gate.record_song_end(state_);
  listeners_.recorder.follow_state(state_, member_.id());
  store_capture_proofs(grant);
  if (!has_same_key) listeners_.media.set_identity(member_, member_key);
  listeners_.media.update_placement(scheduler_.now(), random_);
  listeners_.observer.on_joined(state_, member_);
}

void RoomFollower::store_capture_proofs(const pb::JoinGrant& grant) {
  for (const std::string& proof : grant.capture_proofs())
    listeners_.recorder.store_capture_proof(proof, grant.member().user_id());
}

bool RoomFollower::may_have_missed_mute(const pb::JoinGrant& grant) const {
  const auto& events = grant.recent_events();
  if (events.empty() || events[0].sequence() > state_.sequence() + 1) return true;
  return std::ranges::any_of(events, [this](const pb::RoomEvent& event) {
    return event.sequence() > state_.sequence() &&
           event.command().kind() == pb::COMMAND_SET_MUTED &&
           event.command().user_id() == member_.user_id();
  });
}

// The member also declares a take that began while it was offline and still had its seat.
void RoomFollower::open_missed_takes(const pb::JoinGrant& grant, bool skips_events) {
  pb::RoomState state = state_;
  bool is_capturing = may_capture();
  for (const pb::RoomEvent& event : grant.recent_events()) {
    if (event.sequence() != state.sequence() + 1) continue;
    protocol::apply_event(state, event);
    listeners_.recorder.follow_state(state, member_.id());
    if (const pb::Member* member = protocol::find_member(state, member_.id()))
      is_capturing = !member->is_muted() && !listeners_.capture_gate.has_seen_end_of_run();
    if (skips_events) listeners_.observer.on_capture_state(event, state, is_capturing);
  }
  // The run can go on to sing in the take that is recording.
  const pb::RoomState& newest = grant.state();
  listeners_.recorder.skip_events(
      state.sequence(), newest.take_number() != 0 ? newest.take_number() : newest.sequence() + 1);
}

void RoomFollower::apply_announcements(ByteSpan bytes) {
  const uint32_t previous_sequence = state_.sequence();
  pb::RoomEvent event;
  while (true) {
    const ByteSpan announcement = protocol::read_announcement(bytes, event);
    if (announcement.empty()) break;
    if (event.sequence() != state_.sequence() + 1) continue;
    announcements_.append(event.sequence(), announcement);
    // The proof is no part of the event: each mixer makes its own, and a grant's event has none.
    const std::string capture_proof = event.capture_proof();
    event.clear_capture_proof();
    apply_event(event);
    listeners_.recorder.store_capture_proof(capture_proof, member_.user_id());
  }
  // Only now, because one event can drop a mixer that the next lists again.
  if (state_.sequence() != previous_sequence)
    listeners_.media.update_placement(scheduler_.now(), random_);
}

// For an event about this user. A run whose seat timed out sings on, and resumes.
bool RoomFollower::is_end_of_run(const pb::RoomEvent& event) const {
  const pb::Command& command = event.command();
  return command.kind() == pb::COMMAND_REMOVE ||
         (command.kind() == pb::COMMAND_LEAVE && command.id() != 0) ||
         (event.has_member() && event.member().instance_id() != instance_id_);
}

void RoomFollower::apply_event(const pb::RoomEvent& event) {
  if (event.sequence() != state_.sequence() + 1) return;
  protocol::apply_event(state_, event);
  const pb::Member* member = protocol::find_member(state_, member_.id());
  if (member != nullptr && member->join_sequence() == member_.join_sequence()) {
    listeners_.capture_gate.record_mute_state(member_.is_muted(), member->is_muted(), event.tick());
    member_ = *member;
  } else if (event.command().user_id() == member_.user_id() && is_end_of_run(event)) {
    listeners_.capture_gate.record_end_of_run(event);
  }
  listeners_.capture_gate.record_song_end(state_);
  listeners_.recorder.follow_state(state_, member_.id());
  listeners_.observer.on_room_event(event, state_);
  listeners_.observer.on_capture_state(event, state_, may_capture());
  if (event.has_segment()) report_lateness(event);
}

void RoomFollower::report_lateness(const pb::RoomEvent& event) {
  const std::optional<RoomTime> room_time =
      listeners_.media.get_clock().estimate_room_time(scheduler_.now());
  const RoomTime start_time = get_tick_start(event.segment().start_tick());
  if (!room_time || *room_time <= start_time) return;
  const Duration lateness = *room_time - start_time;
  log_warning("command {} arrived {} ms after it took effect", event.sequence(), lateness / 1ms);
  listeners_.observer.on_late_event(event, lateness);
}

}  // namespace cuckoo::session
