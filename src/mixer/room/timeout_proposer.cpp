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
  const std::vector<pb::RoomEvent> events = list_due_events(room_.get_record());
  if (events.size() <= pending_event_count_) return;
  if (std::ranges::all_of(events, is_seal_event)) {
    const bool is_late = std::ranges::any_of(events, &pb::RoomEvent::unsettled_participant_mask);
    if (!is_seal_queued_) queue_seal(is_late);
    return;
  }
  for (size_t index = pending_event_count_; index < events.size(); ++index) propose_due_event();
}

std::vector<pb::RoomEvent> TimeoutProposer::list_due_events(const pb::RoomRecord& record) const {
  return timeouts_.list_due_events(record, get_tick_at(room_.get_room_time()),
                                   room_.get_context().environment.scheduler.get_wall_time());
}

void TimeoutProposer::queue_seal(bool is_late) {
  is_seal_queued_ = true;
  room_.get_context().background_writes.run_write(
      is_late ? BackgroundWrites::Kind::kLateTakeSeal : BackgroundWrites::Kind::kTakeSeal,
      [this, weak_room = room_.weak_from_this()] {
        const auto room = weak_room.lock();
        if (!room) return make_ready_future(false);
        is_seal_queued_ = false;
        return room_.is_removed() ? make_ready_future(false) : propose_due_event();
      });
}

Future<bool> TimeoutProposer::propose_due_event() {
  const std::weak_ptr<HostedRoom> weak_room = room_.weak_from_this();
  // Each event is decided in its turn, because commands can be waiting before it.
  const auto proposal = [this](const pb::RoomRecord& record) -> Result<pb::RoomEvent> {
    const std::vector<pb::RoomEvent> events = list_due_events(record);
    if (events.empty()) return Error{ErrorCode::kNotFound, "no event is due any more"};
    return choose_due_event(record, events);
  };
  ++pending_event_count_;
  auto outcome = fence_keeper_.propose_event({proposal, std::identity()});
  const Result<pb::RoomEvent> event = co_await outcome;
  if (const auto room = weak_room.lock()) {
    --pending_event_count_;
    if (!room_.is_removed() && room_.is_primary()) sealer_.start_seals();
  }
  co_return static_cast<bool>(event);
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
