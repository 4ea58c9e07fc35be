#pragma once

#include <functional>
#include <vector>

#include "base/time.h"
#include "base/working_set.h"

namespace cuckoo::load {

/// Timers in slots of kSlotDuration. While one timer runs, the memory of the next ones is loaded.
class TimerWheel {
 public:
  static constexpr Duration kSlotDuration = 125us;
  static constexpr int64_t kSlotCount = 2048;

  struct Timer {
    std::function<void()> callback;
    const WorkingSet* working_set = nullptr;
  };

  explicit TimerWheel(Time start_time) : slot_(start_time.time_since_epoch() / kSlotDuration) {}

  /// The end of the slot that is running or ran last.
  [[nodiscard]] Time get_time() const { return Time(slot_ * kSlotDuration); }
  /// The latest time for which a timer can be added.
  [[nodiscard]] Time get_horizon() const { return get_time() + (kSlotCount - 1) * kSlotDuration; }

  /// The timer runs in the first later slot that ends at or after `time`.
  void add_timer(Time time, Timer timer);
  /// Runs the next slot and returns true, unless that slot ends after `end_time`.
  bool run_slot(Time end_time);

 private:
  using Slot = std::vector<Timer>;

  /// Returns the timer at `index`, counting from the current slot on into the following ones.
  [[nodiscard]] const Timer* find_timer(size_t index) const;

  int64_t slot_;
  std::vector<Slot> slots_{kSlotCount};
  /// The buffers of slots that have run, reused so that they stay in the caches.
  std::vector<Slot> spare_slots_;
};

}  // namespace cuckoo::load
