#include "client/client.h"

#include <fmt/core.h>

#include "client/sample_rate_monitor.h"
#include "protocol/room_state.h"

namespace cuckoo::client {
namespace {

constexpr int kMinDownlinkSampleCount = 3;
constexpr Tick kBudgetIntervalTicks = 8;
/// Covers the difference between the deadlines of two mixers, and a lost mix.
constexpr Tick kBackupLingerTicks = 6;
/// A larger change of the clock estimate invalidates the delays measured against it.
constexpr Duration kMaxClockCorrection = 10ms;
/// A lead is fixed for a whole song, so it must not follow a delay spike just before the play.
constexpr Duration kMaxLeadGrowthPerFrame = 400us;
constexpr Duration kMaxMidSongLeadMargin = 10ms;
/// The shortest notice of a command covers a lower device latency on every supported link.
constexpr Duration kMinUncoveredDeviceLatency = 200ms;
constexpr Duration kLevelTimeout = 300ms;

}  // namespace

Client::Client(const ClientEnvironment& environment, const ClientOptions& options,
               MixFrameSink sink)
    : scheduler_(environment.scheduler),
      observer_(environment.observer),
      options_(options),
      sink_(std::move(sink)),
      session_(session::create_session(scheduler_, environment.random, environment.socket,
                                       environment.control_channel, environment.spool, *this,
                                       options.session)) {}

void Client::submit_frame(const CaptureReport& frame) {
  // A play or seek was announced while this frame's part of the backing track was in the device.
  const Stamp room_stamp = timing_.timeline.get_stamp(frame.tick);
  if (frame.device_latency >= kMinUncoveredDeviceLatency && room_stamp.is_recorded() &&
      room_stamp.segment > frame.stamp.segment && session_->declare_unplayed_frame(room_stamp))
    ++unplayed_frame_count_;
  const Tick unverified_end_tick = std::min(frame.unverified_ticks.end, frame.tick + 1);
  for (Tick tick = std::max(frame.unverified_ticks.begin, unverified_end_tick_);
       tick < unverified_end_tick; unverified_end_tick_ = ++tick)
    session_->mark_timing_unverified(timing_.timeline.get_stamp(tick));
  if (session_->submit_frame({frame.tick, frame.stamp, frame.payload, frame.reduced_payload})) {
    observer_.on_frame_captured(frame);
  }
  timing_.reduced_payload_bytes = session_->get_reduced_payload_bytes();
}

void Client::report_wrong_sample_rate(double rate_hz) {
  if (!device_status_ || timing_.has_ended) return;
  device_status_ = Error{
      ErrorCode::kInvalidArgument,
      fmt::format(
          "the sound card's real sample rate is about {:.0f} Hz, or it misses callbacks; only "
          "{} Hz within {:.0f} ppm can be kept on the beat",
          rate_hz, kSampleRate, SampleRateMonitor::kMaxDeviation * 1e6)};
  observer_.on_device_error(device_status_.error());
}

void Client::list_working_set(WorkingSet& working_set) const {
  // The rest of `downlink_` is a histogram and a window, of which a frame touches a few entries.
  constexpr size_t kEstimatorStateBytes = 192;
  working_set.add_range(*this, downlink_);
  working_set.add_bytes(&downlink_, kEstimatorStateBytes);
  working_set.add_object(session_);
  session_->list_working_set(working_set);
}

void Client::on_joined(const pb::RoomState& state, const pb::Member& self) {
  policy_ = song_clock::make_delay_policy(
      options_.playout, static_cast<song_clock::Preset>(state.settings().preset()));
  timing_.is_singer = self.role() != pb::ROLE_LISTENER;
  timing_.is_muted = self.is_muted();
  timing_.timeline = protocol::make_timeline(state);
  observer_.on_joined(state, self);
  missed_frame_finder_.follow_join(state, self);
}

void Client::on_room_event(const pb::RoomEvent& event, const pb::RoomState& state) {
  if (event.has_segment()) timing_.timeline = protocol::make_timeline(state);
  timing_.is_muted = session_->get_member().is_muted();
  observer_.on_room_event(event, state);
}

void Client::on_clock_sample(const session::ClockSample& sample) {
  const Duration previous_offset = clock_.get_offset();
  const Duration reply_sent = sample.room_time.time_since_epoch();
  clock_.record_sample(
      sample.reply_received,
      {.lower = reply_sent - sample.reply_received.time_since_epoch(),
       .upper = reply_sent - sample.hold_time - sample.request_sent.time_since_epoch()});
  timing_.clock_offset = clock_.get_offset();
  if (std::chrono::abs(timing_.clock_offset - previous_offset) > kMaxClockCorrection)
    downlink_ = {};
  observer_.on_clock_sample(sample);
}

void Client::on_mix_frame(const session::MixFrame& frame) {
  const Time now = scheduler_.now();
  missed_frame_finder_.record_mix_frame(frame.tick);
  if (frame.is_backup) backup_end_tick_ = frame.tick + kBackupLingerTicks;
  // Of several mixers, the one that waits longest can have voices that the others lack.
  longest_deadline_ = frame.tick < backup_end_tick_
                          ? std::max(longest_deadline_, frame.next_deadline)
                          : frame.next_deadline;
  // A primary that hears nobody keeps an old deadline, and only the backup's mixes are played.
  const bool sets_timing =
      frame.is_backup || frame.mixed_seats != 0 || frame.tick >= backup_end_tick_;
  if (sets_timing && clock_.is_synchronized() && mark_tick_received(frame.tick)) {
    // Any mix can leave as late as its deadline, so the playout delay must not rely on earliness.
    Duration delay = timing_.to_room_time(now) - get_tick_end(frame.tick) - frame.deadline +
                     std::max(Duration(), frame.earliness);
    const Duration lateness = frame.is_repair ? Duration() : -frame.earliness;
    if (lateness >= song_clock::StallAllowance::kMinLateness) delay -= lateness;
    if (frame.tick == newest_tick_) stall_allowance_.record_mix(frame.tick, lateness);
    // A stall between a mix and its departure looks like a delay of the link.
    const Duration excess = delay - downlink_.get_budget();
    const bool is_allowed_for = excess > 0ns && excess <= stall_allowance_.get_allowance();
    if (!is_allowed_for && downlink_.record_delay(delay)) downlink_.update_budget(policy_);
    if (frame.tick == newest_tick_) update_timing(frame);
  }
  sink_(frame, now);
  observer_.on_mix_frame(frame);
}

void Client::on_seat_levels(const std::array<uint8_t, kMaxSeats>& levels) {
  seat_levels_ = levels;
  seat_levels_expiry_ = scheduler_.now() + kLevelTimeout;
  observer_.on_seat_levels(levels);
}

std::optional<std::array<uint8_t, kMaxSeats>> Client::get_seat_levels() const {
  if (scheduler_.now() > seat_levels_expiry_) return std::nullopt;
  return seat_levels_;
}

void Client::on_ended(const Status& status) {
  timing_.has_ended = true;
  if (const Status loss = missed_frame_finder_.get_status(); !loss) device_status_ = loss;
  observer_.on_ended(status ? device_status_ : status);
}

bool Client::mark_tick_received(Tick tick) {
  constexpr Tick kHistoryTicks = 64;
  if (tick > newest_tick_) {
    const Tick advance = tick - std::exchange(newest_tick_, tick);
    received_ticks_ = advance < kHistoryTicks ? received_ticks_ << advance : 0;
  }
  if (newest_tick_ - tick >= kHistoryTicks) return false;
  const uint64_t bit = uint64_t{1} << (newest_tick_ - tick);
  return (std::exchange(received_ticks_, received_ticks_ | bit) & bit) == 0;
}

Duration Client::predict_lead(const session::MixFrame& frame) const {
  const Duration budget = downlink_.get_budget();
  if (!frame.stamp.is_recorded()) return budget;
  // Lead cannot jump during a song, and a shortfall would delay the whole room. A deadline that
  // already waits for another singer is margin too.
  const Duration margin = std::min(budget / 4, kMaxMidSongLeadMargin);
  return budget + margin - std::clamp(frame.deadline, Duration(), margin + downlink_.get_margin());
}

void Client::update_timing(const session::MixFrame& frame) {
  if (downlink_.get_sample_count() < kMinDownlinkSampleCount) return;
  if (frame.tick % kBudgetIntervalTicks == 0 || downlink_.get_budget() == 0ns) {
    downlink_.update_budget(policy_);
  }
  timing_.deadline = frame.next_deadline;
  timing_.playout_delay = longest_deadline_ + downlink_.get_budget() +
                          stall_allowance_.get_allowance(downlink_.get_slack());
  // A standby has measured only a few frames, so its mixes set no lead but the first.
  if (options_.uses_lead && (!frame.is_backup || !timing_.is_running)) {
    Duration lead = frame.suggested_lead > 0ns ? frame.suggested_lead : predict_lead(frame);
    if (timing_.is_running) lead = std::min(lead, timing_.lead + kMaxLeadGrowthPerFrame);
    timing_.lead = std::min(lead, session::kMaxLead);
  }
  timing_.is_running = true;
}

}  // namespace cuckoo::client
