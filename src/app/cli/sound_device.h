#pragma once

#include <functional>
#include <memory>

#include "base/result.h"
#include "client/audio_device.h"

namespace cuckoo::cli {

/// The computer's microphone and speaker as one running full-duplex stream at kSampleRate.
class SoundDevice {
 public:
  /// Runs on the audio thread. `input` is mono, and `output` interleaved stereo.
  using Callback = std::function<void(client::DeviceLatency reported_latency,
                                      std::span<const float> input, std::span<float> output)>;

  /// Returns once no callback is running, and waits for the sound server for at most 2 s.
  virtual ~SoundDevice() = default;
  /// Call this every 100 ms. Reopens the stream with larger buffers after repeated underruns. Fails
  /// once the stream has, as when the device is unplugged, or after 10 s without a callback.
  virtual Status maintain_stream(Time now) = 0;
};

/// An empty name selects the system's default. The error for an unknown one lists the others.
Result<std::unique_ptr<SoundDevice>> open_sound_device(const std::string& microphone_name,
                                                       const std::string& speaker_name,
                                                       SoundDevice::Callback callback);

}  // namespace cuckoo::cli
