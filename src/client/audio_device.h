#pragma once

#include <cstdint>
#include <span>

#include "common/time.h"

namespace cuckoo::client {

/// The most that each of a device's two latencies can be.
inline constexpr Duration kMaxDeviceLatency = 500ms;

struct DeviceLatency {
  /// From the end of a block's input at the microphone to its callback.
  Duration input{};
  /// From a callback to the start of its output at the speaker.
  Duration output{};

  bool operator==(const DeviceLatency&) const = default;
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

/// 48 kHz mono. Read on the audio thread.
class BackingTrack {
 public:
  virtual ~BackingTrack() = default;
  /// Writes the track from song position `position` (not negative) over `samples`, which is zeroed.
  virtual void read_backing(int64_t /*position*/, std::span<float> /*samples*/) {}
};

}  // namespace cuckoo::client
