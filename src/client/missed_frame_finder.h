#pragma once

#include <algorithm>
#include <string_view>
#include <vector>

#include "client/tick_range.h"

namespace cuckoo::client {

/// Finds the frames that takes lack in a singer's gaps. It keeps the gaps, because a room event
/// that arrives late can make frames due in them.
class MissedFrameFinder {
 public:
  struct Cause {
    /// A gap in which one take lacks fewer frames is a plain hole.
    size_t min_frame_count = 1;
    std::string_view description;
  };
  struct MissedFrame {
    Tick tick = 0;
    Stamp stamp;
    const Cause* cause = nullptr;
  };

  /// `ticks` follows all earlier gaps. `cause` must outlive the finder.
  void add_gap(TickRange ticks, const Cause& cause) {
    if (!gaps_.empty() && gaps_.back().ticks.end == ticks.begin && gaps_.back().cause == &cause) {
      gaps_.back().ticks.end = ticks.end;
      return;
    }
    if (gaps_.size() == kMaxGapCount) gaps_.erase(gaps_.begin());
    gaps_.push_back({.ticks = ticks, .next_tick = ticks.begin, .cause = &cause});
  }

  /// An event has changed which frames are due from `tick` on.
  void rewind_to(Tick tick) {
    for (Gap& gap : gaps_) {
      gap.next_tick = std::clamp(tick, gap.ticks.begin, gap.next_tick);
      std::erase_if(gap.pending_frames, [&](const auto& frame) { return frame.tick >= tick; });
    }
  }

  /// `get_due_stamp(tick)` returns a stamp that is not recorded if no frame is due. Each tick is
  /// returned at most once.
  std::vector<MissedFrame> take_missed_frames(const auto& get_due_stamp) {
    std::vector<MissedFrame> frames;
    for (Gap& gap : gaps_) {
      for (; gap.next_tick < gap.ticks.end; ++gap.next_tick) {
        const Stamp stamp = get_due_stamp(gap.next_tick);
        if (!stamp.is_recorded()) continue;
        std::vector<MissedFrame>& pending = gap.pending_frames;
        if (!pending.empty() && pending[0].stamp.take_number != stamp.take_number) pending.clear();
        pending.push_back({gap.next_tick, stamp, gap.cause});
        if (stamp.take_number != gap.incomplete_take_number &&
            pending.size() < gap.cause->min_frame_count)
          continue;
        frames.insert(frames.end(), pending.begin(), pending.end());
        pending.clear();
        gap.incomplete_take_number = stamp.take_number;
        gap.ticks.begin = gap.next_tick + 1;
      }
    }
    return frames;
  }

 private:
  static constexpr size_t kMaxGapCount = 64;

  struct Gap {
    /// Begins after the last frame that was returned.
    TickRange ticks;
    /// Earlier ticks have been examined.
    Tick next_tick = 0;
    const Cause* cause = nullptr;
    /// Due in one take, and still fewer than Cause::min_frame_count.
    std::vector<MissedFrame> pending_frames;
    uint32_t incomplete_take_number = 0;
  };

  std::vector<Gap> gaps_;
};

}  // namespace cuckoo::client
