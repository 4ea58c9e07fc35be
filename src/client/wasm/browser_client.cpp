#include "client/wasm/browser_client.h"

#include "base/check.h"
#include "client/api_client/control_channel.h"
#include "client/spool/spool.h"
#include "protocol/api/json.h"

namespace cuckoo::wasm {
namespace {

constexpr Duration kStatusInterval = 50ms;
constexpr Duration kConnectedTimeout = 1s;

Json encode_message(const google::protobuf::Message& message) {
  return Json::parse(api::format_json(message));
}

Json encode_echo_status(const echo::EchoStatus& status) {
  const std::optional<Stamp> stamp = status.first_unverified_stamp;
  return {{"isVerified", status.is_timing_verified},
          {"isMeasuring", status.is_measuring},
          {"isDeviceRunning", status.is_device_running},
          {"windowCount", status.window_count},
          {"inputLatencyMs", to_milliseconds(status.latency.input)},
          {"outputLatencyMs", to_milliseconds(status.latency.output)},
          {"unverifiedFromMs",
           stamp ? Json(to_milliseconds(kFrameDuration * stamp->frame_index)) : Json()},
          {"leakGainDb", status.leak_gain ? Json(20 * std::log10(*status.leak_gain)) : Json()},
          {"voiceGainDb", 20 * std::log10(status.voice_gain)}};
}

void post_result(uint32_t request_id, const Status& status) {
  post_to_host({{"type", "result"}, {"requestId", request_id}, {"error", encode_status(status)}});
}

}  // namespace

void BrowserClient::receive_message(HostMessage message) {
  const Json& fields = message.fields;
  const std::string type = fields.at("type");
  if (type == "reply") {
    exchange_audio();
    loop_.receive_reply(std::move(message));
  } else if (type == "recoveredFile") {
    storage_.add_recovered_file(
        {fields.at("name"), std::move(message.bytes),
         fields.contains("error") ? Error{ErrorCode::kUnavailable, fields.at("error")} : Status()});
  } else if (type == "start") {
    start_spool(fields);
  } else if (type == "join") {
    join_room(fields.at("ticket"));
  } else if (type == "command") {
    send_command(fields);
  } else if (type == "calibrate") {
    audio_->get_monitored_path().calibrate().then(
        [this, request_id = fields.at("requestId").get<uint32_t>()](const Status& status) {
          post_status();
          post_result(request_id, status);
        });
  } else if (type == "setTimingOffset") {
    audio_->get_monitored_path().set_timing_offset(
        from_milliseconds(fields.at("offsetMs").get<double>()));
  } else if (type == "setDataSaver") {
    if (client_) client_->get_session().set_data_saver(fields.at("isEnabled"));
  } else if (type == "leave") {
    if (!client_) return;
    audio_->get_path().exchange_with(*client_, Time::max());
    client_->get_session().leave_room();
  } else {
    CUCKOO_CHECK(type == "close");
    if (const Json& reported = fields.at("reportedLoss");
        !reported.is_null() && reported == encode_status(spool_->get_status().totals.loss))
      spool_->acknowledge_losses();
    close_client();
  }
}

void BrowserClient::receive_datagram(ByteSpan datagram) {
  exchange_audio();
  if (client_) client_->get_session().receive_datagram({}, datagram);
}

Time BrowserClient::poll() {
  if (audio_) {
    const Duration delay = audio_->get_clock().observe_progress([this] { return loop_.now(); });
    max_callback_delay_ = std::max(max_callback_delay_, delay);
  }
  loop_.run_due_timers();
  const std::optional<Time> next_frame_time = exchange_audio();
  if (audio_) audio_->get_monitored_path().poll(client_ ? &*client_ : nullptr, loop_.now());
  return std::min(loop_.get_next_timer_time(), next_frame_time.value_or(Time::max()));
}

std::optional<Time> BrowserClient::exchange_audio() {
  return client_ ? audio_->get_path().exchange_with(*client_, loop_.now()) : std::nullopt;
}

void BrowserClient::start_spool(const Json& fields) {
  coordinators_ = fields.at("coordinators");
  audio_.emplace(fields.at("sampleRateHz").get<int>(), random_,
                 static_cast<ClientObserver&>(*this));
  upload_channel_ = api_client::create_control_channel(loop_, http_client_, coordinators_,
                                                       std::to_string(random_()));
  spool_ = spool::create_spool(loop_, random_, *upload_channel_,
                               {.storage = &storage_, .stores_losses = true});
  post_status_periodically();
}

void BrowserClient::join_room(const std::string& ticket) {
  CUCKOO_CHECK(!control_channel_);
  control_channel_ = api_client::create_control_channel(loop_, http_client_, coordinators_, ticket);
  client_.emplace(
      client::ClientEnvironment{loop_, random_, sockets_, *control_channel_, *spool_, *this},
      client::ClientOptions{.session = {.requests_levels = true}},
      audio_->get_path().get_mix_frame_sink());
  client_->get_session().require_timing_verification();
}

void BrowserClient::send_command(const Json& fields) {
  const auto post_outcome =
      [request_id = fields.at("requestId").get<uint32_t>()](const Result<pb::RoomEvent>& event) {
        post_result(request_id, event ? Status() : event.error());
      };
  if (!client_) return post_outcome(Error{ErrorCode::kConflict, "the client is not in a room"});
  pb::Command command;
  const Status status =
      api::parse_json(fields.at("command").dump(), api::UnknownFields::kReject, command);
  if (!status) return post_outcome(status.error());
  client_->get_session().send_command(command).then(post_outcome);
}

void BrowserClient::close_client() {
  if (client_) audio_->get_path().exchange_with(*client_, Time::max());
  spool_->close_logs();
  post_status();
  client_.reset();
  sockets_.close_sockets();
}

void BrowserClient::post_status() {
  const spool::SpoolStatus spool = spool_->get_status();
  const session::AudioReport& audio = audio_->get_path().get_audio_report();
  Json link{{"isConnected", false},
            {"transport", nullptr},
            {"roundTripMs", 0},
            {"leadMs", to_milliseconds(audio.lead)},
            {"playoutDelayMs", to_milliseconds(audio.playout_delay)},
            {"driftPpm", audio.drift_ppm},
            {"concealedFrameCount", audio.concealed_frame_count}};
  if (const auto& sample = clock_sample_; sample && client_) {
    const std::string_view transport = client_->get_session().get_transport_name();
    link["isConnected"] = loop_.now() - sample->reply_received < kConnectedTimeout;
    link["transport"] = transport == "udp" ? "webtransport" : "websocket";
    link["roundTripMs"] =
        to_milliseconds(sample->reply_received - sample->request_sent - sample->hold_time);
  }
  std::vector<int> seat_levels_db;
  if (const auto levels = client_ ? client_->get_seat_levels() : std::nullopt)
    std::ranges::transform(*levels, std::back_inserter(seat_levels_db), std::negate());
  post_to_host({{"type", "status"},
                {"seatLevelsDb", seat_levels_db},
                {"link", link},
                {"callbackDelayMs", to_milliseconds(std::exchange(max_callback_delay_, {}))},
                {"echo", encode_echo_status(audio_->get_monitored_path().get_status())},
                {"spool",
                 {{"savedFrameCount", spool.totals.saved_count},
                  {"unsavedFrameCount", spool.unsaved_count},
                  {"abandonedFrameCount", spool.totals.abandoned_count},
                  {"pendingTakeCount", spool.pending_take_count},
                  {"lossError", encode_status(spool.totals.loss)},
                  {"uploadError", encode_status(spool.upload_status)},
                  {"recoveryError", encode_status(spool.recovery_status)},
                  {"storageError", encode_status(spool.storage_status)}}}});
}

void BrowserClient::post_status_periodically() {
  post_status();
  loop_.schedule_after(kStatusInterval, [this] { post_status_periodically(); });
}

void BrowserClient::on_joined(const pb::RoomState& state, const pb::Member& self) {
  post_to_host({{"type", "joined"}, {"state", encode_message(state)}, {"userId", self.user_id()}});
}

void BrowserClient::on_room_event(const pb::RoomEvent& event, const pb::RoomState& state) {
  post_to_host(
      {{"type", "roomEvent"}, {"event", encode_message(event)}, {"state", encode_message(state)}});
}

void BrowserClient::on_late_event(const pb::RoomEvent& event, Duration lateness) {
  post_to_host({{"type", "lateCommand"},
                {"sequence", event.sequence()},
                {"latenessMs", to_milliseconds(lateness)}});
}

void BrowserClient::on_device_error(const Error& error) {
  post_to_host({{"type", "deviceError"}, {"error", encode_status(error)}});
}

void BrowserClient::on_spool_error(const Error& error) {
  post_to_host({{"type", "spoolError"}, {"error", encode_status(error)}});
}

void BrowserClient::on_ended(const Status& status) {
  post_status();
  post_to_host({{"type", "ended"}, {"error", encode_status(status)}});
}

}  // namespace cuckoo::wasm
