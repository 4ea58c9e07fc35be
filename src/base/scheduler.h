#pragma once

#include <functional>

#include "base/future.h"
#include "base/time.h"

namespace cuckoo {

/// The clocks and timers of one single-threaded event loop, real or simulated.
///
/// Timers cannot be cancelled. An object that does not live as long as the loop runs must guard
/// its callbacks, for example with a weak_ptr.
class Scheduler {
 public:
  virtual ~Scheduler() = default;

  [[nodiscard]] virtual Time now() const = 0;
  [[nodiscard]] virtual WallTime get_wall_time() const = 0;

  /// Runs `callback` at or after `time`, never before schedule_at() returns.
  virtual void schedule_at(Time time, std::function<void()> callback) = 0;

  void schedule_after(Duration delay, std::function<void()> callback) {
    schedule_at(now() + delay, std::move(callback));
  }

  Future<> sleep_for(Duration delay) {
    const Promise<> promise;
    schedule_after(delay, [promise] { promise.resolve({}); });
    return promise.get_future();
  }
};

}  // namespace cuckoo
