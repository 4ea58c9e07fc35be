#include "client/capture_schedule.h"

#include <cmath>

#include "audio/interpolator.h"
#include "audio/opus_codec.h"

namespace cuckoo::client {
namespace {

/// A smaller change of the reported latency is not worth a fade.
constexpr double kMinLatencyChangeSamples = audio::to_samples(250us);
/// Exceeds what skew adds between two blocks.
constexpr Duration kMinDroppedDuration = 1ms;
/// A shorter jump moves the frames around it by less than a frame.
constexpr double kMinInvalidatingJumpSamples = audio::to_samples(15ms);
/// CallbackClock needs these to tell missed callbacks from a late thread.
constexpr int kDetectionBlockCount = 3;

double get_round_trip_samples(const DeviceBlock& block) {
  return audio::to_samples(block.latency.input + block.latency.output);
}

song_clock::SteeringInput make_steering_input(const Timing& timing, const DeviceBlock& block) {
  const double samples_until_sent =
      get_round_trip_samples(block) + audio::Interpolator::kRadius + audio::kCodecDelaySamples;
  const RoomTime room_time = timing.to_room_time(block.callback_time);
  return {.index = static_cast<double>(block.index),
          .clock_position = audio::to_samples(room_time.time_since_epoch()) + samples_until_sent,
          .target_lead_samples = audio::to_samples(timing.lead),
          .deadline_samples = audio::to_samples(timing.deadline)};
}

}  // namespace

CaptureSchedule::CaptureSchedule(const Timing& timing, const DeviceBlock& block, bool steers_clock)
    : previous_block_(block),
      round_trip_samples_(get_round_trip_samples(block)),
      steering_(make_steering_input(timing, block), steers_clock) {
  skip_silent_frames();
}

void CaptureSchedule::begin_block(const Timing& timing, const DeviceBlock& block) {
  const double round_trip = get_round_trip_samples(block);
  if (std::abs(round_trip - round_trip_samples_) > kMinLatencyChangeSamples) {
    // When the latency falls, the device drops the positions that were in flight.
    const auto switch_index = static_cast<double>(block.index + song_clock::kFadeSamples);
    const double begin = get_output_map().get_position(switch_index - round_trip_samples_);
    latency_gap_ = {begin,
                    std::max(begin, get_output_map().get_position(switch_index - round_trip))};
    previous_round_trip_samples_ = std::exchange(round_trip_samples_, round_trip);
    steering_.request_resynchronization();
  }
  const Time expected_time = previous_block_.get_sample_time(static_cast<double>(block.index));
  if (block.callback_time - expected_time > kMinDroppedDuration) steering_.report_dropped_samples();
  if (expected_time - block.callback_time > kMinDroppedDuration) steering_.report_extra_samples();
  previous_block_ = block;
  const double distance = steering_.update_map(make_steering_input(timing, block), timing.timeline);
  if (distance != 0) record_clock_jump(distance, block);
}

// The input that follows a dropout is matched with the output that preceded it, for one round trip.
// Those frames are discarded if that at most doubles the hole, and are otherwise only unverified.
void CaptureSchedule::record_clock_jump(double distance, const DeviceBlock& block) {
  const song_clock::Gap& gap = get_output_map().get_recent_gaps().back();
  const Tick end_tick = song_clock::get_position_tick(gap.end + song_clock::kFadeSamples) + 1;
  const double affected_samples =
      distance > 0 ? round_trip_samples_ + kDetectionBlockCount * block.sample_count : 0;
  const Tick begin_tick =
      song_clock::get_position_tick(gap.begin - song_clock::kFadeSamples - affected_samples);
  // Client::submit_frame() has marked the earlier range, unless a frame of it is still to come.
  if (unverified_ticks_.end <= tick_ && invalid_ticks_.end < tick_)
    unverified_ticks_.begin = begin_tick;
  unverified_ticks_.end = end_tick;
  if (distance >= std::max(kMinInvalidatingJumpSamples, round_trip_samples_))
    invalid_ticks_ = {tick_, end_tick};
}

double CaptureSchedule::get_input_index(double position) const {
  return get_output_map().get_index(position) +
         (position < latency_gap_.begin ? previous_round_trip_samples_ : round_trip_samples_);
}

float CaptureSchedule::get_input_gain(double position) const {
  return get_output_map().get_gain(position) * latency_gap_.get_gain(position);
}

double CaptureSchedule::get_frame_position() const {
  return song_clock::get_tick_position(tick_) + audio::kCodecDelaySamples;
}

double CaptureSchedule::get_ready_index() const {
  return get_input_index(get_frame_position() + kFrameSamples - 1) + audio::Interpolator::kRadius;
}

// With skew, a frame's end drifts through the blocks, and on crossing into the next one would make
// the frame a whole block later at once. Holding frames that end late in a block removes that step.
Time CaptureSchedule::get_send_time(const DeviceBlock& block) const {
  const double offset = get_ready_index() - static_cast<double>(block.index);
  return block.callback_time + audio::from_samples(std::max(0.0, 2 * offset - block.sample_count));
}

CaptureReport CaptureSchedule::finish_frame(const Timing& timing, const DeviceBlock& block,
                                            session::AudioReport& audio_report) {
  audio_report.lead =
      get_tick_end(tick_) - timing.to_room_time(block.get_sample_time(get_ready_index()));
  audio_report.drift_ppm = steering_.get_drift_ppm();

  const double position = song_clock::get_tick_position(tick_);
  const auto overlaps_frame = [&](const song_clock::Gap& gap) {
    return gap.overlaps_frame(position);
  };
  const CaptureReport report{
      .tick = tick_,
      .sung_at = block.get_sample_time(get_input_index(position)) - block.latency.input,
      .ready_at = get_send_time(block),
      .is_complete = !overlaps_frame(latency_gap_) &&
                     std::ranges::none_of(get_output_map().get_recent_gaps(), overlaps_frame),
      .device_latency = block.latency.input + block.latency.output,
      .first_input_index = get_input_index(position),
      .last_input_index = get_ready_index(),
      .unverified_ticks = unverified_ticks_};
  ++tick_;
  skip_silent_frames();
  return report;
}

void CaptureSchedule::skip_silent_frames() {
  for (const song_clock::Gap& gap : get_output_map().get_recent_gaps()) {
    if (gap.begin > get_frame_position()) continue;
    tick_ = std::max(tick_, song_clock::get_position_tick(gap.end - audio::kCodecDelaySamples));
  }
}

}  // namespace cuckoo::client
