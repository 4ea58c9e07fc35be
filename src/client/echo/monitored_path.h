#pragma once

#include "base/random.h"
#include "client/audio_path.h"
#include "client/echo/echo_monitor.h"
#include "client/echo/round_trip_tracker.h"

namespace cuckoo::echo {

struct EchoStatus {
  /// See EchoMonitor.
  bool is_timing_verified = false;
  /// The newest windows had the device's own echo.
  bool is_measuring = false;
  /// False once no window has ended for 0.75 s.
  bool is_device_running = false;
  /// Of all analyzed windows.
  uint32_t window_count = 0;
  /// What the audio thread uses: the last measurement or else the reported latency, and the offset.
  client::DeviceLatency latency;
  /// Of the current take.
  std::optional<Stamp> first_unverified_stamp;
  /// The newest take that has a verified frame, or 0.
  uint32_t verified_take_number = 0;
  std::optional<float> leak_gain;
  float voice_gain = 1;
};

/// An AudioPath on a device whose latency can change unnoticed, and whose output can reach its
/// input. It follows the measured round trip, tells the session which frames are verified, and
/// keeps the room from howling. The session needs require_timing_verification().
class MonitoredPath {
 public:
  /// `path` must outlive it. `random` makes this device's calibration noise unlike any other's.
  MonitoredPath(client::AudioPath& path, Random& random) : path_(path), probe_random_(random()) {}

  /// Audio thread: as AudioPath::process_block(). `output` is stereo, and does not alias `input`.
  bool process_block(Time callback_time, client::DeviceLatency reported_latency,
                     std::span<const float> input, std::span<float> output);

  /// Any thread: corrects the round trip by ear. More moves the voice earlier.
  void set_timing_offset(Duration offset) { offset_ = offset; }

  /// Network thread: call it from ClientObserver::on_frame_captured().
  void record_frame(const client::CaptureReport& frame) { monitor_.record_frame(frame); }
  /// Network thread: call it after AudioPath::exchange_with(), and at least every 250 ms. `client`
  /// is null outside a room.
  void poll(client::Client* client, Time now);
  /// Network thread: plays noise, which the room does not hear, until the round trip is measured.
  /// Fails with kNotFound after 2.6 s, and with kConflict during a song or another calibration, or
  /// after 10 s without audio.
  Future<Status> calibrate();
  /// Network thread: as of the last poll().
  [[nodiscard]] EchoStatus get_status() const;

 private:
  struct Calibration {
    Promise<Status> result;
    /// Since the probe began.
    int window_count = 0;
    /// Of the first poll() since the start or the last window.
    std::optional<Time> idle_start_time;
  };

  static constexpr Duration kNotMeasured = Duration::min();

  [[nodiscard]] client::DeviceLatency choose_latency(client::DeviceLatency reported) const;
  void add_probe(std::span<float> output);
  void advance_calibration(bool is_playing);
  void finish_calibration(const Status& status);

  client::AudioPath& path_;
  EchoRecorder recorder_;
  std::atomic<Duration> measured_round_trip_ = kNotMeasured;
  std::atomic<Duration> offset_{};
  std::atomic<Duration> reported_input_latency_{};
  std::atomic<Duration> reported_output_latency_{};
  std::atomic<float> voice_gain_ = 1;
  std::atomic<bool> is_probe_enabled_ = false;
  std::atomic<bool> is_probe_playing_ = false;

  // The audio thread's.
  const std::array<float, client::kMaxConvertedBlockSamples> silence_{};
  SeededRandom probe_random_;
  float probe_sample_ = 0;
  /// Since the last sample of the probe.
  Duration probe_age_ = 1h;
  /// Since the last sample of a song in the output.
  Duration song_age_ = 1h;

  // The network thread's.
  std::vector<Stamp> verified_stamps_;
  EchoMonitor monitor_{[this](Stamp stamp) { verified_stamps_.push_back(stamp); }};
  RoundTripTracker tracker_;
  std::optional<Calibration> calibration_;
  uint32_t window_count_ = 0;
  /// Empty while the device is not running.
  std::optional<Time> last_window_time_;
  uint32_t take_number_ = 0;
  uint32_t verified_take_number_ = 0;
};

}  // namespace cuckoo::echo
