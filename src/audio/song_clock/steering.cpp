#include "audio/song_clock/steering.h"

#include <cmath>
#include <utility>

#include "audio/signal.h"

namespace cuckoo::song_clock {
namespace {

using audio::to_samples;

/// A proportional loop: 100 ppm of skew leaves a constant 0.1 ms, so no integral term is needed.
constexpr double kTimeConstantSamples = to_samples(1s);
constexpr double kSteeringIntervalSamples = to_samples(100ms);
/// Leaves 200 ppm of the range for skew.
constexpr double kLeadSlewPerUpdate = 300e-6 * kSteeringIntervalSamples;
/// Lead added during high jitter takes as long to remove as to add, so the deadline covers the
/// rest.
constexpr double kMaxLeadGrowthSamples = to_samples(15ms);
/// The room clock estimate first slews away its initial error, which is not drift.
constexpr double kClockSettlingSamples = to_samples(15s);
/// A singer's first lead is a guess with a wide margin. By now the mixer has measured the uplink.
constexpr double kLeadSettlingSamples = to_samples(1s);

// The smallest errors that are corrected by a jump.
constexpr double kClockStepSamples = to_samples(100ms);
constexpr double kTalkJumpSamples = to_samples(40ms);
constexpr double kSettlingJumpSamples = to_samples(15ms);
constexpr double kExtraSamplesJumpSamples = to_samples(15ms);
constexpr double kLatencyJumpSamples = to_samples(5ms);
constexpr double kSegmentJumpSamples = to_samples(1ms);

}  // namespace

double get_steering_rate(double error_samples) {
  return 1 +
         std::clamp(error_samples / kTimeConstantSamples, -kMaxRateDeviation, kMaxRateDeviation);
}

Steering::Steering(const SteeringInput& input, bool resamples)
    : resamples_(resamples),
      lead_samples_(input.target_lead_samples),
      anchor_lead_samples_(lead_samples_),
      settling_index_(input.index + kLeadSettlingSamples),
      drift_start_index_(input.index + kClockSettlingSamples),
      drift_origin_(input),
      map_(input.index, input.clock_position + lead_samples_) {}

double Steering::update_map(const SteeringInput& input, const Timeline& timeline) {
  const double interval = has_dropped_samples_ ? kFadeSamples : kSteeringIntervalSamples;
  if (input.index < map_.get_last_change_index() + interval) return 0;
  const double position = map_.get_position(input.index);
  const double clock_error = input.clock_position + lead_samples_ - position;
  // A negative deadline relies on excess lead, and could not follow a jump that shed it.
  const double jump_lead =
      std::max(input.target_lead_samples,
               std::min(lead_samples_, input.target_lead_samples - input.deadline_samples));
  const double total_error = input.clock_position + jump_lead - position;
  const bool has_new_latency = std::exchange(is_resynchronization_requested_, false);
  double min_jump =
      std::exchange(has_extra_samples_, false) ? kExtraSamplesJumpSamples : kClockStepSamples;
  if (std::exchange(has_dropped_samples_, false) || has_new_latency) min_jump = kLatencyJumpSamples;
  const bool is_talking = !timeline.get_stamp(get_position_tick(position)).is_recorded();
  if (is_talking) anchor_lead_samples_ = lead_samples_;
  const bool has_just_settled = settling_index_ && input.index >= *settling_index_;
  if (is_talking || has_just_settled) settling_index_.reset();

  if (std::abs(clock_error) > min_jump) {
    map_.add_jump(position + kFadeSamples, clock_error);
    drift_origin_ = input;
    return has_new_latency ? 0 : clock_error;
  }
  if (jump_at_segment_start(position, total_error, timeline)) {
    anchor_lead_samples_ = lead_samples_ = jump_lead;
  } else if (is_talking && std::abs(total_error) > kTalkJumpSamples &&
             !timeline.get_stamp(get_position_tick(position + total_error) + 1).is_recorded()) {
    map_.add_jump(position + kFadeSamples, total_error);
    lead_samples_ = jump_lead;
  } else if (has_just_settled && jump_lead < lead_samples_ - kSettlingJumpSamples &&
             total_error < 0) {
    // One short pause of the backing track. Resampling would take over a minute.
    map_.add_jump(position + kFadeSamples, total_error);
    anchor_lead_samples_ = lead_samples_ = jump_lead;
  } else {
    const double lead =
        std::min(input.target_lead_samples, anchor_lead_samples_ + kMaxLeadGrowthSamples);
    lead_samples_ += std::clamp(lead - lead_samples_, -kLeadSlewPerUpdate, kLeadSlewPerUpdate);
    map_.set_rate(input.index, resamples_ ? get_steering_rate(clock_error) : 1);
    measure_drift(input);
  }
  return 0;
}

// No song position is skipped: the lead grows at the expense of talk, so only at a play command,
// and shrinks by a pause before the new segment, so at a seek too.
bool Steering::jump_at_segment_start(double position, double distance, const Timeline& timeline) {
  if (std::abs(distance) < kSegmentJumpSamples) return false;
  const double skipped = std::max(distance, 0.0);
  const double earliest = position + kFadeSamples + skipped;
  const Stamp current = timeline.get_stamp(get_position_tick(position));
  if (distance > 0 && current.is_recorded()) return false;
  if (timeline.get_stamp(get_position_tick(earliest)).segment != current.segment) return false;
  const Tick last_tick = get_position_tick(earliest + 1.5 * kSteeringIntervalSamples);
  for (Tick tick = get_position_tick(earliest) + 1; tick <= last_tick; ++tick) {
    if (timeline.get_stamp(tick).segment == current.segment) continue;
    map_.add_jump(get_tick_position(tick) - skipped, distance);
    return true;
  }
  return false;
}

void Steering::measure_drift(const SteeringInput& input) {
  if (input.index < drift_start_index_) drift_origin_ = input;
  const double elapsed = input.clock_position - drift_origin_.clock_position;
  if (elapsed < to_samples(10s)) return;
  drift_ppm_ =
      static_cast<int>(std::lround(((input.index - drift_origin_.index) / elapsed - 1) * 1e6));
}

}  // namespace cuckoo::song_clock
