#pragma once

#include <thread>

#include "base/http/http.h"
#include "client/audio_path.h"
#include "client/callback_clock.h"
#include "client/capi/app_backing_track.h"
#include "client/capi/event_queue.h"
#include "client/capi/wakeup_pipe.h"
#include "client/rate_converter.h"

namespace cuckoo::capi {

/// A client on real sockets and its own network thread. include/cuckoo/cuckoo.h has the contracts.
class ThreadedClient {
 public:
  explicit ThreadedClient(const CuckooConfig& config);
  ~ThreadedClient();

  /// Must succeed before any other call. `spool_directory` may be null.
  Status start_joining(const CuckooConfig& config, const char* spool_directory);
  void leave_room();
  Status send_command(const pb::Command& command);
  /// Call it when the app receives an end with an error, which includes the spool's losses.
  void acknowledge_losses();
  CuckooStatus get_status();
  std::vector<CuckooLevel> get_levels();
  CuckooDeviceStatus get_device_status();
  [[nodiscard]] const char* get_transport_name() const { return transport_name_; }
  void set_data_saver(bool is_enabled);
  EventQueue& get_events() { return events_; }

  /// `output` holds one or two interleaved channels of the length of `input`.
  void process_audio(int sample_rate_hz, std::span<const float> input, std::span<float> output);
  void set_stereo_backing(CuckooBackingReader reader) { backing_track_.set_stereo_reader(reader); }
  void set_device_latency(float input_ms, float output_ms) {
    latency_ = Latency{input_ms, output_ms};
  }
  void set_muted(bool is_muted) { audio_path_.set_muted(is_muted); }
  [[nodiscard]] int64_t get_backing_position() const { return backing_position_; }

 private:
  struct alignas(8) Latency {
    float input_ms;
    float output_ms;
  };
  static_assert(std::atomic<Latency>::is_always_lock_free);

  void process_block(client::DeviceLatency latency, std::span<const float> input,
                     std::span<float> output);
  /// Runs `function` on the network thread, and waits for its result.
  template <typename Function>
  auto call_on_network_thread(Function function);
  void submit_captured_frames();
  /// Tells the audio thread of changes that no datagram causes, such as the session's end.
  /// Clears the backing position of a stopped device once the room has left the song.
  void exchange_periodically();

  EventQueue events_;
  AppBackingTrack backing_track_;
  client::AudioPath audio_path_;
  client::RateConverter rate_converter_;
  std::atomic<Latency> latency_{};
  std::atomic<int64_t> backing_position_ = -1;
  std::atomic<Time> last_callback_time_{};
  std::atomic<const char*> transport_name_ = nullptr;
  client::CallbackClock callback_clock_;

  platform::EventLoop loop_;
  SecureRandom random_;
  WakeupPipe wakeup_pipe_;
  std::unique_ptr<http::Client> http_client_;
  std::unique_ptr<session::ControlChannel> control_channel_;
  std::unique_ptr<spool::SpoolStorage> spool_storage_;
  std::shared_ptr<spool::Spool> spool_;
  std::unique_ptr<PathSender> socket_;
  std::optional<client::Client> client_;
  std::thread thread_;
};

}  // namespace cuckoo::capi
