#pragma once

#include <optional>

#include "audio/song_clock/position_map.h"
#include "base/timeline.h"

namespace cuckoo::song_clock {

/// A pitch change of 2.6 cents.
inline constexpr double kMaxRateDeviation = 1500e-6;
/// A larger skew indicates a faulty device or clock.
inline constexpr double kMaxNormalSkew = 500e-6;

/// Returns the resampling rate, within kMaxRateDeviation of 1, for a stream that is
/// `error_samples` behind its target.
double get_steering_rate(double error_samples);

struct SteeringInput {
  /// The next output sample.
  double index = 0;
  /// The position that this sample has to carry for a lead of zero.
  double clock_position = 0;
  double target_lead_samples = 0;
  double deadline_samples = 0;
};

/// Keeps a singer's backing track at the room clock plus the lead, knowing nothing of the sound
/// card's skew. Within a song it only resamples, unless the device or the room clock has stepped,
/// or the singer has just joined.
class Steering {
 public:
  Steering(const SteeringInput& input, bool resamples);

  /// Call before each output block. Returns the distance of a jump that follows a step of the
  /// device's timing or of the room clock, and otherwise 0.
  double update_map(const SteeringInput& input, const Timeline& timeline);
  /// Lets the next update jump, after a change of the device's latency.
  void request_resynchronization() { is_resynchronization_requested_ = true; }
  /// Lets the next block jump, after the device has dropped samples. Otherwise this singer's frames
  /// would be late until steering caught up, and the room's deadline would grow to wait for them.
  void report_dropped_samples() { has_dropped_samples_ = true; }
  /// Lets the next update pause, after the device has delivered samples ahead of its rate.
  void report_extra_samples() { has_extra_samples_ = true; }

  [[nodiscard]] const PositionMap& get_map() const { return map_; }
  /// How much faster than the room clock the sound card has run. For display only.
  [[nodiscard]] int get_drift_ppm() const { return drift_ppm_; }

 private:
  bool jump_at_segment_start(double position, double distance, const Timeline& timeline);
  void measure_drift(const SteeringInput& input);

  bool resamples_;
  bool is_resynchronization_requested_ = false;
  bool has_dropped_samples_ = false;
  bool has_extra_samples_ = false;
  int drift_ppm_ = 0;
  double lead_samples_;
  /// The lead at the last jump or play command.
  double anchor_lead_samples_;
  /// When a singer who has joined during a song sheds its excess lead.
  std::optional<double> settling_index_;
  double drift_start_index_;
  SteeringInput drift_origin_;
  PositionMap map_;
};

}  // namespace cuckoo::song_clock
