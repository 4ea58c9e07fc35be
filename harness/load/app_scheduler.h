#pragma once

#include <vector>

#include "base/scheduler.h"

namespace cuckoo::load {

/// An app's view of its host: a clock that hides true time behind an offset, and timers that stop
/// while the app is suspended. It must live for as long as the host runs.
class AppScheduler final : public Scheduler {
 public:
  /// `is_suspendable` costs one allocation per timer.
  AppScheduler(Scheduler& host, Duration clock_offset, bool is_suspendable)
      : host_(host), clock_offset_(clock_offset), is_suspendable_(is_suspendable) {}

  [[nodiscard]] Time now() const override { return host_.now() + clock_offset_; }
  [[nodiscard]] WallTime get_wall_time() const override { return host_.get_wall_time(); }
  [[nodiscard]] Time to_true_time(Time app_time) const { return app_time - clock_offset_; }

  void schedule_at(Time time, std::function<void()> callback) override {
    if (!is_suspendable_) return host_.schedule_at(to_true_time(time), std::move(callback));
    host_.schedule_at(to_true_time(time), [this, callback = std::move(callback)]() mutable {
      if (is_suspended()) return overdue_callbacks_.push_back(std::move(callback));
      callback();
    });
  }

  [[nodiscard]] bool is_suspended() const { return suspension_count_ > 0; }
  void suspend_app() { ++suspension_count_; }
  void resume_app() {
    if (--suspension_count_ > 0) return;
    for (const auto& callback : std::exchange(overdue_callbacks_, {})) callback();
  }

 private:
  Scheduler& host_;
  Duration clock_offset_;
  bool is_suspendable_;
  int suspension_count_ = 0;
  std::vector<std::function<void()>> overdue_callbacks_;
};

}  // namespace cuckoo::load
