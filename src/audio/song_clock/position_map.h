#pragma once

#include <array>
#include <limits>

#include "base/frame.h"

// A "position" in this file is room time in samples, so tick t starts at t * kFrameSamples. An
// "index" counts a sound card's samples.

namespace cuckoo::song_clock {

/// Length of the fade on each side of a discontinuity: 2 ms.
inline constexpr int kFadeSamples = 96;

constexpr double get_tick_position(Tick tick) { return static_cast<double>(tick) * kFrameSamples; }
constexpr Tick get_position_tick(double position) {
  return position > 0 ? static_cast<Tick>(position / kFrameSamples) : 0;
}

/// Positions that were skipped. Empty where playback paused instead.
struct Gap {
  double begin = std::numeric_limits<double>::lowest();
  double end = std::numeric_limits<double>::lowest();

  /// 0 inside the gap, and 1 from kFadeSamples outside it.
  [[nodiscard]] float get_gain(double position) const;
  [[nodiscard]] bool overlaps_frame(double frame_start) const {
    return frame_start < end + kFadeSamples && frame_start + kFrameSamples > begin - kFadeSamples;
  }
};

/// Which position each output sample of the last two seconds carried, and each later one will
/// carry. Piecewise linear and never decreasing. Changes are made in index order.
class PositionMap {
 public:
  PositionMap(double index, double position);

  /// From `index` on, each sample advances the position by `rate`. At most ten calls a second.
  void set_rate(double index, double rate);
  /// On reaching `position`, skips `distance` samples, or pauses for -`distance` if it is negative.
  void add_jump(double position, double distance);

  [[nodiscard]] double get_last_change_index() const { return get_piece(0).index; }
  [[nodiscard]] double get_position(double index) const;
  /// The inverse of get_position(). A skipped position has the index of its jump.
  [[nodiscard]] double get_index(double position) const;

  [[nodiscard]] float get_gain(double position) const;
  [[nodiscard]] const std::array<Gap, 4>& get_recent_gaps() const { return gaps_; }

 private:
  struct Piece {
    double index = 0;
    double position = 0;
    double rate = 1;
  };

  void append_piece(const Piece& piece) { pieces_[++newest_piece_ % pieces_.size()] = piece; }
  [[nodiscard]] const Piece& get_piece(size_t age) const {
    return pieces_[(newest_piece_ - age) % pieces_.size()];
  }

  size_t newest_piece_ = 0;
  std::array<Gap, 4> gaps_{};
  std::array<Piece, 32> pieces_{};
};

}  // namespace cuckoo::song_clock
