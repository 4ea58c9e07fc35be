#pragma once

#include "client/session/session.h"

namespace cuckoo::session {

/// Decides whether the packets of one direction repeat the previous frame. kAdaptive starts on, and
/// stays on while losses recur; an isolated loss on a clean link does not turn it on.
class RepeatPolicy {
 public:
  explicit RepeatPolicy(LossRepair repair) : repair_(repair) {}

  void record_loss(Time now) {
    if (now < std::max(last_loss_, repeat_end_.value_or(now)) + kRecurrenceInterval) {
      repeat_end_ = now + kRepeatDuration;
    }
    last_loss_ = now;
  }

  bool is_repeating(Time now) {
    if (!repeat_end_) repeat_end_ = now + kRecurrenceInterval;
    return repair_ == LossRepair::kRepeat ||
           (repair_ == LossRepair::kAdaptive && now < *repeat_end_);
  }

 private:
  /// Also counted from the end of repeating, which hides single losses from the sender.
  static constexpr Duration kRecurrenceInterval = 10s;
  static constexpr Duration kRepeatDuration = 30s;

  LossRepair repair_;
  Time last_loss_ = Time::min();
  std::optional<Time> repeat_end_;
};

}  // namespace cuckoo::session
