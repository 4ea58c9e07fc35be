#include "mixer/room/timeout_proposer.h"

#include "mixer/commands/command_rules.h"

namespace cuckoo::mixer {

void TimeoutProposer::record_recovery() {
  member_lease_end_ = room_.get_room_time() + protocol::kMemberLeaseDuration;
  timeouts_.record_recovery(room_.get_record());
}

void TimeoutProposer::propose_due_events() {
  if (!awaits_members()) member_lease_end_ = {};
  // The stop of a song that is over surprises no member who is still with the former mixers.
  if (is_recovering() && !is_song_over()) return;
  const auto list_events = [this](const pb::RoomRecord& record) {
    return timeouts_.list_due_events(record, get_tick_at(room_.get_room_time()),
                                     room_.get_context().environment.scheduler.get_wall_time());
  };
  // Each event is decided in its turn, because commands can be waiting before it.
  const auto proposal = [list_events](const pb::RoomRecord& record) -> Result<pb::RoomEvent> {
    const std::vector<pb::RoomEvent> events = list_events(record);
    if (events.empty()) return Error{ErrorCode::kNotFound, "no event is due any more"};
    return choose_due_event(record, events);
  };
  const size_t due_count = list_events(room_.get_record()).size();
  for (size_t index = pending_event_count_; index < due_count; ++index) {
    ++pending_event_count_;
    fence_keeper_.propose_event({proposal, std::identity()})
        .then([this, weak_room = room_.weak_from_this()](const Result<pb::RoomEvent>&) {
          const auto room = weak_room.lock();
          if (!room) return;
          --pending_event_count_;
          if (!room_.is_removed() && room_.is_primary()) sealer_.start_seals();
        });
  }
}

void TimeoutProposer::export_timers(pb::SyncRoomRequest& request) const {
  request.set_member_lease_end_ns(member_lease_end_.time_since_epoch().count());
  *request.mutable_timers() = timeouts_.export_timers();
}

void TimeoutProposer::import_timers(const pb::SyncRoomRequest& request) {
  timeouts_.import_timers(request.timers());
  member_lease_end_ = RoomTime(Duration(request.member_lease_end_ns()));
}

bool TimeoutProposer::awaits_members() const {
  return room_.get_room_time() < member_lease_end_ &&
         std::ranges::any_of(
             room_.get_state().members(),
             [this](const pb::Member& member) {
               return !room_.get_snapshot().seats.at(member.seat_index()).silence;
             });
}

bool TimeoutProposer::is_song_over() const {
  const pb::RoomState& state = room_.get_state();
  return state.playback() == pb::PLAYBACK_PLAYING &&
         get_tick_at(room_.get_room_time()) >=
             get_tick_of_frame(state, protocol::get_song_end(state.song()));
}

}  // namespace cuckoo::mixer
