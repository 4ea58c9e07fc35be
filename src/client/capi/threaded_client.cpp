#include "client/capi/threaded_client.h"

#include <future>

#include "base/log.h"
#include "client/api_client/control_channel.h"
#include "client/spool_directory/spool_directory.h"
#include "platform/client_sockets.h"
#include "platform/http_client.h"

namespace cuckoo::capi {
namespace {
constexpr Duration kDestructionTimeout = 3s;
/// Exceeds the duration of the largest block.
constexpr Duration kCallbackTimeout = 500ms;
}  // namespace

ThreadedClient::ThreadedClient(const CuckooConfig& config)
    : backing_track_(config.read_backing, config.user_data),
      audio_path_({}, backing_track_, events_),
      wakeup_pipe_(loop_, [this] { submit_captured_frames(); }) {}

ThreadedClient::~ThreadedClient() {
  if (!thread_.joinable()) return;
  leave_room();
  events_.wait_for_end(kDestructionTimeout);
  loop_.stop();
  thread_.join();
  spool_->close_logs();
  if (const uint64_t count = spool_->get_status().unsaved_count; count > 0 && !spool_storage_)
    log_error("{} unsaved frames are lost: the client was destroyed without a spool", count);
}

Status ThreadedClient::start_joining(const CuckooConfig& config, const char* spool_directory) {
  auto http_client =
      platform::create_http_client(loop_, config.ca_file != nullptr ? config.ca_file : "");
  if (!http_client) return http_client.error();
  http_client_ = std::move(*http_client);
  control_channel_ = api_client::create_control_channel(
      loop_, *http_client_, {config.coordinators, config.coordinators + config.coordinator_count},
      config.ticket);
  if (spool_directory != nullptr) {
    auto storage = spool::open_spool_directory(loop_, spool_directory);
    if (!storage) return storage.error();
    spool_storage_ = std::move(*storage);
  }
  spool_ = spool::create_spool(loop_, random_, *control_channel_,
                               {.storage = spool_storage_.get(), .stores_losses = true});
  socket_ = platform::create_client_sockets(
      loop_, [this](const SocketAddress& source, ByteSpan datagram) {
        audio_path_.exchange_with(*client_, loop_.now());
        client_->get_session().receive_datagram(source, datagram);
        audio_path_.exchange_with(*client_, loop_.now());
      });
  client::ClientOptions options;
  options.session.prefers_ipv6 = config.prefers_ipv6;
  client_.emplace(
      client::ClientEnvironment{loop_, random_, *socket_, *control_channel_, *spool_, events_},
      options, audio_path_.get_mix_frame_sink());
  exchange_periodically();
  thread_ = std::thread([this] { loop_.run(); });
  return {};
}

void ThreadedClient::submit_captured_frames() {
  if (const auto next_time = audio_path_.exchange_with(*client_, loop_.now())) {
    loop_.schedule_at(*next_time, [this] { submit_captured_frames(); });
  }
}

void ThreadedClient::exchange_periodically() {
  audio_path_.exchange_with(*client_, loop_.now());
  transport_name_ = client_->get_session().get_transport_name();
  if (loop_.now() - last_callback_time_.load() > kCallbackTimeout) {
    const client::Timing& timing = client_->get_timing();
    const Tick tick = get_tick_at(timing.to_room_time(loop_.now()));
    if (timing.has_ended || !timing.timeline.get_stamp(tick).is_recorded()) backing_position_ = -1;
  }
  loop_.schedule_after(100ms, [this] { exchange_periodically(); });
}

void ThreadedClient::leave_room() {
  loop_.post_callback([this] {
    audio_path_.exchange_with(*client_, Time::max());
    client_->get_session().leave_room();
  });
}

Status ThreadedClient::send_command(const pb::Command& command) {
  const auto outcome = std::make_shared<std::promise<Status>>();
  std::future<Status> future = outcome->get_future();
  loop_.post_callback([this, command, outcome] {
    client_->get_session().send_command(command).then(
        [outcome](const Result<pb::RoomEvent>& event) {
          outcome->set_value(event ? Status() : event.error());
        });
  });
  return future.get();
}

template <typename Function>
auto ThreadedClient::call_on_network_thread(Function function) {
  const auto task = std::make_shared<std::packaged_task<decltype(function())()>>(function);
  auto future = task->get_future();
  loop_.post_callback([task] { (*task)(); });
  return future.get();
}

void ThreadedClient::acknowledge_losses() {
  call_on_network_thread([this] { spool_->acknowledge_losses(); });
}

CuckooStatus ThreadedClient::get_status() {
  return call_on_network_thread([this] {
    audio_path_.exchange_with(*client_, loop_.now());
    return events_.make_status(client_->get_session(), spool_->get_status(),
                               audio_path_.get_audio_report(), loop_.now());
  });
}

std::vector<CuckooLevel> ThreadedClient::get_levels() {
  return call_on_network_thread([this] {
    client_->get_session().request_levels();
    std::vector<CuckooLevel> levels;
    const auto seat_levels = client_->get_seat_levels();
    if (!seat_levels) return levels;
    for (const pb::Member& member : client_->get_session().get_room_state().members()) {
      if (levels.size() == kMaxSeats || member.seat_index() >= kMaxSeats) break;
      levels.push_back({.level_db = -static_cast<float>((*seat_levels)[member.seat_index()])});
      member.user_id().copy(levels.back().user_id, CUCKOO_MAX_TEXT_BYTES);
    }
    return levels;
  });
}

CuckooDeviceStatus ThreadedClient::get_device_status() {
  return {.slip_ms = to_milliseconds(audio_path_.get_device_slip()),
          .unplayed_frame_count =
              call_on_network_thread([this] { return client_->get_unplayed_frame_count(); })};
}

void ThreadedClient::set_data_saver(bool is_enabled) {
  loop_.post_callback([this, is_enabled] { client_->get_session().set_data_saver(is_enabled); });
}

void ThreadedClient::process_audio(int sample_rate_hz, std::span<const float> input,
                                   std::span<float> output) {
  const Latency declared = latency_;
  const client::DeviceLatency latency{from_milliseconds(declared.input_ms),
                                      from_milliseconds(declared.output_ms)};
  if (sample_rate_hz == kSampleRate) return process_block(latency, input, output);
  rate_converter_.convert_block(latency, input, output,
                                std::bind_front(&ThreadedClient::process_block, this));
}

void ThreadedClient::process_block(client::DeviceLatency latency, std::span<const float> input,
                                   std::span<float> output) {
  std::array<client::SongPosition, 1> positions;
  const Time now = loop_.now();
  last_callback_time_ = now;
  const bool has_captured = audio_path_.process_block(
      callback_clock_.filter_time(now, input.size()), latency, input, output, positions);
  const client::SongPosition position = audio_path_.get_backing_position();
  backing_position_ = position.is_in_song() ? static_cast<int64_t>(position.samples) : -1;
  if (has_captured) wakeup_pipe_.wake_loop();
}

}  // namespace cuckoo::capi
