#include "harness/load/load_client.h"

#include "client/api_client/control_channel.h"

namespace cuckoo::load {
namespace {

using emulation::Transit;
using history::DeliveryStatus;
using history::to_timestamp;

DeliveryStatus get_delivery_status(const Transit& transit) {
  if (transit.outcome.is_lost) return DeliveryStatus::kDropped;
  return transit.outcome.is_held ? DeliveryStatus::kHeld : DeliveryStatus::kDelivered;
}

bool has_suspension(const workload::Workload& workload) {
  return std::ranges::count(workload.client_events, workload::ClientAction::kSuspend,
                            &workload::ClientEvent::action) > 0;
}

std::optional<BatchingHost::Window> plan_batch_window(const RoomContext& room,
                                                      const MemberProfile& profile) {
  // Client events change the link, and happen on the host's clock.
  if (!room.host.prefers_batches() || profile.description.has_audio_path ||
      !room.run.workload.client_events.empty())
    return std::nullopt;
  return BatchingHost::plan_window(*profile.link);
}

}  // namespace

Future<Result<pb::RoomEvent>> RoomContext::send_recorded_command(
    pb::Command command, std::function<Future<Result<pb::RoomEvent>>(const pb::Command&)> send) {
  const Scheduler& scheduler = host.get_scheduler();
  const size_t index = history::record_command(history, run.to_run_time(scheduler.now()), command);
  Result<pb::RoomEvent> outcome = co_await send(command);
  history::record_command_outcome(history, index, run.to_run_time(scheduler.now()), outcome);
  co_return outcome;
}

LoadClient::LoadClient(RoomContext& room, MemberProfile profile, uint64_t seed)
    : room_(room),
      host_scheduler_(room.host.get_scheduler()),
      host_(room.host, plan_batch_window(room, profile)),
      profile_(std::move(profile)),
      random_(seed),
      app_scheduler_(scheduler_, from_seconds(1e3 + 1e5 * random_.draw_fraction()),
                     has_suspension(room.run.workload)),
      recorder_(room.history, profile_.description, get_run_time()),
      network_(host_, scheduler_, socket_set_, *this, *profile_.link, random_(),
               api_client::create_control_channel(host_scheduler_, room.host.get_http_client(),
                                                  room.run.access.coordinator_addresses,
                                                  profile_.ticket)) {
  record_bottlenecks(*profile_.link, history::kNever);
  network_.get_link().set_shared_bottlenecks(room.shared_bottlenecks[profile_.link]);
  network_.get_link().set_packet_pool(room.host.get_packet_pool());
  const client::ClientEnvironment environment{app_scheduler_, random_, network_.get_link(),
                                              network_,       *spool_, *this};
  const history::ClientDescription& description = profile_.description;
  emulation::SoundCardOptions sound_card = room.group.sound_card;
  sound_card.skew_ppm = description.skew_ppm;
  if (!description.has_audio_path) {
    member_ = emulation::create_preencoded_member(
        environment, room.group.client, sound_card, [this](Tick, Stamp stamp) {
          return ByteSpan(profile_.track.get_frame(stamp.frame_index).payload);
        });
    return;
  }
  performer_ = std::make_unique<MarkedPerformer>(
      description.voice_seed, description.is_singer, room.group.voice_activity,
      [this](std::span<const float> samples, Time heard_at) {
        recorder_.record_speaker_output(to_run_time(heard_at), samples);
      });
  member_ = emulation::create_audio_member(environment, room.group.client, sound_card, *performer_);
}

Future<Result<pb::RoomEvent>> LoadClient::send_command(const pb::Command& command) {
  return room_.send_recorded_command(
      command, std::bind_front(&session::Session::send_command, &member_->get_session()));
}

void LoadClient::leave_room() {
  record_end(history::EndReason::kLeft);
  member_->get_session().leave_room();
}

void LoadClient::relaunch_for_upload() {
  spool_ = create_app_spool(app_scheduler_, random_, network_, profile_.storage.get());
}

void LoadClient::record_end(history::EndReason reason, std::string error_message) {
  is_ending_ = true;
  recorder_.record_end(get_run_time(), reason, std::move(error_message));
}

void LoadClient::stop_app() {
  member_.reset();
  // Datagrams that are already on the uplink still arrive.
  host_scheduler_.schedule_after(1s, [this] { network_.close_sockets(); });
}

void LoadClient::on_ended(const Status& status) {
  // The driver records the end before it closes the room or lets the member leave.
  if (status && member_->get_session().get_room_state().is_closed()) {
    record_end(history::EndReason::kLeft);
  } else {
    record_end(history::EndReason::kFailed, status ? "the room vanished" : status.error().message);
  }
  host_scheduler_.schedule_after(0s, [this] { stop_app(); });
}

void LoadClient::on_join_requested(const pb::JoinRequest& request) {
  if (request.is_resumption()) recorder_.record_reconnect(get_run_time());
  // A run that is killed during its join has a log too.
  if (profile_.storage)
    profile_.storage->recorders_by_instance_id[request.instance_id()] = &save_recorder_;
}

void LoadClient::on_joined(const pb::RoomState& state, const pb::Member& self) {
  has_joined_ = true;
  if (performer_) performer_->take_seat(self.seat_index());
  recorder_.record_join(get_run_time(), state, self);
  room_.state_handler(state);
}

void LoadClient::on_room_event(const pb::RoomEvent& event, const pb::RoomState& state) {
  recorder_.record_event(get_run_time(), event);
  room_.state_handler(state);
}

void LoadClient::on_frame_sending(Tick tick, uint32_t mixer_id, bool is_alarmed) {
  pending_uplinks_.push_back({{.tick = tick, .mixer_id = mixer_id, .is_alarmed = is_alarmed}});
}

void LoadClient::on_frame_captured(const client::CaptureReport& report) {
  const uint32_t frame_index = report.stamp.frame_index;
  const bool is_voiced = performer_ ? performer_->is_voiced(frame_index)
                                    : profile_.track.get_frame(frame_index).is_voiced;
  recorder_.record_capture({report.tick, report.stamp, report.payload, report.reduced_payload},
                           to_run_time(report.sung_at), is_voiced && report.is_complete);
  update_working_sets(frame_index);
  Time ready_time = app_scheduler_.to_true_time(report.ready_at);
  // Overdue frames are planned at the pace at which the client clock releases them.
  is_catching_up_ = is_catching_up_ && scheduler_.now() - ready_time > 1ms;
  if (is_catching_up_) ready_time = scheduler_.now();
  if (ready_time > room_.run.get_end_time()) return;
  const auto uplink = std::ranges::find_if(pending_uplinks_, [&](const PendingUplink& pending) {
    return pending.record.tick == report.tick;
  });
  if (uplink == pending_uplinks_.end()) {
    room_.schedule_accuracy.add_frame(host_scheduler_.now() - ready_time);
  } else {
    uplink->planned_time = ready_time + uplink->link_delay;
  }
}

void LoadClient::update_working_sets(uint32_t frame_index) {
  for (WorkingSet* working_set : {&internal_set_, &socket_set_}) {
    working_set->clear();
    working_set->add_range(*this, host_);
    host_.list_working_set(*working_set, working_set == &socket_set_);
    working_set->add_object(room_);
    working_set->add_bytes(
        pending_uplinks_.data(),
        std::min<size_t>(pending_uplinks_.capacity(), 3) * sizeof(PendingUplink));
    recorder_.list_socket_working_set(*working_set);
  }
  internal_set_.add_range(scheduler_, internal_set_);
  socket_set_.add_object(recorder_);
  socket_set_.add_object(pending_uplinks_);
  network_.list_departure_working_set(socket_set_);
  // Without batches, an arrival enters the link at once.
  if (!host_.has_batches()) socket_set_.add_range(scheduler_, clock_sample_);
  recorder_.list_working_set(internal_set_);
  member_->list_working_set(internal_set_);
  if (performer_) return;
  const audio::Packet& next_payload = profile_.track.get_frame(frame_index + 1).payload;
  internal_set_.add_bytes(next_payload.data(), next_payload.size());
  internal_set_.add_object(profile_.track.get_frame(frame_index + 2));
}

void LoadClient::on_frame_played(const client::PlayoutReport& report) {
  recorder_.record_playout({.tick = report.tick,
                            .stamp = report.stamp,
                            .time = to_timestamp(to_run_time(report.heard_at)),
                            .mixed_seats = report.mixed_seats,
                            .is_concealed = report.is_concealed},
                           {report.delay_samples, report.stretch_samples});
}

void LoadClient::on_clock_sample(const session::ClockSample& sample) { clock_sample_ = sample; }

void LoadClient::on_mix_frame(const session::MixFrame& frame) {
  const Transit& transit = network_.get_link().get_current_transit();
  const Duration departure_time = room_.run.to_run_time(transit.entry_time);
  recorder_.record_mix(frame, departure_time, get_delivery_status(transit));
  unrecorded_mix_.reset();
  const auto mixer_id = static_cast<uint32_t>(frame.epoch);
  // A standby gives no clock sample, but its mix states when it left.
  if (frame.is_backup && !frame.is_repair) {
    recorder_.record_clock_sample(
        mixer_id, get_tick_end(frame.tick) + frame.deadline - frame.earliness, departure_time);
  }
  if (!clock_sample_ || frame.is_relayed) return;
  recorder_.record_clock_sample(mixer_id, clock_sample_->room_time, departure_time);
  recorder_.record_round_trip(mixer_id, to_run_time(clock_sample_->request_sent),
                              clock_sample_->hold_time, departure_time);
}

void LoadClient::record_dropped_mix(Time departure_time, ByteSpan datagram) {
  recorder_.set_downlink_packet(get_packet_id(datagram));
  const auto frame = member_ ? member_->get_session().peek_mix_frame(datagram) : std::nullopt;
  if (frame)
    recorder_.record_mix(*frame, room_.run.to_run_time(departure_time), DeliveryStatus::kDropped);
}

void LoadClient::on_datagram_entered(const Transit& transit, ByteSpan datagram) {
  if (transit.direction == emulation::Direction::kDownlink) {
    recorder_.add_downlink_bytes(datagram.size());
    if (transit.outcome.is_lost) record_dropped_mix(transit.entry_time, datagram);
    return;
  }
  recorder_.add_uplink_bytes(datagram.size());
  for (PendingUplink& uplink : pending_uplinks_) {
    if (uplink.serial != 0) continue;
    uplink.serial = transit.serial;
    uplink.record.packet_id = get_packet_id(datagram);
    uplink.link_delay = transit.outcome.delay;
  }
  if (transit.outcome.is_lost) on_datagram_sent(transit);
}

void LoadClient::on_datagram_sent(const Transit& transit) {
  const Time now = host_scheduler_.now();
  const auto is_in_datagram = [&](const PendingUplink& uplink) {
    return uplink.serial == transit.serial;
  };
  for (PendingUplink& uplink : pending_uplinks_) {
    if (!is_in_datagram(uplink)) continue;
    uplink.record.send_time = to_timestamp(room_.run.to_run_time(transit.entry_time));
    uplink.record.arrival_time = to_timestamp(room_.run.to_run_time(now));
    uplink.record.delivery = get_delivery_status(transit);
    recorder_.record_uplink(uplink.record);
    if (uplink.planned_time) room_.schedule_accuracy.add_frame(now - *uplink.planned_time);
  }
  std::erase_if(pending_uplinks_, is_in_datagram);
}

void LoadClient::on_datagram_received(const SocketAddress& source, ByteSpan datagram) {
  const Transit& transit = network_.get_link().get_current_transit();
  if (!member_ || app_scheduler_.is_suspended()) {
    if (!transit.is_duplicate) record_dropped_mix(transit.entry_time, datagram);
    return;
  }
  session::Session& session = member_->get_session();
  clock_sample_.reset();
  recorder_.set_downlink_packet(get_packet_id(datagram));
  // The session ignores a datagram that was held past its replay window, but the mixer did send it.
  if (transit.outcome.is_held && !transit.is_duplicate)
    unrecorded_mix_ = session.peek_mix_frame(datagram);
  session.receive_datagram(source, datagram);
  if (const auto frame = std::exchange(unrecorded_mix_, std::nullopt)) on_mix_frame(*frame);
}

}  // namespace cuckoo::load
