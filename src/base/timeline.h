#pragma once

#include <algorithm>
#include <array>

#include "base/frame.h"

namespace cuckoo {

/// Maps ticks to stamps. Trivially copyable, so it can be passed to real-time threads.
class Timeline {
 public:
  static constexpr size_t kMaxSegments = 16;

  struct Segment {
    Tick start_tick = 0;
    Stamp first_stamp;
  };

  /// `segment` must start after all earlier ones. The oldest is dropped if the timeline is full.
  void append_segment(const Segment& segment) {
    if (segment_count_ == kMaxSegments) {
      std::shift_left(segments_.begin(), segments_.end(), 1);
      --segment_count_;
    }
    segments_[segment_count_++] = segment;
  }

  /// Returns the zero stamp for a tick before the oldest segment.
  [[nodiscard]] Stamp get_stamp(Tick tick) const {
    for (size_t index = segment_count_; index-- > 0;) {
      const Segment& segment = segments_[index];
      if (segment.start_tick > tick) continue;
      Stamp stamp = segment.first_stamp;
      stamp.frame_index += tick - segment.start_tick;
      return stamp;
    }
    return {};
  }

 private:
  size_t segment_count_ = 0;
  std::array<Segment, kMaxSegments> segments_{};
};

}  // namespace cuckoo
