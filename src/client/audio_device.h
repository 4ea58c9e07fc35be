#pragma once

#include <cstdint>
#include <span>

#include "audio/signal.h"

namespace cuckoo::client {

/// The most that each of a device's two latencies can be.
inline constexpr Duration kMaxDeviceLatency = 500ms;
inline constexpr int kMaxBlockSamples = 4096;
/// The one device rate other than kSampleRate.
inline constexpr int kConvertedSampleRate = 44100;
/// The longest block once it is converted to kSampleRate.
inline constexpr int kMaxConvertedBlockSamples =
    kMaxBlockSamples * kSampleRate / kConvertedSampleRate + 1;

constexpr bool is_supported_format(int sample_rate_hz, int output_channel_count) {
  return (sample_rate_hz == kSampleRate || sample_rate_hz == kConvertedSampleRate) &&
         (output_channel_count == 1 || output_channel_count == 2);
}

struct DeviceLatency {
  /// From a block's first input sample at the microphone to its callback.
  Duration input{};
  /// From a callback to its first output sample at the speaker.
  Duration output{};

  bool operator==(const DeviceLatency&) const = default;
};

/// One callback of a full-duplex device.
struct DeviceBlock {
  /// Samples in all earlier blocks.
  int64_t index = 0;
  int sample_count = 0;
  Time callback_time;
  DeviceLatency latency;

  /// When the callback of a block that started at `sample_index` would run.
  [[nodiscard]] Time get_sample_time(double sample_index) const {
    return callback_time + audio::from_samples(sample_index - static_cast<double>(index));
  }
};

/// The point of the backing track that one output sample carries.
struct SongPosition {
  uint32_t segment = 0;
  /// 0 in a talk segment.
  uint32_t take_number = 0;
  /// As Stamp::get_position_samples(), but fractional. Negative while no position is played.
  double samples = -1;

  [[nodiscard]] bool is_valid() const { return samples >= 0; }
  [[nodiscard]] bool is_in_song() const { return is_valid() && take_number != 0; }
};

/// 48 kHz mono, or the mid channel (left + right) / 2 of a stereo track. Read on the audio thread.
class BackingTrack {
 public:
  virtual ~BackingTrack() = default;
  /// Writes the track from song position `position` (not negative) over `samples`, which is zeroed.
  virtual void read_backing(int64_t /*position*/, std::span<float> /*samples*/) {}
  /// The side channel (left - right) / 2, or null for a mono track. The result must not change.
  virtual BackingTrack* get_side_channel() { return nullptr; }
};

}  // namespace cuckoo::client
