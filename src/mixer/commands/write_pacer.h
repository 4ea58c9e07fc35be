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
    if (!permits_.has_waiter_up_to(kCommandRank)) backlog_start_time_ = scheduler_.now();
    return acquire_turn(is_singing ? kSongRank : kCommandRank, {});
  }

  /// Resolves once no write waits for its turn, or after `timeout`.
  Future<> wait_for_spare_turn(Duration timeout) { return acquire_turn(kSpareRank, timeout); }

  /// How long writes have been waiting for their turns without a pause.
  [[nodiscard]] Duration get_backlog_duration() const {
    return permits_.has_waiter_up_to(kCommandRank) ? scheduler_.now() - backlog_start_time_
                                                   : Duration();
  }

 private:
  static constexpr int kSongRank = 0;
  static constexpr int kCommandRank = 1;
  static constexpr int kSpareRank = 2;

  Future<> acquire_turn(int rank, std::optional<Duration> timeout) {
    const bool has_permit = co_await permits_.acquire_permit(timeout, rank);
    if (has_permit) scheduler_.schedule_after(0s, [this] { permits_.release_permit(); });
    co_return Unit();
  }

  Scheduler& scheduler_;
  Semaphore permits_;
  Time backlog_start_time_;
};

}  // namespace cuckoo::mixer
