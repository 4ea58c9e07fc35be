#pragma once

#include <atomic>

#include "audio/limiter.h"
#include "base/spsc_queue.h"
#include "client/capture_gaps.h"
#include "client/client.h"
#include "client/latest_value.h"
#include "client/mix_player.h"
#include "client/sample_rate_monitor.h"
#include "client/singer_path.h"

namespace cuckoo::client {

/// The audio thread's half of a member. It meets the network thread, which may be the same thread,
/// only through wait-free queues.
class AudioPath {
 public:
  /// The references must outlive it.
  AudioPath(const ClientOptions& options, BackingTrack& backing_track, ClientObserver& observer);

  /// Audio thread: handles one callback of at most kMaxConvertedBlockSamples samples, without
  /// allocating, locking or blocking. `output` is as long as `input`, or twice as long for
  /// interleaved stereo. `positions` receives the backing position of as many leading
  /// output samples as it can hold. Returns whether a frame now waits for exchange_with().
  bool process_block(Time callback_time, DeviceLatency latency, std::span<const float> input,
                     std::span<float> output, std::span<SongPosition> positions);
  /// Audio thread: the position of the last block that was given `positions`.
  [[nodiscard]] SongPosition get_backing_position() const { return backing_position_; }
  /// Audio thread: scales the other members' voices in the output.
  void set_voice_gain(float gain) { player_.set_voice_gain(gain); }
  /// Audio thread: while false, the input is not the microphone's, and no frame is captured.
  void set_has_microphone(bool has_microphone) { has_microphone_ = has_microphone; }

  /// Network thread: the sink to construct the Client with.
  Client::MixFrameSink get_mix_frame_sink();
  /// Network thread: submits the captured frames that are due, declares the missed ones, and passes
  /// the client's timing on. Returns when the next captured frame is due, if there is one. Call it
  /// at least every 100 ms, and before the session receives a datagram, whose events can end the
  /// acceptance of the queued frames.
  std::optional<Time> exchange_with(Client& client, Time now);
  /// Network thread: the report that was last given to the session.
  [[nodiscard]] const session::AudioReport& get_audio_report() const { return sent_report_; }

  /// Any thread. See SampleRateMonitor::get_slip().
  [[nodiscard]] Duration get_device_slip() const { return device_slip_; }
  /// Any thread. A muted microphone sends and saves nothing.
  void set_muted(bool is_muted) {
    if (is_muted) was_muted_ = true;
    if (is_muted_.exchange(is_muted) || is_muted) record_mute();
  }
  /// Any thread. The app has been muted since the last exchange_with(), so no frame is missed.
  void record_mute() { has_recent_mute_ = true; }

 private:
  struct ReceivedFrame {
    session::MixFrame frame;
    Time received_at;
    PayloadBuffer payload;
  };
  struct EncodedFrame {
    CaptureReport report;
    session::AudioReport audio_report;
    /// Empty if the device had input for the tick, and the frame was discarded.
    PayloadBuffer payload;
    PayloadBuffer reduced_payload;
  };

  bool queue_captured_frames(const Timing& timing);
  /// No frame will arrive for the ticks before `end_tick`.
  void declare_missed_frames(Client& client, Tick end_tick, bool was_muted);

  LatestValue<Timing> timing_;
  /// Drops new frames when full, which takes a stopped device.
  SpscQueue<ReceivedFrame> received_frames_{64};
  /// Drops new frames when full, which takes a network thread that has not run for 20 s.
  SpscQueue<EncodedFrame> encoded_frames_{1024};
  /// Follows the newest frame that did not fit in `encoded_frames_`.
  std::atomic<Tick> dropped_end_tick_ = 0;
  std::atomic<bool> has_recent_mute_ = false;
  std::atomic<bool> is_muted_ = false;
  /// Since the last block, because a mute can begin and end between two.
  std::atomic<bool> was_muted_ = false;
  std::atomic<uint32_t> concealed_count_ = 0;
  /// 0 while the device's rate can be followed.
  std::atomic<double> wrong_sample_rate_hz_ = 0;
  std::atomic<Duration> device_slip_{};

  session::AudioReport sent_report_;
  CaptureGaps capture_gaps_;
  bool has_capture_started_ = false;

  bool has_microphone_ = true;
  DeviceBlock block_;
  SongPosition backing_position_;
  SampleRateMonitor rate_monitor_;
  /// Counts down once the session has ended.
  int remaining_fade_samples_ = song_clock::kFadeSamples;
  std::array<float, kMaxConvertedBlockSamples> side_{};
  SingerPath singer_;
  MixPlayer player_;
  audio::OutputLimiter limiter_;
};

}  // namespace cuckoo::client
