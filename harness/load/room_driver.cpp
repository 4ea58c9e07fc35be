#include "harness/load/room_driver.h"

#include <fmt/core.h>

#include <cmath>
#include <numbers>

#include "harness/markers/marker.h"
#include "protocol/room_state.h"

namespace cuckoo::load {
namespace {
constexpr Duration kConditionPollInterval = 100ms;
constexpr Duration kRetryInterval = 500ms;
/// After this long, the song starts without the members that have not joined.
constexpr Duration kJoinTimeout = 5s;
/// How long members stay to be told that the last take is finished.
constexpr Duration kFinishTimeout = 3s;
/// The backend waits no longer for the command of an app that was suspended while sending it.
constexpr Duration kIssuerTimeout = 17s;
/// An acknowledged frame is in a revision of its take within this time.
constexpr Duration kRevisionTimeout = 30s;
const emulation::LinkProfile kPerfectLink;

bool is_relaunch(const workload::ClientEvent& event) {
  return event.action == workload::ClientAction::kCrash && event.duration_s;
}
}  // namespace

Future<std::string> create_planned_room(const RunContext& run, Scheduler& scheduler,
                                        api_client::ApiClient& api, const RoomPlan& plan,
                                        history::RoomHistory& history) {
  co_await scheduler.sleep_for(plan.start_time - run.to_run_time(scheduler.now()));
  api::NewRoom request;
  request.set_seat_count(plan.seat_count);
  request.set_preset(plan.group->preset);
  request.set_codec_profile(plan.group->codec_profile);
  const Duration send_time = run.to_run_time(scheduler.now());
  const Result<api::Room> room = co_await api.create_room(request);
  history::record_admission(history, send_time, run.to_run_time(scheduler.now()),
                            room ? Result<RoomId>(room->room_id()) : room.error());
  co_return room ? room->primary() : std::string();
}

RoomDriver::RoomDriver(RunContext& run, ClientHost& host, RoomPlan plan,
                       history::RoomHistory& history)
    : plan_(std::move(plan)),
      room_{run,     host, *plan_.group,
            history, {},   [this](const pb::RoomState& state) { observe_state(state); }},
      scheduler_(host.get_scheduler()),
      random_(plan_.seed),
      api_(create_api_client()),
      revisions_(run, scheduler_, history, [this] { return create_api_client(); }) {
  history.group_name = plan_.group->name;
  history.room_index = plan_.room_index;
  history.seat_count = plan_.get_seat_price();
}

api_client::ApiClient RoomDriver::create_api_client() {
  const ClusterAccess& access = room_.run.access;
  Random& random = room_.run.request_random != nullptr ? *room_.run.request_random : random_;
  return {scheduler_, random, room_.host.get_http_client(), access.coordinator_addresses,
          access.api_key};
}

Future<> RoomDriver::wait_until(bool (RoomDriver::*condition)() const, Duration deadline) {
  while (!(this->*condition)() && get_run_time() < deadline) {
    co_await scheduler_.sleep_for(kConditionPollInterval);
  }
  co_return Unit();
}

bool RoomDriver::have_members_joined() const {
  return pending_member_count_ == 0 && std::ranges::none_of(clients_, &LoadClient::is_joining);
}

bool RoomDriver::have_members_ended() const {
  return std::ranges::none_of(clients_, &LoadClient::is_running);
}

bool RoomDriver::have_members_saved() const {
  return pending_relaunch_count_ == 0 && std::ranges::none_of(clients_, &LoadClient::is_saving);
}

bool RoomDriver::has_free_seat() const {
  return have_members_joined() && occupied_seat_count_ < plan_.seat_count;
}

bool RoomDriver::is_take_finished(uint32_t take_number) const {
  return std::ranges::count(room_.history.takes, take_number, &history::TakeHistory::number) > 0;
}

bool RoomDriver::are_takes_finished() const {
  return std::ranges::all_of(take_numbers_, [&](uint32_t take) { return is_take_finished(take); });
}

void RoomDriver::observe_state(const pb::RoomState& state) {
  if (state.sequence() <= newest_sequence_) return;
  newest_sequence_ = state.sequence();
  occupied_seat_count_ = state.members_size();
  if (state.take_number() != 0) take_numbers_.insert(state.take_number());
  if (is_closing_) return;
  PlacementTable::Entry entry{plan_.seat_count};
  for (const pb::MixerEndpoint& mixer : state.placement().mixers()) {
    entry.mixer_ids.push_back(mixer.node_id());
  }
  room_.run.placements.set_entry(plan_.room_index, std::move(entry));
}

MemberProfile RoomDriver::draw_member(bool is_singer) {
  const workload::Workload& workload = room_.run.workload;
  const workload::RoomGroup& group = room_.group;
  const size_t member_index = plan_.first_member_index + member_count_++;
  SeededRandom random(markers::derive_seed(plan_.seed, member_index));
  const emulation::LinkProfile& link =
      group.links.empty() ? kPerfectLink
                          : workload.links.at(workload::draw_weighted(group.links, random));
  const bool has_own_link = member_count_ == 1 && !group.first_singer_link.empty();
  MemberProfile member{.link = has_own_link ? &workload.links.at(group.first_singer_link) : &link};
  double extra_latency_ms = 0;
  for (const workload::ClientEvent& event : workload.client_events) {
    if (event.action != workload::ClientAction::kChangeLatency) continue;
    extra_latency_ms = std::max(extra_latency_ms, event.latency_ms);
  }
  member.description = {
      .name = fmt::format("{}-{}", is_singer ? "singer" : "listener", member_index),
      .is_singer = is_singer,
      .has_audio_path = plan_.has_audio_path,
      .voice_seed = random(),
      .skew_ppm = group.skew_ppm.draw_value(random),
      .round_trip = history::to_timestamp(emulation::compute_base_round_trip(*member.link)),
      .output_latency = history::to_timestamp(group.sound_card.latency.output +
                                              from_milliseconds(extra_latency_ms))};
  if (std::ranges::any_of(workload.client_events, is_relaunch))
    member.storage = std::make_shared<DeviceStorage>();
  if (!plan_.has_audio_path)
    member.track =
        room_.run.voices.get_track(member_index, group.voice_activity, group.opus_profile);
  return member;
}

Detached RoomDriver::add_member(bool is_singer, bool waits_for_seat) {
  MemberProfile member = draw_member(is_singer);
  if (waits_for_seat) co_await wait_until(&RoomDriver::has_free_seat, plan_.stop_time);
  api::NewTicket request;
  request.set_user_id(member.description.name);
  request.set_role(is_singer ? pb::ROLE_SINGER : pb::ROLE_LISTENER);
  ++pending_member_count_;
  while (!is_closing_ && get_run_time() < plan_.stop_time) {
    const Result<api::Ticket> ticket = co_await api_.create_ticket(room_.history.room_id, request);
    if (ticket && !is_closing_) {
      member.ticket = ticket->ticket();
      clients_.emplace_back(room_, member, member.description.voice_seed);
      break;
    }
    co_await scheduler_.sleep_for(kRetryInterval);
  }
  --pending_member_count_;
}

LoadClient* RoomDriver::choose_online_singer() {
  std::vector<LoadClient*> singers;
  for (LoadClient& client : clients_) {
    if (client.is_online() && client.get_profile().description.is_singer)
      singers.push_back(&client);
  }
  return singers.empty() ? nullptr : singers[random_.draw_index(singers.size())];
}

void RoomDriver::apply_client_event(const workload::ClientEvent& event) {
  for (size_t index = 0; index < clients_.size(); ++index) {
    // A low-discrepancy sequence, so that a small run too hits the stated fraction.
    const auto member_index = static_cast<double>(plan_.first_member_index + index);
    const double rank =
        std::fmod(member_index * std::numbers::phi + event.at_s * std::numbers::sqrt2, 1);
    LoadClient& client = clients_[index];
    if (!client.is_seated() || rank >= event.fraction) continue;
    client.apply_event(event);
    const Duration duration = from_seconds(event.duration_s.value_or(0));
    last_return_time_ = std::max(last_return_time_, get_run_time() + duration);
    if (!is_relaunch(event)) continue;
    ++pending_relaunch_count_;
    scheduler_.schedule_after(duration, [this, &client] { relaunch_app(client); });
  }
}

void RoomDriver::relaunch_app(LoadClient& killed) {
  --pending_relaunch_count_;
  killed.record_relaunch();
  if (is_closing_) return killed.relaunch_for_upload();
  clients_.emplace_back(room_, killed.get_profile(), random_());
}

Future<Result<pb::RoomEvent>> RoomDriver::send_command(LoadClient* issuer, pb::CommandKind kind,
                                                       uint32_t frame_index) {
  pb::Command command;
  command.set_id(random_() | 1);
  command.set_kind(kind);
  command.set_frame_index(frame_index);
  auto reply = issuer != nullptr
                   ? issuer->send_command(command)
                   : room_.send_recorded_command(
                         command, std::bind_front(&api_client::ApiClient::send_command, &api_,
                                                  room_.history.room_id));
  const Promise<Result<pb::RoomEvent>> first_outcome;
  reply.then(
      [first_outcome](Result<pb::RoomEvent> result) { first_outcome.resolve(std::move(result)); });
  scheduler_.schedule_after(kIssuerTimeout, [first_outcome, issuer] {
    if (issuer != nullptr && issuer->is_suspended())
      first_outcome.resolve(Error{ErrorCode::kUnknownOutcome, "the issuer is suspended"});
  });
  Result<pb::RoomEvent> outcome = co_await first_outcome.get_future();
  if (outcome && outcome->segment().take_number() != 0)
    take_numbers_.insert(outcome->segment().take_number());
  co_return outcome;
}

Future<> RoomDriver::retry_command(pb::CommandKind kind, Duration deadline) {
  for (LoadClient* issuer = choose_online_singer(); get_run_time() < deadline; issuer = nullptr) {
    const Result<pb::RoomEvent> outcome = co_await send_command(issuer, kind);
    if (outcome || outcome.has_error(ErrorCode::kConflict) ||
        outcome.has_error(ErrorCode::kNotFound))
      break;
    co_await scheduler_.sleep_for(kRetryInterval);
  }
  co_return Unit();
}

Detached RoomDriver::run_step(StepKind kind, Duration song_time, Duration song_end) {
  LoadClient* client = choose_online_singer();
  if (kind == StepKind::kJoin) {
    add_member(true, true);
  } else if (client == nullptr) {
    co_return;
  } else if (kind == StepKind::kLeave) {
    client->leave_room();
  } else if (kind == StepKind::kSeek) {
    const int64_t frame_limit =
        std::min<int64_t>((2 * song_time + 2s) / kFrameDuration, protocol::kMaxFrameIndex / 4);
    send_command(client, pb::COMMAND_SEEK, random_.draw_index(frame_limit));
  } else {
    send_command(client, pb::COMMAND_PAUSE);
    co_await scheduler_.sleep_for(from_seconds(1 + 2 * random_.draw_fraction()));
    // A play that crossed the song's stop would begin another take.
    co_await retry_command(pb::COMMAND_PLAY, song_end - 1s);
  }
}

Future<> RoomDriver::sing_song(const SongPlan& song) {
  co_await retry_command(pb::COMMAND_PLAY, plan_.stop_time);
  const Duration song_start = get_run_time();
  const Duration song_end = std::min(song_start + song.duration, plan_.stop_time);
  for (const auto& [song_time, kind] : song.steps) {
    if (song_start + song_time >= song_end) break;
    co_await sleep_until(song_start + song_time);
    run_step(kind, song_time, song_end);
  }
  co_await sleep_until(song_end);
  co_await retry_command(pb::COMMAND_STOP, get_sealing_deadline());
  if (get_run_time() < get_sealing_deadline()) last_take_end_ = get_run_time();
  if (!take_numbers_.empty() && random_.draw_fraction() < room_.run.workload.playback_fraction) {
    request_playback(*take_numbers_.rbegin());
  }
  co_return Unit();
}

Detached RoomDriver::request_playback(uint32_t take_number) {
  while (!is_take_finished(take_number)) {
    if (get_run_time() > get_sealing_deadline()) co_return;
    co_await scheduler_.sleep_for(kConditionPollInterval);
  }
  room_.run.request_playback({room_.history.room_id, take_number});
}

Future<> RoomDriver::close_room() {
  co_await wait_until(&RoomDriver::are_takes_finished, get_run_time() + kFinishTimeout);
  is_closing_ = true;
  room_.run.placements.set_entry(plan_.room_index, {});
  for (LoadClient& client : clients_) client.record_end(history::EndReason::kLeft);
  co_await retry_command(pb::COMMAND_CLOSE, get_sealing_deadline());
  // The checker judges when a take finished, by a limit that is later after a loss of quorum.
  co_await poll_takes(get_sealing_deadline() + get_sealing_period());
  if (are_takes_finished()) room_.history.close_time = history::to_timestamp(get_run_time());
  co_await wait_until(&RoomDriver::have_members_ended, get_run_time() + kFinishTimeout);
  co_return Unit();
}

Future<> RoomDriver::poll_takes(Duration deadline) {
  // The list can name a take that no member heard of, such as one whose play timed out.
  for (bool has_listed = false;
       !(has_listed && are_takes_finished()) && get_run_time() < deadline;) {
    co_await scheduler_.sleep_for(kRetryInterval);
    const auto takes = co_await api_.list_room_takes(room_.history.room_id);
    if (!takes) continue;
    has_listed = true;
    for (const api::TakeSummary& take : *takes) {
      const Result<TakeId> take_id = parse_take_id(take.take_id());
      if (take_id) take_numbers_.insert(take_id->number);
      if (!take_id || take.state() != api::TAKE_STATE_FINISHED) continue;
      history::record_take_finished(room_.history, take_id->number, get_run_time());
    }
  }
  co_return Unit();
}

Future<bool> RoomDriver::await_late_takes(Duration timeout) {
  if (are_takes_finished()) co_return false;
  const size_t finished_count = room_.history.takes.size();
  const Duration deadline = get_run_time() + timeout;
  co_await retry_command(pb::COMMAND_CLOSE, deadline);
  co_await poll_takes(deadline);
  co_return room_.history.takes.size() > finished_count;
}

Future<> RoomDriver::wait_for_uploads() {
  co_await wait_until(&RoomDriver::have_members_saved,
                      std::max(last_return_time_, get_run_time()) + get_sealing_period());
  if (room_.last_upload_time) co_await sleep_until(*room_.last_upload_time + kRevisionTimeout);
  co_return Unit();
}

Future<> RoomDriver::run_room() {
  for (const workload::ClientEvent& event : room_.run.workload.client_events) {
    if (!event.rooms.empty() && event.rooms != room_.group.name) continue;
    scheduler_.schedule_at(room_.run.get_time_at(event.at_s),
                           [this, &event] { apply_client_event(event); });
  }
  if (room_.history.admission.interval.end == history::kNever)
    co_await create_planned_room(room_.run, scheduler_, api_, plan_, room_.history);
  if (room_.history.room_id == 0) co_return Unit();

  Future<> watching = revisions_.watch_takes();
  for (size_t index = 0; index < plan_.singer_count + plan_.listener_count; ++index) {
    add_member(index < plan_.singer_count, false);
  }
  co_await wait_until(&RoomDriver::have_members_joined, get_run_time() + kJoinTimeout);
  for (const SongPlan& song : plan_.songs) {
    co_await scheduler_.sleep_for(kTalkDuration);
    if (get_run_time() >= plan_.stop_time) break;
    co_await sing_song(song);
  }
  if (plan_.songs.empty()) co_await sleep_until(plan_.stop_time);
  co_await close_room();
  co_await wait_for_uploads();
  revisions_.stop_watching();
  co_await watching;
  co_return Unit();
}

Future<> RoomDriver::read_takes(Time retry_deadline) {
  // A copy, because a member who returns late can still add to the set.
  const std::set<uint32_t> take_numbers = take_numbers_;
  for (const uint32_t number : take_numbers) {
    if (is_take_finished(number)) co_await revisions_.read_revisions(number, retry_deadline);
  }
  co_return Unit();
}

}  // namespace cuckoo::load
