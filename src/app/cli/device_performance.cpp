#include "app/cli/member_connection.h"
#include "app/cli/room_backing.h"
#include "app/cli/sound_device.h"
#include "base/log.h"
#include "base/text.h"
#include "client/callback_clock.h"
#include "client/capi/wakeup_pipe.h"
#include "client/echo/monitored_path.h"
#include "client/session/join_policy.h"
#include "platform/client_sockets.h"

namespace cuckoo::cli {
namespace {

constexpr Duration kDevicePollInterval = 100ms;
constexpr Duration kSongRetryDelay = 2s;

/// A singer on the computer's sound device, from song to song.
class DeviceSinger final : public client::ClientObserver {
 public:
  DeviceSinger(MemberConnection& connection, RoomBacking& backing)
      : connection_(connection), loop_(connection.loop), backing_(backing) {}

  Result<DeviceSummary> sing_songs(const PerformanceOptions& options) {
    monitored_path_.set_timing_offset(from_milliseconds(-options.input_offset_ms));
    auto device = open_sound_device(options.microphone_name, options.speaker_name,
                                    std::bind_front(&DeviceSinger::process_block, this));
    if (!device) return device.error();
    device_ = std::move(*device);
    loop_.set_termination_handler([this](int /*signal_number*/) { leave_room(); });
    poll_device();
    monitored_path_.calibrate().then([&](const Status& status) {
      if (!status) {
        log_warning(
            "{}. Takes will say that the timing is unverified; --input-offset-ms corrects it",
            status.error().message);
      }
      join_room(options);
    });
    const Status status = loop_.run_until_ready(end_.get_future());
    if (!status) return status.error();
    return summary_;
  }

 private:
  void process_block(client::DeviceLatency latency, std::span<const float> input,
                     std::span<float> output) {
    const Time time = callback_clock_.filter_time(loop_.now(), input.size());
    if (monitored_path_.process_block(time, latency, input, output)) wakeup_pipe_.wake_loop();
  }

  void join_room(const PerformanceOptions& options) {
    socket_ = platform::create_client_sockets(
        loop_, [this](const SocketAddress& source, ByteSpan datagram) {
          path_.exchange_with(*client_, loop_.now());
          client_->get_session().receive_datagram(source, datagram);
          path_.exchange_with(*client_, loop_.now());
        });
    client_.emplace(
        client::ClientEnvironment{loop_, connection_.random, *socket_, *connection_.control_channel,
                                  *connection_.spool, *this},
        client::ClientOptions{
            .session = {.saves_data = options.saves_data, .reports_only_own_frames = true}},
        path_.get_mix_frame_sink());
    client_->get_session().require_timing_verification();
  }

  void leave_room() {
    if (!client_) return end_.resolve(status_);
    session::Session& session = client_->get_session();
    if (std::exchange(is_leaving_, true)) {
      return end_.resolve(Error{
          ErrorCode::kUnavailable,
          fmt::format("interrupted with {} frames unsaved", session.get_unsaved_frame_count())});
    }
    log_info("leaving once every frame is saved; interrupt again to exit now");
    path_.exchange_with(*client_, Time::max());
    session.leave_room();
  }

  void submit_frames() {
    if (!client_) return;
    if (const auto next_time = path_.exchange_with(*client_, loop_.now()))
      loop_.schedule_at(*next_time, [this] { submit_frames(); });
  }

  void poll_device() {
    if (client_) path_.exchange_with(*client_, loop_.now());
    monitored_path_.poll(client_ ? &*client_ : nullptr, loop_.now());
    log_echo_changes();
    if (status_ && !is_leaving_) {
      status_ = device_->maintain_stream(loop_.now());
      if (!status_) leave_room();
    }
    loop_.schedule_after(kDevicePollInterval, [this] { poll_device(); });
  }

