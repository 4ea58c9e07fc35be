#pragma once

#include <array>
#include <cstdint>

#include "audio/song_clock/delay_policy.h"
#include "base/prefetch.h"

namespace cuckoo::song_clock {

/// Finds the delay that minimizes delay + the cost of the frames that arrive after it.
class CostMinimizer {
 public:
  /// Adds frames that arrive at `delay` and cost `cost` if late. Delays must ascend.
  void add_frames(Duration delay, Duration cost) {
    avoided_cost_ += cost;
    if (delay - avoided_cost_ >= lowest_cost_) return;
    lowest_cost_ = delay - avoided_cost_;
    best_delay_ = delay;
  }
  [[nodiscard]] Duration get_best_delay() const { return best_delay_; }

 private:
  Duration avoided_cost_{};
  Duration lowest_cost_ = Duration::max();
  Duration best_delay_{};
};

/// The delays of the last 15 s of frames on one link, and the time to allow for that link (its
/// budget). The window slides, so a sample has no effect after 15 s. Fixed size.
class DelayEstimator {
 public:
  /// Returns true if the delay has stepped up, in which case the earlier frames are forgotten.
  /// A frame counts as late if it exceeds the budget, or if `has_missed_deadline`.
  bool record_delay(Duration delay, bool has_missed_deadline = false);

  /// Recomputes the budget. Call every few frames.
  void update_budget(const DelayPolicy& policy);
  /// Positive once update_budget() has seen a delay, and zero before.
  [[nodiscard]] Duration get_budget() const { return budget_; }
  /// The part of the budget that lies above the recorded delay it was chosen from.
  [[nodiscard]] Duration get_margin() const { return margin_; }
  /// About how much of the budget a typical frame leaves unused.
  [[nodiscard]] Duration get_slack() const {
    return std::max(budget_ - get_bin_start(lowest_bin_ + 1), Duration()) / 2;
  }
  /// True if the window begins at a step of the delay.
  [[nodiscard]] bool has_restarted() const { return has_restarted_; }
  [[nodiscard]] int get_sample_count() const { return sample_count_; }

  void prefetch_window() const {
    prefetch_object(window_[next_index_]);
    if (sample_count_ > 0) prefetch_range(&counts_[lowest_bin_], &counts_[highest_bin_] + 1);
  }

  /// Calls `visit(delay, cost)` for each occupied histogram bin, ascending, with its upper edge and
  /// the cost of its frames being late.
  template <typename Visitor>
  void visit_bins(const DelayPolicy& policy, Visitor visit) const {
    const int assumed_count = std::max(kMinWeightedFrames - sample_count_, 0);
    const Duration frame_cost = policy.late_frame_cost * 100 / (sample_count_ + assumed_count);
    // Discounting all of a slow singer's frames would let the room's deadline exclude that singer.
    int undiscounted_count = sample_count_ * 9 / 10;
    for (int bin = lowest_bin_; bin <= highest_bin_; ++bin) {
      const int count = counts_[bin] + (bin == lowest_bin_ ? assumed_count : 0);
      if (count == 0) continue;
      const Duration delay = get_bin_start(bin + 1);
      const Duration cost = frame_cost * count;
      visit(delay, undiscounted_count > 0 ? cost : policy.discount_cost(cost, delay));
      undiscounted_count -= counts_[bin];
    }
  }

 private:
  static constexpr int kWindowFrames = 750;
  /// A shorter window is filled up to this size with frames at its lowest delay, so that one stall
  /// cannot dominate it.
  static constexpr int kMinWeightedFrames = 200;
  /// Bins are 0.5 ms wide up to 16 ms, and double in width every 32 bins up to 1 s.
  static constexpr Duration kFirstBinWidth = 500us;
  static constexpr int kBinsPerOctave = 32;
  static constexpr int kBinCount = 6 * kBinsPerOctave;

  static constexpr Duration get_bin_start(int bin) {
    const int start = (kBinsPerOctave + bin % kBinsPerOctave) << (bin / kBinsPerOctave);
    return kFirstBinWidth * (start - kBinsPerOctave);
  }
  static int get_bin(Duration delay);

  void append_bin(int bin);
  /// `age` 0 is the newest frame.
  [[nodiscard]] int get_recent_bin(int age) const;
  bool restart_on_level_shift();
  [[nodiscard]] Duration choose_by_cost(const DelayPolicy& policy, Duration limit) const;
  [[nodiscard]] Duration get_percentile(int percent) const;
  /// Returns the budget that a new link is expected to have once its window is full.
  [[nodiscard]] Duration predict_budget(Duration minimum) const;

  Duration budget_{};
  Duration margin_{};
  int sample_count_ = 0;
  int next_index_ = 0;
  int consecutive_late_count_ = 0;
  bool has_restarted_ = false;
  /// Bounds on the occupied bins; exact after update_budget().
  int lowest_bin_ = kBinCount;
  int highest_bin_ = -1;
  std::array<uint16_t, kBinCount> counts_{};
  std::array<uint8_t, kWindowFrames> window_{};
};

}  // namespace cuckoo::song_clock
