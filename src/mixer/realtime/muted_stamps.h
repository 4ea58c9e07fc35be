#pragma once

#include <algorithm>
#include <vector>

#include "base/frame.h"

namespace cuckoo::mixer {

/// The stamps that a member may not save because it was muted. Empty for most members.
class MutedStamps {
 public:
  struct Period {
    uint32_t take_number = 0;
    int64_t first_tick = 0;
    int64_t end_tick = 0;
  };
  struct Segment {
    uint32_t sequence = 0;
    /// A frame's tick minus its frame index. It holds past the segment's end too.
    int64_t tick_offset = 0;
  };

  [[nodiscard]] bool contains_stamp(Stamp stamp) const {
    if (periods.empty()) return false;
    const auto segment = std::ranges::lower_bound(segments, stamp.segment, {}, &Segment::sequence);
    if (segment == segments.end() || segment->sequence != stamp.segment) return false;
    const int64_t tick = segment->tick_offset + stamp.frame_index;
    return std::ranges::any_of(periods, [&](const Period& period) {
      return period.take_number == stamp.take_number && tick >= period.first_tick &&
             tick < period.end_tick;
    });
  }

  std::vector<Period> periods;
  /// Of the takes that have a period, ascending.
  std::vector<Segment> segments;
};

}  // namespace cuckoo::mixer
