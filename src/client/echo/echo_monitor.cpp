#include "client/echo/echo_monitor.h"

namespace cuckoo::echo {
namespace {

/// 0.5 ms. The clocks of a separate microphone and speaker drift by far less in a window.
constexpr size_t kMaxLagChangeSamples = 6;
constexpr float kMinLeakGain = 0.0316F;
constexpr float kMinHowlLevelDb = -10;
constexpr float kMaxLoopGain = 0.5F;
/// 4 dB a second.
constexpr float kLeakReleasePerWindow = 0.89F;
/// 10 s, which only a monitor without windows reaches.
constexpr size_t kMaxPendingFrameCount = 500;

Duration convert_lag(size_t lag) {
  return from_seconds(static_cast<double>(lag) / kAnalysisRateHz);
}

}  // namespace

void EchoMonitor::record_frame(const client::CaptureReport& frame) {
  const auto is_of_other_take = [&](Stamp stamp) {
    return stamp.take_number != frame.stamp.take_number;
  };
  if (!frame.stamp.is_recorded()) return;
  if (!pending_frames_.empty() && is_of_other_take(pending_frames_.front().stamp))
    pending_frames_.clear();
  if (first_unverified_stamp_ && is_of_other_take(*first_unverified_stamp_))
    first_unverified_stamp_.reset();
  if (pending_frames_.size() == kMaxPendingFrameCount) settle_first_frame(false);
  pending_frames_.push_back({frame.stamp, frame.first_input_index, frame.last_input_index});
}

void EchoMonitor::analyze_window(const Window& window, bool can_verify) {
  if (std::exchange(next_start_index_, window.start_index + kWindowDeviceSamples) !=
      window.start_index) {
    output_history_.fill(0);
    agreeing_count_ = 0;
  }
  std::ranges::copy(window.output, std::shift_left(output_history_.begin(), output_history_.end(),
                                                   kWindowSamples));

  const std::optional<size_t> lag = lag_finder_.find_lag(window.input, output_history_);
  const bool agrees =
      lag && lag_ && std::max(*lag, *lag_) - std::min(*lag, *lag_) <= kMaxLagChangeSamples;
  const bool matches = can_verify && lag &&
                       window.max_round_trip - convert_lag(*lag) <= kMaxTimingError &&
                       convert_lag(*lag) - window.min_round_trip <= kMaxTimingError;
  agreeing_count_ = agrees ? agreeing_count_ + 1 : static_cast<int>(lag.has_value());
  matching_count_ = matches ? std::min(matching_count_ + 1, agreeing_count_) : 0;
  lag_ = lag;
  settle_frames(window.start_index);
  estimate_leak(window);
}

void EchoMonitor::estimate_leak(const Window& window) {
  // A loop that already howls is periodic, so it has no lag, and any alignment shows its gain.
  loud_count_ = audio::compute_level_db(window.input) > kMinHowlLevelDb ? loud_count_ + 1 : 0;
  const auto used_lag = static_cast<size_t>(to_seconds(window.max_round_trip) * kAnalysisRateHz);
  const auto output =
      std::span(output_history_)
          .subspan(kMaxLagSamples - lag_.value_or(std::min(used_lag, kMaxLagSamples)));
  leak_estimator_.record_window(window.input, output.first<kWindowSamples>(),
                                std::max(agreeing_count_, loud_count_));
  held_leak_gain_ = std::max(leak_estimator_.get_gain(), held_leak_gain_ * kLeakReleasePerWindow);
}

// The round trip can have changed within the first and the last matching window.
void EchoMonitor::settle_frames(int64_t window_start_index) {
  const auto end_index = static_cast<double>(window_start_index);
  const double begin_index =
      end_index - static_cast<double>((matching_count_ - 2) * kWindowDeviceSamples);
  while (!pending_frames_.empty() && pending_frames_.front().last_input_index < end_index)
    settle_first_frame(pending_frames_.front().first_input_index >= begin_index);
}

void EchoMonitor::settle_first_frame(bool is_verified) {
  const Stamp stamp = pending_frames_.front().stamp;
  pending_frames_.pop_front();
  if (is_verified) {
    first_unverified_stamp_.reset();
    on_frame_verified_(stamp);
  } else if (!first_unverified_stamp_) {
    first_unverified_stamp_ = stamp;
  }
}

std::optional<Duration> EchoMonitor::get_round_trip() const {
  if (!lag_ || agreeing_count_ < kMinWindowCount) return std::nullopt;
  return convert_lag(*lag_);
}

std::optional<Stamp> EchoMonitor::get_first_unverified_stamp() const {
  if (is_timing_verified()) return std::nullopt;
  if (first_unverified_stamp_ || pending_frames_.empty()) return first_unverified_stamp_;
  return pending_frames_.front().stamp;
}

std::optional<float> EchoMonitor::get_leak_gain() const {
  const float gain = leak_estimator_.get_gain();
  return gain >= kMinLeakGain ? std::optional(gain) : std::nullopt;
}

float EchoMonitor::get_voice_gain(float room_gain) const {
  return kMaxLoopGain / std::max(kMaxLoopGain, held_leak_gain_ * room_gain);
}

}  // namespace cuckoo::echo
