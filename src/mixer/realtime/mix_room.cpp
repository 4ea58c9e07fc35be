// MixRoom's state as the control thread and peers set and read it.
#include "mixer/realtime/mix_room.h"

namespace cuckoo::mixer {

MixRoom::MixRoom(ThreadContext& context, RoomId room_id, Time clock_origin,
                 const song_clock::DeadlineController& deadline_controller)
    : context_(context),
      room_id_(room_id),
      ownership_(context, room_id, clock_origin),
      deadline_(deadline_controller.get_deadline()),
      deadline_controller_(deadline_controller) {}

void MixRoom::swap_view(Time now, std::shared_ptr<const RoomView>& view,
                        RetiredSessions& retired_sessions) {
  for (const RoomView::Mixer& mixer : view->mixers)
    context_.peers.acquire_peer(now, mixer.id, mixer.address);
  for (const RoomView::Mixer& mixer : view_->mixers) context_.peers.release_peer(mixer.id);
  view_.swap(view);
  for (size_t index = 0; index < kMaxSeats; ++index) {
    if (view->seats[index].join_sequence == view_->seats[index].join_sequence) continue;
    // The client stops capturing when it gets the event that ends its seat.
    if (protocol::DownlinkPacket packet; seats_[index].session && view_->sequence > view->sequence)
      send_downlink(now, *seats_[index].session, packet);
    if (view->seats[index].member_id == view_->seats[index].member_id) {
      // A relaunch. The frames that the previous run has sent are still mixed.
      if (seats_[index].session) seats_[index].session->is_revoked = true;
      seats_[index].settled_sequence = 0;
      continue;
    }
    swap_session(index, retired_sessions[index]);
    close_channel(seats_[index]);
    seats_[index] = {};
    evidence_[index] = {};
    deadline_controller_.reset_seat(index);
  }
  copy_view_seats();
  find_awaited_seats();
  ownership_.record_claim(now, *view_);
  // Until a member has new events, a failure of this mixer can make their announcement late.
  if (ownership_.is_primary() && view_->sequence > view->sequence) send_status(now);
}

void MixRoom::copy_view_seats() {
  occupied_seats_ = singer_seats_ = audible_seats_ = {};
  for (size_t index = 0; index < kMaxSeats; ++index) {
    const RoomView::Seat& member = view_->seats[index];
    if (member.member_id != 0) occupied_seats_.insert(index);
    if (member.may_sing) singer_seats_.insert(index);
    if (member.may_sing && !member.is_muted) audible_seats_.insert(index);
    seats_[index].gain = member.gain;
    if (seats_[index].session) seats_[index].session->allowed_frames = {};
  }
}

void MixRoom::swap_session(size_t seat_index, std::shared_ptr<MemberSession>& session) {
  if (session) {
    session->room = this;
    session->seat_index = seat_index;
    if (const auto& previous = seats_[seat_index].session) {
      session->live_frames = previous->live_frames;
      session->newest_tick = previous->newest_tick;
      session->is_capturing = previous->is_capturing;
      session->save_limit = previous->save_limit;
    }
  }
  seats_[seat_index].session.swap(session);
  if (!session) return;
  session->room = nullptr;
  orphaned_frame_count_ += session->save_window.get_pending_count();
}

void MixRoom::close_channel(Seat& seat) {
  if (!seat.channel) return;
  context_.engine->close_channel(*seat.channel);
  context_.overload.record_closed_channel(seat.channel_seat_count);
  context_.off_profile_budget.release_sender(seat.off_profile_sender);
  seat.channel.reset();
}

void MixRoom::set_health(Time now, protocol::Health as_primary, protocol::Health as_standby) {
  health_as_primary_ = as_primary;
  is_health_expired_ = false;
  const bool has_members = std::ranges::any_of(evidence_, [now](const ClientEvidence& client) {
    return client.last_heard > now - kConnectionTimeout;
  });
  if (ownership_.is_primary()) ownership_.set_primary_health(as_primary.get_rank(), has_members);
  if (std::exchange(health_as_standby_, as_standby).get_rank() >= as_standby.get_rank() ||
      ownership_.is_primary())
    return;
  // A handover would otherwise wait for the members' next keepalives.
  send_status(now);
}

void MixRoom::send_status(Time now) {
  for (const Seat& seat : seats_) {
    protocol::DownlinkPacket packet;
    if (seat.session) send_downlink(now, *seat.session, packet);
  }
}

RoomSnapshot MixRoom::take_snapshot(Time now) const {
  RoomSnapshot snapshot{ownership_.get_epoch(), ownership_.to_local_time(RoomTime()), deadline_,
                        ownership_.get_beacon_silence(now), ownership_.get_empty_room_health()};
  for (const size_t index : occupied_seats_) {
    RoomSnapshot::Seat& result = snapshot.seats[index];
    result.join_sequence = view_->seats[index].join_sequence;
    const Seat& seat = seats_[index];
    if (!seat.session || !evidence_[index].last_heard) continue;
    result.silence = now - *evidence_[index].last_heard;
    result.settled_sequence = seat.settled_sequence;
    if (seat.session->is_saving(now)) result.saving_take_number = seat.session->saving_take_number;
    result.is_congested = seat.session->is_best_effort;
    result.uplink_delay = deadline_controller_.get_suggested_lead(index);
    result.report = seat.report;
    result.statistics = seat.statistics;
  }
  for (size_t index = 0; index < view_->mixers.size(); ++index) {
    const uint32_t mixer_id = view_->mixers[index].id;
    if (context_.peers.is_lost(now, mixer_id)) snapshot.lost_mixer_ids.at(index) = mixer_id;
  }
  snapshot.statistics_take_number = statistics_take_number_;
  snapshot.sequence = view_->sequence;
  snapshot.is_health_expired = is_health_expired_;
  snapshot.primary_health = ownership_.get_primary_health();
  return snapshot;
}

void MixRoom::receive_beacon(Time arrival_time, const RoomBeacon& beacon) {
  if (ownership_.follow_beacon(arrival_time, beacon, *view_) && !is_mixing_) {
    deadline_ = beacon.deadline;
    has_inherited_deadline_ = true;
  }
}

void MixRoom::queue_beacons(Time now, bool is_periodic) {
  if (context_.is_control_thread_hung) {
    set_health(now,
               {.is_draining = health_as_primary_.is_draining,
                .has_lost_etcd = true,
                .has_lost_stores = true},
               {.is_draining = true});
    is_health_expired_ = true;
  }
  ownership_.queue_beacons(now, *view_, deadline_, is_periodic);
}

}  // namespace cuckoo::mixer
