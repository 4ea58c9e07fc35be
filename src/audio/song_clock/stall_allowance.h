#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/frame.h"

namespace cuckoo::song_clock {

/// The playout delay to add while a mixer keeps sending late. It is apart from the link's budget,
/// whose window is too long for that: a mixer that has recovered would add lag for another 15 s.
class StallAllowance {
 public:
  /// Less than this is part of the link's jitter.
  static constexpr Duration kMinLateness = 2ms;

  /// Ticks must ascend. `lateness` is how long after its deadline the mix of `tick` left.
  void record_mix(Tick tick, Duration lateness) {
    // The backlog of one stall leaves at once, so each of its mixes is a tick less late.
    const bool is_backlog =
        lateness < std::exchange(last_lateness_, lateness) - kFrameDuration * 3 / 4;
    if (lateness >= kMinLateness && !is_backlog) {
      stalls_[stall_count_++ % stalls_.size()] = {tick + kMemoryTicks,
                                                  std::min(lateness, kMaxAllowance)};
    } else if (allowance_ == Duration()) {
      return;
    }
    std::array<Duration, kIgnoredStallCount + 1> highest{};
    const auto get_lateness = [tick](const Stall& stall) {
      return tick < stall.expiry_tick ? stall.lateness : Duration();
    };
    std::array<Duration, kStallCapacity> recent{};
    std::ranges::transform(stalls_, recent.begin(), get_lateness);
    std::ranges::partial_sort_copy(recent, highest, std::greater());
    allowance_ = highest.back();
    // Among many stalls, the longest ones are no outliers.
    const bool are_frequent = std::ranges::count(recent, Duration()) < std::ssize(recent) / 2;
    longest_frequent_stall_ = are_frequent ? highest.front() : Duration();
  }

  /// `link_slack` is how much of the link's budget a typical mix leaves unused.
  [[nodiscard]] Duration get_allowance(Duration link_slack = {}) const {
    return std::max(allowance_, longest_frequent_stall_ - link_slack);
  }

 private:
  struct Stall {
    Tick expiry_tick = 0;
    Duration lateness{};
  };

  static constexpr Tick kMemoryTicks = 3s / kFrameDuration;
  static constexpr size_t kStallCapacity = 24;
  static constexpr size_t kIgnoredStallCount = 2;
  /// A longer stall is a standby's to cover.
  static constexpr Duration kMaxAllowance = 30ms;

  Duration last_lateness_{};
  Duration allowance_{};
  Duration longest_frequent_stall_{};
  size_t stall_count_ = 0;
  std::array<Stall, kStallCapacity> stalls_{};
};

}  // namespace cuckoo::song_clock
