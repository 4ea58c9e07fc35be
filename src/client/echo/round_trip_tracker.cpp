#include "client/echo/round_trip_tracker.h"

#include <utility>

#include "client/echo/echo_recorder.h"

namespace cuckoo::echo {
namespace {

/// A correction fades the voice for 4 ms, so during a song a smaller error is left as it is.
constexpr Duration kMinSongCorrection = 2ms;
/// Makes the track jump, and keeps the voice within 10 ms of the beat.
constexpr Duration kMinTrialStep = 7ms;
/// Two members' leads vary by about this much within a song.
constexpr Duration kMaxForeignLagChange = 10ms;
/// 5 s. A new lag that follows the device's own echo this closely is probably due to an underrun.
constexpr int64_t kMaxEchoPauseWindows = 20;
/// 30 s.
constexpr int64_t kTrialBackoffWindows = 120;

bool is_within(Duration first, Duration second, Duration tolerance) {
  return std::chrono::abs(first - second) < tolerance;
}

/// From a step until a window whose input all follows it: the one in progress, `lag`, and that one.
int64_t count_delay_windows(Duration lag) {
  return 3 + static_cast<int64_t>(audio::to_samples(lag)) / kWindowDeviceSamples;
}

}  // namespace

void RoundTripTracker::record_calibration(Duration lag) {
  own_lag_ = lag;
  own_echo_window_ = window_count_;
  trial_.reset();
}

void RoundTripTracker::record_window(std::optional<Duration> lag, Duration reported,
                                     bool can_start_trial) {
  ++window_count_;
  if (!lag || (trial_ && window_count_ < trial_->first_window)) return;
  const Duration round_trip = get_round_trip().value_or(reported);
  if (const std::optional<Trial> trial = std::exchange(trial_, std::nullopt)) {
    if (is_within(*lag, trial->lag, kMinSongCorrection)) {
      song_echo_window_ = window_count_;
      return record_calibration(*lag);
    }
    if (is_within(*lag, trial->lag + trial->step, kMinTrialStep / 2)) {
      foreign_lag_ = *lag - round_trip + own_lag_.value_or(reported);
      retry_window_ = window_count_ + kTrialBackoffWindows;
      song_echo_window_.reset();
      settled_window_ = window_count_ + count_delay_windows(*lag);
      return;
    }
  } else if (own_lag_ && is_within(*lag, *own_lag_, kMinSongCorrection)) {
    own_echo_window_ = window_count_;
    if (can_start_trial) song_echo_window_ = window_count_;
    return;
  }
  const bool is_foreign =
      window_count_ < retry_window_ && is_within(*lag, foreign_lag_, kMaxForeignLagChange);
  if (can_start_trial && !is_foreign && window_count_ >= settled_window_)
    start_trial(*lag, round_trip, reported);
}

void RoundTripTracker::start_trial(Duration lag, Duration previous_round_trip, Duration reported) {
  const bool follows_own_echo =
      song_echo_window_ && window_count_ - *song_echo_window_ <= kMaxEchoPauseWindows;
  Duration step = lag - previous_round_trip;
  if (!follows_own_echo || std::chrono::abs(step) < kMinTrialStep) {
    // Successive trials stay near the round trip that applies without one.
    const Duration base = own_lag_.value_or(reported);
    step = previous_round_trip > base ||
                   previous_round_trip + kMinTrialStep > 2 * client::kMaxDeviceLatency
               ? -kMinTrialStep
               : kMinTrialStep;
  }
  trial_ = {lag, previous_round_trip + step, step, window_count_ + count_delay_windows(lag)};
}

}  // namespace cuckoo::echo
