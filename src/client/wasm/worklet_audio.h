#pragma once

#include "client/audio_path.h"
#include "client/callback_clock.h"
#include "client/loopback_calibration.h"
#include "client/rate_converter.h"

namespace cuckoo::wasm {

/// What runs in the AudioWorklet: the AudioPath, and a calibration in its place when one is asked
/// for. The worklet and the session's Worker share the module's memory.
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

  /// Network thread: fails if a calibration is running.
  Status start_calibration();
  /// Network thread: returns the round trip once, when the calibration has ended.
  std::optional<Result<Duration>> take_calibration_result();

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

  bool process_path(Time now, client::DeviceLatency latency, std::span<const float> input,
                    std::span<float> output);

  const int sample_rate_hz_;
  Buffers buffers_;
  const std::array<float, client::kMaxBlockSamples> silence_{};
  HostBacking side_channel_{nullptr};
  HostBacking mid_channel_{&side_channel_};
  client::AudioPath path_;
  client::RateConverter rate_converter_;
  client::CallbackClock callback_clock_;
  /// The audio thread owns `calibration_` while this is set, and clears it.
  std::atomic<bool> is_calibrating_ = false;
  std::optional<client::LoopbackCalibration> calibration_;
};

}  // namespace cuckoo::wasm
