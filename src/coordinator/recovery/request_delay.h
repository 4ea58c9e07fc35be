#pragma once

#include "coordinator/placement/room_placer.h"

namespace cuckoo::coordinator {

/// A member's estimate of the room clock lacks the delay of its request. Only a wall clock can show
/// that delay, and only one that is known not to have been stepped in the room's lifetime.
class RequestDelayCorrector {
 public:
  explicit RequestDelayCorrector(const Scheduler& scheduler) : scheduler_(scheduler) {}

  /// Compares the wall clock with the monotonic one. Call it about once a second.
  void detect_step();
  /// Returns `estimate` unchanged unless this process has watched its wall clock since the origins
  /// in `record` were read.
  RoomTimeEstimate correct_estimate(const pb::RoomRecord& record, RoomTimeEstimate estimate);

 private:
  const Scheduler& scheduler_;
  /// One reading of both clocks since the last step.
  Time base_time_ = scheduler_.now();
  WallTime base_wall_time_ = scheduler_.get_wall_time();
  /// No reading from before the last step is later than this.
  WallTime steady_start_time_ = base_wall_time_;
};

}  // namespace cuckoo::coordinator
