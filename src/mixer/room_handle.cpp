#include "mixer/room_handle.h"

#include <boost/container/small_vector.hpp>
#include <cmath>
#include "protocol/capture_proof.h"

#include "protocol/room_state.h"
#include "protocol/wire.h"

namespace cuckoo::mixer {

namespace {

std::vector<protocol::CapturePermit> list_permits(const pb::RoomRecord& record,
                                                  const pb::Member& member) {
  std::vector<protocol::CapturePermit> permits;
  for (const pb::TakeDescription& take : record.open_takes()) {
    const auto participant =
        std::ranges::find(take.participants(), member.id(), &pb::Participant::member_id);
    if (!take.is_sealing() && participant != take.participants().end())
      permits.emplace_back(take, *participant, member.instance_id());
  }
  return permits;
}

}  // namespace

RoomHandle::RoomHandle(const MixerContext& context, ThreadHandle& thread,
                       const pb::RoomState& state, Time clock_origin)
    : context_(context),
      thread_(thread),
      room_(std::make_shared<MixRoom>(
          thread.get_thread().get_context(), state.room_id(), clock_origin,
          song_clock::DeadlineController(
              context.options.deadline,
              static_cast<song_clock::Preset>(state.settings().preset())))) {
  handshakes_.fill({context.environment.random()});
  thread_.post_task([room = room_](MixThread& thread, Time) { thread.add_room(*room); });
}

void RoomHandle::publish_record(const pb::RoomRecord& record) {
  const pb::RoomState& state = record.state();
  const auto is_new_erasure = [this](const pb::RoomEvent& event) {
    return event.has_erasure() && event.sequence() > announcements_.get_last_sequence();
  };
  if (std::ranges::any_of(record.recent_events(), is_new_erasure)) announcements_ = {};
  for (const pb::RoomEvent& event : record.recent_events()) {
    if (event.sequence() <= announcements_.get_last_sequence()) continue;
    const protocol::Key& secret = context_.options.cluster_secret;
    pb::RoomEvent announced_event = event;
    protocol::attach_capture_proof(secret, record, announced_event);
    announcements_.append(
        event.sequence(),
        protocol::write_announcement(secret, state.room_id(), std::move(announced_event)));
  }
  auto view = std::make_shared<RoomView>();
  view->sequence = state.sequence();
  view->epoch = state.placement().epoch();
  view->codec_profile = state.settings().codec_profile();
  if (state.is_closed()) view->closed_tick = state.segments().rbegin()->start_tick();
  view->announcements = announcements_;
  view->timeline = protocol::make_timeline(state);
  for (const pb::Member& member : state.members()) {
    view->seats.at(member.seat_index()) = {member.id(),
                                           member.join_sequence(),
                                           member.role() != pb::ROLE_LISTENER,
                                           member.is_muted(),
                                           std::pow(10.0F, member.gain_db() / 20),
                                           list_permits(record, member)};
  }
  for (const pb::MixerEndpoint& endpoint : state.placement().mixers()) {
    view->mixers.push_back({endpoint.id(), *parse_socket_address(endpoint.media_addresses(0))});
  }
  // A frame that the view admits must find its user.
  publish_user_ids(record);
  publish_view(std::move(view));
}

void RoomHandle::publish_user_ids(const pb::RoomRecord& record) {
  boost::container::small_vector<std::pair<MemberId, std::string_view>, 4 * kMaxSeats> entries;
  for (const pb::TakeDescription& take : record.open_takes()) {
    for (const pb::Participant& participant : take.participants())
      entries.emplace_back(participant.member_id(), participant.user_id());
  }
  for (const pb::Member& member : record.state().members())
    entries.emplace_back(member.id(), member.user_id());
  const auto is_equal = [](const auto& left, const auto& right) {
    return left.first == right.first && left.second == right.second;
  };
  if (std::ranges::equal(entries, *user_ids_, is_equal)) return;
  user_ids_ = std::make_shared<UserIds>(entries.begin(), entries.end());
  thread_.get_writer().set_user_ids(record.state().room_id(), user_ids_);
}

void RoomHandle::publish_view(std::shared_ptr<const RoomView> view) {
  thread_.post_task(
      [room = room_, view = std::move(view), retired = MixRoom::RetiredSessions()](
          MixThread& thread, Time now) mutable { thread.swap_view(now, *room, view, retired); });
}

void RoomHandle::raise_epoch(protocol::Epoch epoch) {
  thread_.post_task([room = room_, epoch](MixThread& thread, Time now) {
    room->get_ownership().adopt_control_epoch(now, epoch);
    thread.reschedule_room(*room);
  });
}

void RoomHandle::record_waiting_command(Time timeout_time) {
  thread_.post_task([room = room_, timeout_time](MixThread&, Time now) {
    room->record_waiting_command(now, timeout_time);
  });
}

void RoomHandle::set_pending_position(PendingPosition position) {
  thread_.post_task([room = room_, position](MixThread&, Time now) {
    room->set_pending_position(now, position);
  });
}

void RoomHandle::set_fenced(bool is_fenced) {
  thread_.post_task([room = room_, is_fenced](MixThread& thread, Time) {
    room->get_ownership().set_fenced(is_fenced);
    thread.reschedule_room(*room);
  });
}

void RoomHandle::discard_unsaved_frames() {
  thread_.post_task([room = room_](MixThread&, Time) { room->discard_unsaved_frames(); });
}

void RoomHandle::correct_clock(Time clock_origin) {
  thread_.post_task([room = room_, clock_origin](MixThread& thread, Time) {
    room->get_ownership().correct_clock(clock_origin);
    thread.reschedule_room(*room);
  });
}

void RoomHandle::refresh_clock(Time clock_origin) {
  thread_.post_task([room = room_, clock_origin](MixThread& thread, Time now) {
    room->get_ownership().refresh_clock(now, clock_origin);
    thread.reschedule_room(*room);
  });
}

Future<RoomSnapshot> RoomHandle::take_snapshot(protocol::Health health_as_primary,
                                               protocol::Health health_as_standby) {
  const auto snapshot = std::make_shared<RoomSnapshot>();
  Future<> completion = thread_.post_task([=, room = room_](MixThread&, Time now) {
    room->set_health(now, health_as_primary, health_as_standby);
    *snapshot = room->take_snapshot(now);
  });
  co_await completion;
  co_return *snapshot;
}

void RoomHandle::answer_hello(const pb::RoomState& state, const SocketAddress& source,
                              ByteSpan datagram) {
  std::optional<protocol::Hello> hello;
  protocol::Key member_key{};
  for (const protocol::Key& secret : context_.options.list_secrets()) {
    hello = protocol::read_hello(datagram, secret);
    if (!hello) continue;
    member_key = protocol::derive_member_key(secret, hello->room_id, hello->join_sequence);
    break;
  }
  if (!hello || hello->mixer_id != thread_.get_endpoint().id()) return;
  const pb::Member* member = protocol::find_member(state, hello->member_id);
  if (member == nullptr || member->join_sequence() != hello->join_sequence) return;

  Handshake& accepted = handshakes_.at(member->seat_index());
  protocol::Welcome welcome{
      hello->client_nonce,
      protocol::compute_cookie(context_.cookie_key, *hello, source, accepted.generation)};
  std::shared_ptr<MemberSession> session;
  // A new cookie for a first-round Hello that was overtaken would make the client start again.
  if (hello->client_nonce == accepted.welcome.client_nonce &&
      (hello->cookie == accepted.welcome.cookie || hello->cookie == protocol::Nonce())) {
    welcome = accepted.welcome;
  } else if (hello->cookie == welcome.cookie) {
    if (!accepted.session_limit.try_consume(context_.environment.scheduler.now())) return;
    session = thread_.create_session(protocol::derive_session_key(member_key, welcome), source,
                                     protocol::derive_session_key(context_.cookie_key, welcome));
    if (!session) return;
    welcome.session_id = session->link.get_session_id();
    ++accepted.generation;
    accepted.welcome = welcome;
  }
  protocol::DatagramBuffer buffer;
  const ByteSpan reply = protocol::write_welcome(welcome, member_key, buffer);
  thread_.post_task(
      [room = room_, seat_index = member->seat_index(), session = std::move(session), source,
       reply = std::vector(reply.begin(), reply.end())](MixThread& thread, Time) mutable {
        if (session) thread.swap_session(*room, seat_index, session);
        thread.get_context().socket.send_datagram(source, reply);
      });
}

void RoomHandle::open_relay_session(const pb::RoomState& state, ByteSpan join_sequence_bytes) {
  uint32_t join_sequence = 0;
  protocol::WireReader(join_sequence_bytes).transfer(join_sequence);
  const auto member = std::ranges::find(state.members(), join_sequence, &pb::Member::join_sequence);
  if (member == state.members().end()) return;
  protocol::Key unknown_key;
  std::ranges::generate(unknown_key, std::ref(context_.environment.random));
  std::shared_ptr<MemberSession> session = thread_.create_session(unknown_key, {}, unknown_key);
  if (!session) return;
  thread_.post_task([room = room_, seat_index = member->seat_index(), join_sequence,
                     session = std::move(session)](MixThread& thread, Time) mutable {
    if (room->needs_relay_session(seat_index, join_sequence))
      thread.swap_session(*room, seat_index, session);
  });
}

void RoomHandle::remove_room() {
  publish_view(std::make_shared<RoomView>());
  thread_.post_task(
      [room = std::move(room_)](MixThread& thread, Time) { thread.remove_room(*room); });
}

}  // namespace cuckoo::mixer
