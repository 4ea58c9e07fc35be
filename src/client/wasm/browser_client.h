#pragma once

#include "client/wasm/host_http_client.h"
#include "client/wasm/host_sockets.h"
#include "client/wasm/host_spool_storage.h"
#include "client/wasm/worklet_audio.h"

namespace cuckoo::wasm {

/// A client in the session's Worker: the counterpart of capi::ThreadedClient. It uploads the spool
/// from "start" on, and is a member from "join" on.
class BrowserClient final : private client::ClientObserver {
 public:
  void receive_message(HostMessage message);
  void receive_datagram(ByteSpan datagram);
  /// Runs what is due, and returns when to call it again. Call it after every other call too.
  Time poll();
  /// Valid after "start".
  WorkletAudio& get_audio() { return *audio_; }

 private:
  /// Returns when the next captured frame is due, if there is one.
  std::optional<Time> exchange_audio();
  void start_spool(const Json& fields);
  void join_room(const std::string& ticket);
  void send_command(const Json& fields);
  /// Stops capturing at once, and writes where each take's capture ended.
  void close_client();
  void post_status();
  void post_status_periodically();

  void on_joined(const pb::RoomState& state, const pb::Member& self) override;
  void on_room_event(const pb::RoomEvent& event, const pb::RoomState& state) override;
  void on_late_event(const pb::RoomEvent& event, Duration lateness) override;
  void on_clock_sample(const session::ClockSample& sample) override { clock_sample_ = sample; }
  void on_frame_captured(const client::CaptureReport& frame) override {
    audio_->get_monitored_path().record_frame(frame);
  }
  void on_device_error(const Error& error) override;
  void on_spool_error(const Error& error) override;
  void on_ended(const Status& status) override;

  HostLoop loop_;
  SecureRandom random_;
  HostHttpClient http_client_{loop_};
  HostSpoolStorage storage_{loop_};
  HostSockets sockets_{loop_, [this]() -> const pb::Placement& {
                         return client_->get_session().get_room_state().placement();
                       }};
  std::vector<std::string> coordinators_;
  std::unique_ptr<session::ControlChannel> upload_channel_;
  std::unique_ptr<session::ControlChannel> control_channel_;
  std::shared_ptr<spool::Spool> spool_;
  std::optional<WorkletAudio> audio_;
  std::optional<client::Client> client_;
  std::optional<session::ClockSample> clock_sample_;
  /// Since the last status. See ObservedClock::observe_progress().
  Duration max_callback_delay_{};
};

}  // namespace cuckoo::wasm
