#pragma once

#include "harness/load/testbed.h"

namespace cuckoo::load {

/// One client's timers of one kind, on the host's client clock.
class ClientScheduler final : public Scheduler {
 public:
  /// `working_set` is read before each timer runs.
  ClientScheduler(ClientHost& host, ClientHost::TimerKind kind, const WorkingSet& working_set)
      : host_(host), kind_(kind), working_set_(working_set) {}

  [[nodiscard]] Time now() const override { return host_.get_client_time(); }
  [[nodiscard]] WallTime get_wall_time() const override {
    return host_.get_scheduler().get_wall_time();
  }
  void schedule_at(Time time, std::function<void()> callback) override {
    host_.schedule_client_timer(kind_, time, std::move(callback), working_set_);
  }

 private:
  ClientHost& host_;
  ClientHost::TimerKind kind_;
  const WorkingSet& working_set_;
};

}  // namespace cuckoo::load
