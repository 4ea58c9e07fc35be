#include "client/playout_schedule.h"

#include <bit>

#include "audio/interpolator.h"
#include "audio/song_clock/steering.h"

namespace cuckoo::client {
namespace {

/// Errors within these limits are left to resampling.
constexpr Duration kLengtheningThreshold = 1500us;
constexpr Duration kShorteningThreshold = 2ms;
/// Limits the tempo change to 12%.
constexpr Tick kShorteningIntervalTicks = 5;
/// A larger error means that the room clock stepped or the device stopped.
constexpr Duration kRestartThreshold = 500ms;

PlayoutPeriod make_silent_period(Duration duration) {
  const double length = std::clamp<double>(audio::to_samples(duration), 1, kFrameSamples);
  return {.length_change = static_cast<int>(length) - kFrameSamples};
}

}  // namespace

bool PlayoutSchedule::store_frame(const session::MixFrame& frame, Time received_at) {
  Slot& slot = slots_[get_slot_index(frame.tick)];
  // Of two copies, the one with more voices is played. At a tie the primary's is, so that the
  // decoder stays on one stream.
  const auto get_content = [](const auto& mix) {
    return std::tuple(mix.tick, mix.stamp.segment, std::popcount(mix.mixed_seats));
  };
  if (slot.received_at != Time::max()) {
    const auto order = get_content(frame) <=> get_content(slot.report);
    if (order < 0 || (order == 0 && (frame.is_backup || !slot.is_backup))) return false;
    // The same voices have been playable since the first copy arrived.
    if (order == 0) received_at = slot.received_at;
  }
  slot = {received_at,
          frame.is_backup,
          {.tick = frame.tick,
           .stamp = frame.stamp,
           .mixed_seats = frame.mixed_seats,
           .concealed_seats = frame.concealed_seats,
           .is_own_frame_mixed = frame.is_own_frame_mixed,
           .epoch = frame.epoch,
           .delay_samples = frame.delay_samples}};
  return true;
}

PlayoutPeriod PlayoutSchedule::begin_period(const Timing& timing, const DeviceBlock& block,
                                            double start_index) {
  if (!timing.is_running) return {};
  // A period is decided up to one block, plus the interpolator's radius, before it starts.
  const RoomTime decision_time = timing.to_room_time(
      block.get_sample_time(start_index - block.sample_count - audio::Interpolator::kRadius));
  const RoomTime arrived_until = decision_time - timing.playout_delay;
  if (!next_tick_ || get_tick_end(*next_tick_) < arrived_until - kRestartThreshold) {
    next_tick_ = get_tick_at(std::max(arrived_until, RoomTime()));
    return make_silent_period(get_tick_end(*next_tick_) - arrived_until);
  }
  const Duration earliness = get_tick_end(*next_tick_) - arrived_until;
  if (earliness > kRestartThreshold) return {};
  // When the delay has just grown, a frame that is not yet due is awaited, not concealed.
  const bool is_due =
      timing.to_room_time(block.callback_time) >= get_tick_end(*next_tick_) + timing.playout_delay;
  if (!is_due && previous_ && !find_frame(*next_tick_, block.callback_time)) {
    return {.length_change = -kFrameSamples / 2, .is_extension = true};
  }

  const Tick tick = (*next_tick_)++;
  PlayoutReport report = take_frame(tick, timing.timeline, block.callback_time);
  report.heard_at =
      block.get_sample_time(start_index + report.delay_samples) + block.latency.output;
  previous_ = report;
  const double early_samples = audio::to_samples(earliness);
  const bool is_stretched =
      earliness > kLengtheningThreshold ||
      (earliness < -kShorteningThreshold && tick % kShorteningIntervalTicks == 0);
  return {report, is_stretched ? static_cast<int>(early_samples) : 0,
          song_clock::get_steering_rate(-early_samples)};
}

const PlayoutReport* PlayoutSchedule::find_frame(Tick tick, Time callback_time) const {
  // Comparing times keeps a virtual sound card that runs late from playing frames too early.
  const Slot& slot = slots_[get_slot_index(tick)];
  return slot.received_at <= callback_time && slot.report.tick == tick ? &slot.report : nullptr;
}

PlayoutReport PlayoutSchedule::take_frame(Tick tick, const Timeline& timeline, Time callback_time) {
  // Either the timeline or the mixer can be a command behind. The newer segment wins.
  Stamp stamp = timeline.get_stamp(tick);
  if (previous_) {
    Stamp continued = previous_->stamp;
    continued.frame_index += tick - previous_->tick;
    stamp = std::max(stamp, continued);
  }
  const PlayoutReport* frame = find_frame(tick, callback_time);
  if (frame != nullptr && frame->stamp >= stamp) return *frame;
  ++concealed_count_;
  return {.tick = tick,
          .stamp = stamp,
          .is_concealed = true,
          .delay_samples = previous_ ? previous_->delay_samples : 0};
}

}  // namespace cuckoo::client
