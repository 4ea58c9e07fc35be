#pragma once

#include <algorithm>
#include <utility>

#include "client/tick_range.h"

namespace cuckoo::client {

/// Finds the ticks without input, of which MissedFrameFinder selects those that a take lacks. Each
/// tick is returned at most once.
class CaptureGaps {
 public:
  /// A shorter dropout of the device is a plain hole in the stem.
  static constexpr Tick kMinOutageTicks = 1s / kFrameDuration;

  /// No frame is expected before `tick`.
  void skip_to(Tick tick) {
    if (tick <= next_tick_) return;
    next_tick_ = tick;
    is_in_outage_ = false;
  }

  /// No frame will arrive for the ticks before `end_tick`. Returns those that are in an outage.
  TickRange find_outage(Tick end_tick) {
    is_in_outage_ |= end_tick >= next_tick_ + kMinOutageTicks;
    return is_in_outage_ ? take_ticks(end_tick) : TickRange();
  }

  /// Returns the ticks before `end_tick` that have no frame, however few they are.
  TickRange take_ticks(Tick end_tick) {
    if (end_tick <= next_tick_) return {};
    return {std::exchange(next_tick_, end_tick), end_tick};
  }

 private:
  /// Each earlier tick has a frame, is not expected to have one, or has been returned.
  Tick next_tick_ = 0;
  bool is_in_outage_ = false;
};

}  // namespace cuckoo::client
