#pragma once

#include <array>

#include "base/timeline.h"
#include "client/audio_device.h"

namespace cuckoo::client {

/// The stamps that this member's backing track carried in the last 2.5 s. Unlike the room's
/// timeline it does not change when a command is announced late, so frames are stamped with what
/// was really heard. Positions are those of song_clock/position_map.h.
class PlayedTimeline {
 public:
  /// Fixes the stamps of all ticks up to `last_tick` that are not yet fixed.
  void extend_to(Tick last_tick, const Timeline& timeline);
  void set_stamp(Tick tick, Stamp stamp) { stamps_[tick % kTickCount] = stamp; }
  [[nodiscard]] Stamp get_stamp(Tick tick) const { return stamps_[tick % kTickCount]; }
  [[nodiscard]] bool contains_tick(Tick tick) const {
    return tick < end_tick_ && end_tick_ - tick <= kTickCount;
  }

  [[nodiscard]] SongPosition get_song_position(double position) const;
  /// Fades out before, and in after, each change of segment.
  [[nodiscard]] float get_gain(double position) const;
  /// Reads the faded backing track for consecutive positions.
  void read_backing(BackingTrack& track, int64_t position, std::span<float> samples) const;

 private:
  static constexpr Tick kTickCount = 128;

  Tick end_tick_ = 0;
  std::array<Stamp, kTickCount> stamps_{};
};

}  // namespace cuckoo::client
