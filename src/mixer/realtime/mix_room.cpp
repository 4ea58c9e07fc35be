#include "mixer/realtime/mix_room.h"

#include "mixer/realtime/downlink.h"

namespace cuckoo::mixer {

MixRoom::MixRoom(ThreadContext& context, RoomId room_id, Time clock_origin,
                 const song_clock::DeadlineController& deadline_controller)
    : deadline_controller_(deadline_controller),
      room_(context, room_id, clock_origin, table_, deadline_controller_) {}

void MixRoom::swap_view(Time now, std::shared_ptr<const RoomView>& view,
                        RetiredSessions& retired_sessions) {
  for (const RoomView::Mixer& mixer : view->mixers)
    room_.thread.peers.acquire_peer(now, mixer.id, mixer.address);
  for (const RoomView::Mixer& mixer : room_.get_view().mixers)
    room_.thread.peers.release_peer(mixer.id);
  room_.announced.swap_view(view);
  for (size_t index = 0; index < kMaxSeats; ++index) {
    if (view->seats[index].join_sequence == room_.get_view().seats[index].join_sequence) continue;
    // The client stops capturing when it gets the event that ends its seat.
    if (protocol::DownlinkPacket packet;
        table_.seats[index].session && room_.get_view().sequence > view->sequence)
      send_downlink(room_, now, *table_.seats[index].session, packet);
    if (view->seats[index].member_id == room_.get_view().seats[index].member_id) {
      // A relaunch. The frames that the previous run has sent are still mixed.
      if (table_.seats[index].session) table_.seats[index].session->is_revoked = true;
      table_.seats[index].settled_sequence = 0;
      continue;
    }
    swap_session(index, retired_sessions[index]);
    table_.seats[index].channel.close(room_.thread);
    table_.seats[index] = {};
    table_.evidence[index] = {};
    room_.schedule.reset_delays(index);
  }
  for (size_t index = 0; index < kMaxSeats; ++index) {
    RoomSeat& seat = table_.seats[index];
    seat.channel.set_gain(room_.get_view().seats[index].gain);
    if (seat.session) seat.session->allowed_frames = {};
  }
  room_.schedule.find_awaited_seats();
  room_.ownership.record_claim(now, room_.get_view());
  room_.update_hold(now);
  // Until a member has new events, a failure of this mixer can make their announcement late.
  if (room_.ownership.is_primary() && room_.get_view().sequence > view->sequence)
    send_status(room_, now);
}

void MixRoom::swap_session(size_t seat_index, std::shared_ptr<MemberSession>& session) {
  if (session) {
    session->room = this;
    session->seat_index = seat_index;
    if (const auto& previous = table_.seats[seat_index].session) {
      session->live_frames = previous->live_frames;
      session->newest_tick = previous->newest_tick;
      session->is_capturing = previous->is_capturing;
      session->save_limit = previous->save_limit;
    }
  }
  table_.seats[seat_index].session.swap(session);
  if (!session) return;
  session->room = nullptr;
  room_.saver.abandon_session(*session);
}

void MixRoom::set_health(Time now, protocol::Health as_primary, protocol::Health as_standby) {
  const bool has_standby_rank_risen = room_.health.set_health(as_primary, as_standby);
  const bool has_members = std::ranges::any_of(
      table_.evidence,
      [now](const ClientEvidence& client) { return client.last_heard > now - kConnectionTimeout; });
  if (room_.ownership.is_primary())
    room_.ownership.set_primary_health(as_primary.get_rank(), has_members);
  // A successor that cannot read the record mixes on, as its predecessor would have without etcd.
  if (room_.ownership.is_primary() && as_primary.has_lost_etcd &&
      !room_.thread.is_control_thread_hung)
    room_.hold.set_reported_position({});
  // A handover would otherwise wait for the members' next keepalives.
  if (has_standby_rank_risen && !room_.ownership.is_primary()) send_status(room_, now);
}

RoomSnapshot MixRoom::take_snapshot(Time now) const {
  RoomSnapshot snapshot{room_.ownership.get_epoch(),
                        expired_position_,
                        expiry_epoch_,
                        room_.ownership.to_local_time(RoomTime()),
                        room_.schedule.get_deadline(),
                        room_.ownership.get_beacon_silence(now),
                        room_.ownership.get_empty_room_health()};
  for (const size_t index : room_.announced.get_occupied_seats()) {
    RoomSnapshot::Seat& result = snapshot.seats[index];
    result.join_sequence = room_.get_view().seats[index].join_sequence;
    const RoomSeat& seat = table_.seats[index];
    if (!seat.session || !table_.evidence[index].last_heard) continue;
    result.silence = now - *table_.evidence[index].last_heard;
    result.settled_sequence = seat.settled_sequence;
    if (seat.session->is_saving(now)) result.saving_take_number = seat.session->saving_take_number;
    result.is_congested = seat.session->is_best_effort;
    result.uplink_delay = room_.schedule.get_suggested_lead(index);
    result.report = seat.report;
    result.statistics = seat.channel.get_statistics();
    result.take_statistics = tick_mixer_.is_recording() ? result.statistics : seat.take_statistics;
  }
  for (size_t index = 0; index < room_.get_view().mixers.size(); ++index) {
    const uint32_t mixer_id = room_.get_view().mixers[index].id;
    if (room_.thread.peers.is_lost(now, mixer_id)) snapshot.lost_mixer_ids.at(index) = mixer_id;
  }
  snapshot.statistics_take_number = tick_mixer_.get_statistics_take_number();
  snapshot.sequence = room_.get_view().sequence;
  snapshot.is_health_expired = room_.health.is_expired();
  snapshot.primary_health = room_.ownership.get_primary_health();
  return snapshot;
}

bool MixRoom::needs_relay_session(size_t seat_index, uint32_t join_sequence) const {
  return room_.get_view().seats[seat_index].join_sequence == join_sequence &&
         !table_.seats[seat_index].has_session();
}

void MixRoom::receive_beacon(Time arrival_time, const RoomBeacon& beacon) {
  if (!room_.ownership.follow_beacon(arrival_time, beacon, room_.get_view())) return;
  room_.schedule.inherit_deadline(beacon.deadline);
  room_.hold.set_reported_position(beacon.held_position);
  update_need(arrival_time);
  if (!beacon.expired_position.is_set()) return;
  expired_position_ = beacon.expired_position;
  expiry_epoch_ = beacon.epoch;
}

void MixRoom::record_waiting_command(Time now, Time timeout_time) {
  room_.ownership.record_waiting_command(now, timeout_time);
  update_need(now);
}

void MixRoom::update_need(Time now) {
  if (room_.health.set_needed(room_.ownership.is_needed_by_command(now)) &&
      room_.thread.overload.is_short_of_cpu())
    send_status(room_, now);
}

void MixRoom::set_pending_position(Time now, PendingPosition position) {
  room_.hold.set_own_position(position);
  room_.update_hold(now);
}

void MixRoom::queue_beacons(Time now, bool is_periodic) {
  if (room_.thread.is_control_thread_hung) {
    const protocol::Health health = room_.health.get_primary_health();
    set_health(now, get_stalled_health(health, true), get_stalled_health(health, false));
    room_.health.mark_expired();
  }
  room_.update_hold(now);
  room_.ownership.queue_beacons(now, room_.get_view(), room_.schedule.get_deadline(), room_.hold,
                                is_periodic);
}

}  // namespace cuckoo::mixer
