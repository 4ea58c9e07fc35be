#pragma once

#include "base/random.h"
#include "client/audio_path.h"
#include "client/callback_clock.h"
#include "client/echo/echo_recorder.h"
#include "client/rate_converter.h"

namespace cuckoo::wasm {

/// What runs in the AudioWorklet: the AudioPath, the recording of its echo, and the noise of a
/// calibration. The worklet and the session's Worker share the module's memory.
class WorkletAudio {
 public:
  /// The worklet writes `input`, and reads `output`, which is interleaved stereo.
  struct Buffers {
    std::array<float, client::kMaxBlockSamples> input{};
    std::array<float, size_t{2} * client::kMaxBlockSamples> output{};
  };

  WorkletAudio(int sample_rate_hz, client::ClientObserver& observer);

  /// Audio thread. Returns whether the session's Worker now has something to do.
  bool process_buffers(Time now, client::DeviceLatency latency, size_t sample_count);
  /// Audio thread: in samples, or -1 while no song plays.
  [[nodiscard]] double get_backing_position() const;
  Buffers& get_buffers() { return buffers_; }
  client::AudioPath& get_path() { return path_; }

  /// The consumer is the network thread.
  SpscQueue<echo::Window>& get_echo_windows() { return echo_recorder_.get_windows(); }
  /// What the AudioPath's round trip has beyond the device's.
  [[nodiscard]] Duration get_filter_latency() const;
  /// Any thread: adds noise to the output while no song plays. The room does not hear its echo.
  void set_probe_enabled(bool is_enabled) { is_probe_enabled_ = is_enabled; }
  /// Any thread. See AudioPath::set_voice_gain().
  void set_voice_gain(float gain) { voice_gain_ = gain; }

 private:
  class HostBacking final : public client::BackingTrack {
   public:
    explicit HostBacking(BackingTrack* side_channel) : side_channel_(side_channel) {}
    void read_backing(int64_t position, std::span<float> samples) override;
    BackingTrack* get_side_channel() override { return side_channel_; }

   private:
    /// Null in the side channel itself.
    BackingTrack* side_channel_;
  };

  /// At kSampleRate.
  bool process_block(Time now, client::DeviceLatency latency, std::span<const float> input,
                     std::span<float> output);
  void add_probe(std::span<float> output);

  const int sample_rate_hz_;
  Buffers buffers_;
  const std::array<float, client::kMaxConvertedBlockSamples> silence_{};
  HostBacking side_channel_{nullptr};
  HostBacking mid_channel_{&side_channel_};
  client::AudioPath path_;
  client::RateConverter rate_converter_;
  client::CallbackClock callback_clock_;
  echo::EchoRecorder echo_recorder_;
  std::atomic<bool> is_probe_enabled_ = false;
  std::atomic<float> voice_gain_ = 1;
  SeededRandom probe_random_{1};
  float probe_sample_ = 0;
  /// Since the last sample of the probe.
  Duration probe_age_ = 1h;
};

}  // namespace cuckoo::wasm
