#pragma once

#include "client/echo/monitored_path.h"
#include "client/observed_clock.h"
#include "client/rate_converter.h"

namespace cuckoo::wasm {

/// What runs in the AudioWorklet. The worklet and the session's Worker share the module's memory.
class WorkletAudio {
 public:
  /// The worklet writes `input`, and reads `output`, which is interleaved stereo.
  struct Buffers {
    std::array<float, client::kMaxBlockSamples> input{};
    std::array<float, size_t{2} * client::kMaxBlockSamples> output{};
  };

  WorkletAudio(int sample_rate_hz, Random& random, client::ClientObserver& observer);

  /// Audio thread. Returns whether the session's Worker now has something to do.
  bool process_buffers(client::DeviceLatency latency, size_t sample_count);
  /// Audio thread: in samples, or -1 while no song plays.
  [[nodiscard]] double get_backing_position() const;
  client::ObservedClock& get_clock() { return clock_; }
  Buffers& get_buffers() { return buffers_; }
  client::AudioPath& get_path() { return path_; }
  echo::MonitoredPath& get_monitored_path() { return monitored_path_; }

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

  const int sample_rate_hz_;
  Buffers buffers_;
  HostBacking side_channel_{nullptr};
  HostBacking mid_channel_{&side_channel_};
  client::AudioPath path_;
  echo::MonitoredPath monitored_path_;
  client::RateConverter rate_converter_;
  client::ObservedClock clock_;
};

}  // namespace cuckoo::wasm
