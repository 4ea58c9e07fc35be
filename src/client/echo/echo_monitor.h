#pragma once

#include <deque>
#include <functional>

#include "client/client_observer.h"
#include "client/echo/lag_finder.h"
#include "client/echo/leak_estimator.h"

namespace cuckoo::echo {

/// Measures a device's round trip and its leak from the echo, in every window.
///
/// A frame's timing is verified if the windows that it lies in, and one on each side, all measured
/// the round trip with which the frame was placed. Every other frame is unverified, so no report of
/// an underrun is needed.
class EchoMonitor {
 public:
  /// With the width of a correlation peak, this keeps a verified frame within 10 ms of the beat.
  static constexpr Duration kMaxTimingError = 5ms;

  /// `on_frame_verified` is called in stamp order.
  explicit EchoMonitor(std::function<void(Stamp)> on_frame_verified)
      : on_frame_verified_(std::move(on_frame_verified)) {}

  void record_frame(const client::CaptureReport& frame);
  /// Without `can_verify`, the window matches no round trip.
  void analyze_window(const Window& window, bool can_verify = true);
  /// The device has stopped, so the newest windows no longer describe it.
  void expire_windows() { agreeing_count_ = matching_count_ = 0; }

  /// Empty unless the newest three windows agree. One could match by chance.
  [[nodiscard]] std::optional<Duration> get_round_trip() const;
  [[nodiscard]] bool is_timing_verified() const { return matching_count_ >= kMinWindowCount; }
  /// The first frame of the newest take that follows all its verified ones. Empty while the timing
  /// is verified.
  [[nodiscard]] std::optional<Stamp> get_first_unverified_stamp() const;

  /// From the output to the input, at its largest. Empty below -30 dB.
  [[nodiscard]] std::optional<float> get_leak_gain() const;
  /// The gain for the other voices in the output. `room_gain` is the sum of those members' gains.
  /// If every member with a leak applies it, each pass through the room loses at least 6 dB.
  [[nodiscard]] float get_voice_gain(float room_gain) const;

 private:
  struct PendingFrame {
    Stamp stamp;
    double first_input_index = 0;
    double last_input_index = 0;
  };

  static constexpr int kMinWindowCount = 3;

  void estimate_leak(const Window& window);
  void settle_frames(int64_t window_start_index);
  void settle_first_frame(bool is_verified);

  std::function<void(Stamp)> on_frame_verified_;
  LagFinder lag_finder_;
  LeakEstimator leak_estimator_;
  std::array<float, kHistorySamples> output_history_{};
  int64_t next_start_index_ = 0;
  /// Of the newest window.
  std::optional<size_t> lag_;
  /// The newest consecutive windows with the same lag, and how many of them were placed with it.
  int agreeing_count_ = 0;
  int matching_count_ = 0;
  /// The newest consecutive windows whose input was as loud as a howl.
  int loud_count_ = 0;
  /// Follows the leak's gain up at once, and down slowly.
  float held_leak_gain_ = 0;
  std::deque<PendingFrame> pending_frames_;
  std::optional<Stamp> first_unverified_stamp_;
};

}  // namespace cuckoo::echo
