#pragma once

#include <array>

#include "base/spsc_queue.h"
#include "client/audio_device.h"

// The "echo" is the device's own output in its input.

namespace cuckoo::echo {

inline constexpr int kDecimationFactor = 4;
inline constexpr int kAnalysisRateHz = kSampleRate / kDecimationFactor;
/// 256 ms at kAnalysisRateHz.
inline constexpr size_t kWindowSamples = 3072;
inline constexpr int64_t kWindowDeviceSamples = kWindowSamples * kDecimationFactor;
/// The band that phone speakers and microphones reproduce, and that decimation leaves intact.
inline constexpr size_t kMinFrequencyHz = 140;
inline constexpr size_t kMaxFrequencyHz = 5000;

/// What a device recorded and played during consecutive callbacks, at kAnalysisRateHz.
struct Window {
  /// As client::DeviceBlock::index.
  int64_t start_index = 0;
  /// The extremes of the round trip with which the client placed the input on the song.
  Duration min_round_trip{};
  Duration max_round_trip{};
  std::array<float, kWindowSamples> input{};
  std::array<float, kWindowSamples> output{};
};

/// Passes the audio thread's samples to another thread, in windows.
class EchoRecorder {
 public:
  /// Audio thread: call it for every block at kSampleRate. `output` is interleaved stereo. Does not
  /// allocate, lock or block.
  void record_block(client::DeviceLatency latency, std::span<const float> input,
                    std::span<const float> output);
  /// Drops new windows when full, which takes a consumer that has not run for 4 s.
  SpscQueue<Window>& get_windows() { return windows_; }

 private:
  /// A triangular low-pass filter of twice kDecimationFactor taps.
  struct Decimator {
    void add_sample(float sample, int phase);
    float take_sample();

    float current_sum = 0;
    float next_sum = 0;
  };

  SpscQueue<Window> windows_{16};
  Window window_;
  int64_t index_ = 0;
  Decimator input_decimator_;
  Decimator output_decimator_;
};

}  // namespace cuckoo::echo
