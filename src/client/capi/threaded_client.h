#pragma once

#include <thread>

#include "base/http/http.h"
#include "client/audio_path.h"
#include "client/callback_clock.h"
#include "client/capi/event_queue.h"
#include "client/capi/wakeup_pipe.h"

namespace cuckoo::capi {

/// A client on real sockets and its own network thread. include/cuckoo/cuckoo.h has the contracts.
class ThreadedClient : private client::BackingTrack {
 public:
  explicit ThreadedClient(const CuckooConfig& config);
  ~ThreadedClient() override;

  /// Must succeed before any other call. `spool_directory` may be null.
  Status start_joining(const CuckooConfig& config, const char* spool_directory);
  void leave_room();
  Status send_command(const pb::Command& command);
  CuckooStatus get_status();
  [[nodiscard]] const char* get_transport_name() const { return transport_name_; }
  void set_data_saver(bool is_enabled);
  EventQueue& get_events() { return events_; }

  void process_audio(std::span<const float> input, std::span<float> output);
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

  void read_backing(int64_t position, std::span<float> samples) override;
  void submit_captured_frames();
  /// Tells the audio thread of changes that no datagram causes, such as the session's end.
  void exchange_periodically();

  EventQueue events_;
  client::AudioPath audio_path_;
  CuckooBackingReader backing_reader_;
  void* user_data_;
  std::atomic<Latency> latency_{};
  std::atomic<int64_t> backing_position_ = -1;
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
