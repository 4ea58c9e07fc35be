#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace cuckoo::echo {

/// Chooses the round trip to use from the measured lags.
///
/// Every device plays the same backing track, so a lag can also be that of another member's
/// speaker. A change of the round trip in use moves this device's track. That changes the lag to
/// another speaker by as much, and not the lag of the device's own echo. So each new lag gets such
/// a trial.
class RoundTripTracker {
 public:
  /// `lag` is of a sound that only this device has played.
  void record_calibration(Duration lag);
  /// Call it for each window, with the result of EchoMonitor::get_round_trip(). `reported` is the
  /// device's own figure. A trial starts only if `can_start_trial`: it needs a song, and a window
  /// that has just ended.
  void record_window(std::optional<Duration> lag, Duration reported, bool can_start_trial);
  void cancel_trial() { trial_.reset(); }

  /// Empty while the reported round trip applies.
  [[nodiscard]] std::optional<Duration> get_round_trip() const {
    return trial_ ? trial_->round_trip : own_lag_;
  }
  /// True if the round trip in use is a measurement of the device's own echo.
  [[nodiscard]] bool is_confirmed() const { return own_lag_ && !trial_; }
  /// True if the newest window had that echo.
  [[nodiscard]] bool has_own_echo() const { return own_echo_window_ == window_count_; }

 private:
  struct Trial {
    /// Before the trial.
    Duration lag{};
    Duration round_trip{};
    /// The change of the round trip in use.
    Duration step{};
    /// The first window whose input all follows the step.
    int64_t first_window = 0;
  };

  void start_trial(Duration lag, Duration previous_round_trip, Duration reported);

  int64_t window_count_ = 0;
  std::optional<Duration> own_lag_;
  /// The newest window with the device's own echo.
  std::optional<int64_t> own_echo_window_;
  /// The same within a song. A singer with headphones has that echo only in a calibration.
  std::optional<int64_t> song_echo_window_;
  std::optional<Trial> trial_;
  /// Of the last lag that failed its trial, which is not tried again before `retry_window_`.
  Duration foreign_lag_{};
  int64_t retry_window_ = 0;
  /// Earlier windows can still have the lag that a failed trial caused.
  int64_t settled_window_ = 0;
};

}  // namespace cuckoo::echo
