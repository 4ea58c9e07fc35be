#pragma once

#include <algorithm>

#include "client/session/session.h"

namespace cuckoo::session {

/// How far a client's capture has come. Frames only move it forward.
class CaptureCursor {
 public:
  /// A frame is submitted within this time of its tick, whatever the device's latency.
  static constexpr Duration kMaxCaptureDelay = 1s;

  /// Returns false if `frame` does not follow the earlier ones.
  bool record_frame(Time now, const CapturedFrame& frame) {
    if (frame.tick < next_tick_ || frame.stamp < min_stamp_) return false;
    next_tick_ = frame.tick + 1;
    min_stamp_ = {frame.stamp.segment, frame.stamp.frame_index + 1};
    last_capture_ = now;
    return true;
  }
  void skip_to_tick(Tick tick) { next_tick_ = std::max(next_tick_, tick); }
  void skip_to_segment(uint32_t segment) { min_stamp_ = std::max(min_stamp_, Stamp{segment}); }

  /// No later frame has a lower stamp.
  [[nodiscard]] Stamp get_min_stamp() const { return min_stamp_; }
  [[nodiscard]] bool is_capturing(Time now) const {
    return last_capture_ && now - *last_capture_ < kCaptureTimeout;
  }
  /// False while the newest frame may still be waiting for its deadline.
  [[nodiscard]] bool is_last_frame_mixed(Time now, Tick last_mix_tick) const {
    return !last_capture_ || last_mix_tick + 1 >= next_tick_ ||
           now - *last_capture_ > kMaxCaptureDelay;
  }

 private:
  /// Without a frame for this long, the client is no longer capturing.
  static constexpr Duration kCaptureTimeout = 100ms;

  Tick next_tick_ = 0;
  Stamp min_stamp_;
  std::optional<Time> last_capture_;
};

}  // namespace cuckoo::session
