#pragma once

#include "base/semaphore.h"

namespace cuckoo::mixer {

/// Starts only a few of a mixer's record writes in each iteration of its event loop. A burst of
/// commands then waits here, before it has positions. Otherwise it would delay etcd's replies and
/// other primaries' consent requests until those time out, and each timeout costs another write
/// (journal/control-plane-overload.md). Must live as long as the event loop runs.
class WritePacer {
 public:
  /// Beside a single mix thread, the control thread can be left with a tenth of a core, so the same
  /// writes make an iteration longer (journal/command-bursts.md).
  WritePacer(Scheduler& scheduler, size_t mix_thread_count)
      : scheduler_(scheduler), permits_(scheduler, mix_thread_count == 1 ? 2 : 4) {}

  /// Rooms that have a take in progress go first.
  Future<> wait_for_turn(bool is_singing) {
    co_await permits_.acquire_permit({}, is_singing ? 0 : 1);
    scheduler_.schedule_after(0s, [this] { permits_.release_permit(); });
    co_return Unit();
  }

 private:
  Scheduler& scheduler_;
  Semaphore permits_;
};

}  // namespace cuckoo::mixer
