#include "client/audio_path.h"

#include "base/check.h"
#include "client/backing_position.h"

namespace cuckoo::client {
namespace {

constexpr MissedFrameFinder::Cause kQueueOverflow{
    1, "the client's network thread did not run for 20 s"};
constexpr MissedFrameFinder::Cause kDeviceOutage{
    CaptureGaps::kMinOutageTicks, "the device delivered no microphone input for at least 1 s"};

/// Replaces the mid channel in the first half of `output` by interleaved left and right samples.
void decode_mid_side(std::span<const float> side, std::span<float> output) {
  for (size_t i = side.size(); i-- > 0;) {
    const float mid = output[i];
    output[2 * i] = mid + side[i];
    output[2 * i + 1] = mid - side[i];
  }
}

}  // namespace

AudioPath::AudioPath(const ClientOptions& options, BackingTrack& backing_track,
                     ClientObserver& observer)
    : singer_(backing_track, options.steers_clock), player_(backing_track, observer) {}

bool AudioPath::process_block(Time callback_time, DeviceLatency latency,
                              std::span<const float> input, std::span<float> output,
                              std::span<SongPosition> positions) {
  const int channel_count = output.size() > input.size() ? 2 : 1;
  CUCKOO_CHECK(output.size() == channel_count * input.size() && input.size() <= side_.size());
  const std::span<float> mid = output.first(input.size());
  const std::span<float> side = std::span(side_).first(output.size() - input.size());
  const Timing& timing = timing_.read_value();
  for (; ReceivedFrame* received = received_frames_.get_front(); received_frames_.pop()) {
    received->frame.payload = received->payload.get_bytes();
    player_.store_frame(received->frame, received->received_at);
  }
  // Playout allows for the largest recent block, as some devices vary their block size.
  block_.sample_count = std::max(static_cast<int>(input.size()), block_.sample_count - 1);
  block_.callback_time = callback_time;
  block_.latency = latency;
  if (const auto rate_hz = rate_monitor_.record_callback(callback_time, block_.index))
    wrong_sample_rate_hz_ = *rate_hz;
  device_slip_.store(rate_monitor_.get_slip(), std::memory_order_relaxed);

  singer_.set_muted(was_muted_.exchange(false) || is_muted_ || timing.is_muted || !has_microphone_,
                    block_);
  singer_.append_input(input);
  std::ranges::fill(output, 0.0F);
  std::ranges::fill(side, 0.0F);
  std::ranges::fill(positions, SongPosition());
  if (remaining_fade_samples_ <= 0) {
    backing_position_ = {};
    return false;
  }
  bool has_captured = false;
  if (timing.is_running && timing.is_singer) {
    singer_.render_block(timing, block_, mid, side, positions);
    has_captured = queue_captured_frames(timing);
  }
  player_.render_block(timing, block_, mid, side, positions);
  if (!positions.empty())
    backing_position_ =
        choose_backing_position(backing_position_, positions[0], timing, callback_time);
  decode_mid_side(side, output);
  limiter_.limit_block(output, channel_count);
  if (timing.has_ended) {
    for (int i = 0; i < std::ssize(output); ++i) {
      const int remaining_samples = remaining_fade_samples_ - i / channel_count;
      output[i] *=
          audio::get_fade_gain(static_cast<double>(remaining_samples) / song_clock::kFadeSamples);
    }
    remaining_fade_samples_ -= static_cast<int>(input.size());
  }
  concealed_count_.store(player_.get_concealed_count(), std::memory_order_relaxed);
  block_.index += std::ssize(input);
  return has_captured;
}

bool AudioPath::queue_captured_frames(const Timing& timing) {
  bool has_captured = false;
  session::AudioReport audio_report;
  while (const auto report = singer_.capture_frame(timing, block_, audio_report)) {
    if (!has_microphone_) continue;
    const bool is_discarded = report->payload.empty();
    EncodedFrame* slot = encoded_frames_.get_free_slot();
    if (slot == nullptr) {
      if (!is_discarded) dropped_end_tick_ = report->tick + 1;
      continue;
    }
    slot->report = *report;
    slot->audio_report = audio_report;
    slot->payload.set_bytes(report->payload);
    slot->reduced_payload.set_bytes(report->reduced_payload);
    encoded_frames_.push();
    has_captured |= !is_discarded;
  }
  return has_captured;
}

Client::MixFrameSink AudioPath::get_mix_frame_sink() {
  return [this](const session::MixFrame& frame, Time received_at) {
    ReceivedFrame* slot = received_frames_.get_free_slot();
    if (slot == nullptr) return;
    slot->frame = frame;
    slot->received_at = received_at;
    slot->payload.set_bytes(frame.payload);
    received_frames_.push();
  };
}

std::optional<Time> AudioPath::exchange_with(Client& client, Time now) {
  timing_.write_value(client.get_timing());
  if (const double rate_hz = wrong_sample_rate_hz_; rate_hz != 0)
    client.report_wrong_sample_rate(rate_hz);
  sent_report_.playout_delay = client.get_timing().playout_delay;
  sent_report_.concealed_frame_count = concealed_count_.load(std::memory_order_relaxed);
  client.get_session().set_audio_report(sent_report_);
  const Timing& timing = client.get_timing();
  if (!timing.is_running || !timing.is_singer) return std::nullopt;
  const Tick room_tick = get_tick_at(timing.to_room_time(std::min(now, client.get_time())));
  // The first frame is ahead of the room clock by the device's latency and the lead.
  if (!std::exchange(has_capture_started_, true))
    capture_gaps_.skip_to(room_tick + (2 * kMaxDeviceLatency + session::kMaxLead) / kFrameDuration);
  const Tick dropped_end_tick = dropped_end_tick_;
  const bool was_muted = has_recent_mute_.exchange(false) || is_muted_;
  for (; EncodedFrame* frame = encoded_frames_.get_front(); encoded_frames_.pop()) {
    declare_missed_frames(client, frame->report.tick, was_muted);
    const bool is_discarded = frame->payload.get_bytes().empty();
    if (!is_discarded && frame->report.ready_at > now) return frame->report.ready_at;
    capture_gaps_.skip_to(frame->report.tick + 1);
    if (is_discarded) continue;
    sent_report_.lead = frame->audio_report.lead;
    sent_report_.drift_ppm = frame->audio_report.drift_ppm;
    client.get_session().set_audio_report(sent_report_);
    frame->report.payload = frame->payload.get_bytes();
    frame->report.reduced_payload = frame->reduced_payload.get_bytes();
    client.submit_frame(frame->report);
  }
  declare_missed_frames(client, std::max(room_tick, dropped_end_tick), was_muted);
  return std::nullopt;
}

void AudioPath::declare_missed_frames(Client& client, Tick end_tick, bool was_muted) {
  if (const Tick dropped_end_tick = dropped_end_tick_; dropped_end_tick <= end_tick)
    client.record_capture_gap(capture_gaps_.take_ticks(dropped_end_tick), kQueueOverflow);
  if (was_muted) capture_gaps_.skip_to(end_tick);
  client.record_capture_gap(capture_gaps_.find_outage(end_tick), kDeviceOutage);
}

}  // namespace cuckoo::client