  /// Verification pauses in every rest of a song, so only its first start in a take is logged.
  void log_echo_changes() {
    const echo::EchoStatus echo = monitored_path_.get_status();
    if (echo.leak_gain && !std::exchange(has_logged_leak_, true))
      log_warning(
          "the microphone hears the speaker, so the take gets the room's sound; use headphones");
    if (std::exchange(verified_take_number_, echo.verified_take_number) !=
        echo.verified_take_number) {
      log_info("the timing is verified, with a latency of {:.0f} ms",
               to_milliseconds(echo.latency.input + echo.latency.output));
    }
  }

  void on_joined(const pb::RoomState& state, const pb::Member& /*self*/) override {
    status_ = connection_.check_room(state);
    if (!status_) return leave_room();
    log_info("joined room {}; interrupt to leave", format_room_id(state.room_id()));
    follow_song(state.song());
  }

  void on_room_event(const pb::RoomEvent& event, const pb::RoomState& state) override {
    if (event.command().kind() == pb::COMMAND_SET_SONG) follow_song(state.song());
  }

  Detached follow_song(pb::Song song) {
    const uint64_t song_number = ++song_count_;
    for (;;) {
      auto loading = backing_.load_song(song);
      const Status status = co_await loading;
      if (song_number != song_count_ || song.id().empty()) co_return;
      if (status) break;
      log_warning("cannot load song {}: {}; --backing plays a file instead", quote_text(song.id()),
                  status.error().message);
      if (!session::is_transient(status.error()) && !status.has_error(ErrorCode::kRateLimited))
        co_return;
      co_await loop_.sleep_for(kSongRetryDelay);
      if (song_number != song_count_) co_return;
    }
    pb::Command command;
    command.set_kind(pb::COMMAND_SET_READY);
    command.set_flag(true);
    auto reply = client_->get_session().send_command(command);
    const Result<pb::RoomEvent> event = co_await reply;
    if (!event) log_warning("cannot report readiness: {}", event.error().message);
  }

  void on_frame_captured(const client::CaptureReport& frame) override {
    monitored_path_.record_frame(frame);
    if (!frame.stamp.is_recorded() || frame.stamp.take_number == take_number_) return;
    take_number_ = frame.stamp.take_number;
    summary_.take_ids.push_back(format_take_id({connection_.room_id, take_number_}));
    log_info("take {} is recording", summary_.take_ids.back());
  }

  void on_frame_saved(Stamp /*stamp*/) override { ++summary_.saved_frame_count; }
  void on_device_error(const Error& error) override { log_warning("{}", error.message); }
  void on_spool_error(const Error& error) override { log_warning("{}", error.message); }
  void on_ended(const Status& status) override { end_.resolve(status ? status_ : status); }

  MemberConnection& connection_;
  platform::EventLoop& loop_;
  RoomBacking& backing_;
  client::AudioPath path_{{}, backing_, *this};
  echo::MonitoredPath monitored_path_{path_, connection_.random};
  client::CallbackClock callback_clock_;
  capi::WakeupPipe wakeup_pipe_{loop_, [this] { submit_frames(); }};
  std::unique_ptr<PathSender> socket_;
  std::optional<client::Client> client_;

  Status status_;
  Promise<Status> end_;
  DeviceSummary summary_;
  uint64_t song_count_ = 0;
  uint32_t take_number_ = 0;
  uint32_t verified_take_number_ = 0;
  bool is_leaving_ = false;
  bool has_logged_leak_ = false;
  /// Last, so that its callbacks end first.
  std::unique_ptr<SoundDevice> device_;
};

}  // namespace

Result<DeviceSummary> run_device_performance(const config::ClientConfig& config,
                                             const PerformanceOptions& options) {
  MemberConnection connection;
  if (const Status status = connection.open_connection(config, options); !status)
    return status.error();
  RoomBacking backing(connection, config.coordinators);
  if (!options.backing_path.empty()) {
    const Status status = backing.load_file(options.backing_path, options.backing_offset_ms);
    if (!status) return status.error();
  }
  const auto singer = std::make_unique<DeviceSinger>(connection, backing);
  Result<DeviceSummary> summary = singer->sing_songs(options);
  connection.close_spool();
  return summary;
}

}  // namespace cuckoo::cli
