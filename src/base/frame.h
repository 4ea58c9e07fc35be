#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace cuckoo {

inline constexpr int kSampleRate = 48000;
inline constexpr int kFrameSamples = 960;
inline constexpr Duration kFrameDuration = 20ms;
inline constexpr int kBitrate = 64000;
/// Size of one frame at kBitrate, and the largest frame that the protocol carries.
inline constexpr size_t kNominalPayloadBytes = 160;
inline constexpr size_t kMaxPayloadBytes = 320;
inline constexpr size_t kMaxSeats = 8;

/// Index of a 20 ms period of the room clock. Ticks run on through pauses and seeks.
using Tick = uint32_t;

constexpr RoomTime get_tick_start(Tick tick) { return RoomTime(kFrameDuration * tick); }
constexpr RoomTime get_tick_end(Tick tick) { return get_tick_start(tick) + kFrameDuration; }
constexpr Tick get_tick_at(RoomTime time) {
  return static_cast<Tick>(time.time_since_epoch() / kFrameDuration);
}

/// What a frame was sung against. Stamps order by segment, then by position.
struct Stamp {
  /// Sequence number of the command that started the segment.
  uint32_t segment = 0;
  /// Song position in frames. In a talk segment, frames since the segment's start.
  uint32_t frame_index = 0;
  /// TakeId::number, or 0 in a talk segment, which is not saved.
  uint32_t take_number = 0;

  [[nodiscard]] constexpr int64_t get_position_samples() const {
    return int64_t{frame_index} * kFrameSamples;
  }
  [[nodiscard]] constexpr bool is_recorded() const { return take_number != 0; }
  auto operator<=>(const Stamp&) const = default;
};

}  // namespace cuckoo
