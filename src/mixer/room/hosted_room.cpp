#include "mixer/room/hosted_room.h"

#include "mixer/link_report.h"
#include "protocol/record_users.h"
#include "protocol/take_timeline.h"

namespace cuckoo::mixer {
namespace {

/// The silences of a member that count as an outage of its link.
constexpr Duration kMinOutage = 100ms;
constexpr Duration kMaxOutage = 10s;

}  // namespace

uint32_t count_table_seats(const pb::RoomState& state) {
  return state.is_closed() ? std::max(state.members_size(), 1) : state.settings().seat_count();
}

HostedRoom::HostedRoom(MixerContext& context, ThreadHandle& thread, ArenaRecord record,
                       RoomTime room_time)
    : context_(context),
      snapshot_{.clock_origin = context.environment.scheduler.now() - room_time.time_since_epoch()},
      handle_(context, thread, record->state(), snapshot_.clock_origin),
      log_(std::make_shared<RoomLog>(context.environment, *this, std::move(record),
                                     context.commit_estimate, context.write_pacer)) {}

void HostedRoom::set_epoch(protocol::Epoch epoch) {
  if (epoch <= epoch_) return;
  epoch_ = epoch;
  handle_.raise_epoch(epoch);
  on_epoch_changed();
}

void HostedRoom::on_replaced(const pb::Placement& placement) {
  set_epoch(placement.epoch());
  if (!is_primary() && !is_listed(placement)) remove_room();
}

void HostedRoom::remove_room() {
  if (std::exchange(is_removed_, true)) return;
  log_->close();
  handle_.remove_room();
  get_thread().remove_seats(std::exchange(table_seat_count_, 0));
  on_removed();
  // The maintenance loop keeps this object alive until its next round.
  context_.erase_room(get_state().room_id());
}

void HostedRoom::shrink_table_seats() {
  const uint32_t seat_count = std::min(table_seat_count_, count_table_seats(get_state()));
  get_thread().remove_seats(std::exchange(table_seat_count_, seat_count) - seat_count);
}

void HostedRoom::record_snapshot(const RoomSnapshot& snapshot) {
  snapshot_ = snapshot;
  snapshot_time_ = get_room_time();
  if (const PendingPosition expired = snapshot.expired_position; expired.is_set())
    log_->get_ledger().record_resignation({snapshot.expiry_epoch, expired.sequence, expired.tick});
  if (!is_removed_) set_epoch(snapshot_.epoch);
}

void HostedRoom::adopt_event(const pb::RoomEvent& event) {
  if (protocol::is_user_erased(event)) return;
  ArenaRecord record(get_record());
  append_event(*record, event);
  log_->adopt_record(std::move(record));
}

void HostedRoom::receive_sync(const pb::SyncRoomRequest& request, ArenaRecord record) {
  if (request.is_deleted()) return remove_room();
  // The takeover of a mixer that was dropped must not take effect when it is a standby again.
  if (is_primary() && !has_recent_member_packet() &&
      record->state().sequence() > get_state().sequence() && log_->was_dropped(*record))
    return remove_room();
  // The request that set the room clock may have been held up for longer than this one.
  const Time clock_origin = context_.environment.scheduler.now() -
                            context_.peers.estimate_room_time(request).time_since_epoch();
  if (clock_origin < snapshot_.clock_origin - 1ms) handle_.correct_clock(clock_origin);
  const auto self = shared_from_this();
  log_->adopt_record(std::move(record));
}

void HostedRoom::receive_notice(const Notice& notice) {
  if (!is_established()) return;
  const ByteSpan bytes = std::span(notice.bytes).first(notice.size);
  switch (notice.kind) {
    case Notice::Kind::kHello:
      return handle_.answer_hello(get_state(), notice.source, bytes);
    case Notice::Kind::kRelayedAnnouncements:
      return adopt_announcements(bytes);
    case Notice::Kind::kRelayedMember:
      return handle_.open_relay_session(get_state(), bytes);
    case Notice::Kind::kEpochChanged:
      refresh_snapshot();
  }
}

void HostedRoom::adopt_announcements(ByteSpan bytes) {
  pb::RoomEvent event;
  while (true) {
    const ByteSpan announcement = protocol::read_announcement(bytes, event);
    const auto is_signer = [&](const protocol::Key& secret) {
      return protocol::verify_announcement(secret, get_state().room_id(), announcement);
    };
    if (announcement.empty()) return;
    if (event.sequence() != get_state().sequence() + 1) continue;
    if (std::ranges::none_of(context_.options.list_secrets(), is_signer)) return;
    event.clear_capture_proof();
    adopt_event(event);
  }
}

std::optional<protocol::Epoch> HostedRoom::get_primary_epoch() const {
  return is_primary() ? std::optional(epoch_) : std::nullopt;
}

RoomTime HostedRoom::get_room_time() const {
  return RoomTime(context_.environment.scheduler.now() - snapshot_.clock_origin);
}

bool HostedRoom::has_recent_member_packet() const {
  return std::ranges::any_of(snapshot_.seats, &RoomSnapshot::Seat::has_recent_packet);
}

bool HostedRoom::has_connected_member() const {
  return std::ranges::any_of(snapshot_.seats, &RoomSnapshot::Seat::is_connected);
}

bool HostedRoom::has_member_in_outage() const {
  return std::ranges::any_of(snapshot_.seats, [](const RoomSnapshot::Seat& seat) {
    return seat.silence > kMinOutage && seat.silence < kMaxOutage;
  });
}

pb::ConnectedMembers HostedRoom::list_connected_members() const {
  pb::ConnectedMembers members;
  for (const RoomSnapshot::Seat& seat : snapshot_.seats) {
    if (seat.is_connected()) members.add_join_sequences(seat.join_sequence);
  }
  return members;
}

bool HostedRoom::is_lost(const pb::MixerEndpoint& endpoint) const {
  return std::ranges::count(snapshot_.lost_mixer_ids, endpoint.id()) > 0;
}

bool HostedRoom::is_listed(const pb::Placement& placement) const {
  return has_endpoint(placement, get_own_id());
}

bool HostedRoom::drops_successor(const pb::Placement& placement) const {
  return !has_endpoint(placement, protocol::get_primary_id(epoch_));
}

Result<pb::RoomStatus> HostedRoom::get_status() const {
  if (!is_primary()) return make_not_primary_error();
  pb::RoomStatus status;
  *status.mutable_state() = get_state();
  status.set_tick(get_tick_at(get_room_time()));
  status.set_deadline_us(static_cast<int32_t>(snapshot_.deadline / 1us));
  for (const pb::Member& member : get_state().members()) {
    pb::RoomStatus::MemberStatus& member_status = *status.add_members();
    member_status.set_member_id(member.id());
    const RoomSnapshot::Seat& seat = snapshot_.seats.at(member.seat_index());
    if (seat.join_sequence != member.join_sequence()) continue;
    // The snapshot of a hung thread is out of date.
    member_status.set_is_connected(seat.is_connected() && !get_thread().is_hung());
    *member_status.mutable_link() = make_link_report(seat, seat.statistics);
  }
  return status;
}

Duration HostedRoom::get_unfinished_take_age() const {
  const auto& takes = get_record().open_takes();
  if (takes.empty() || takes[0].stop_sequence() == 0) return {};
  return std::max(Duration(), get_room_time() - get_tick_start(protocol::get_stop_tick(takes[0])));
}

}  // namespace cuckoo::mixer
