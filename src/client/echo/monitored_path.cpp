#include "client/echo/monitored_path.h"

namespace cuckoo::echo {
namespace {

/// The longest round trip, the windows of a measurement, and three for an underrun.
constexpr int kMaxCalibrationWindowCount = 10;
/// A measurement needs these, and an earlier one could be of another member's speaker.
constexpr int kMinCalibrationWindowCount = 3;
constexpr Duration kReverberationTime = 200ms;
constexpr Duration kWindowTimeout = 750ms;
constexpr Duration kCalibrationAudioTimeout = 10s;

/// The sum of the gains of the voices that this member hears, or 0 if the room does not hear it.
float compute_room_gain(const session::Session& session) {
  const pb::Member& self = session.get_member();
  if (self.role() == pb::ROLE_LISTENER) return 0;
  float room_gain = 0;
  for (const pb::Member& member : session.get_room_state().members()) {
    if (member.id() != self.id() && member.role() != pb::ROLE_LISTENER && !member.is_muted())
      room_gain += std::pow(10.0F, member.gain_db() / 20);
  }
  return room_gain;
}

}  // namespace

bool MonitoredPath::process_block(Time callback_time, client::DeviceLatency reported_latency,
                                  std::span<const float> input, std::span<float> output) {
  reported_input_latency_ = reported_latency.input;
  reported_output_latency_ = reported_latency.output;
  const client::DeviceLatency latency = choose_latency(reported_latency);
  const bool is_talking = !path_.get_backing_position().is_in_song();
  const Duration block_duration = audio::from_samples(static_cast<double>(input.size()));
  song_age_ = is_talking ? song_age_ + block_duration : 0ns;
  // The input belongs to the song for one round trip after the output has left it.
  const bool plays_probe = is_probe_enabled_ && song_age_ > latency.input + latency.output +
                                                                block_duration + kFrameDuration;
  is_probe_playing_ = plays_probe;
  probe_age_ = plays_probe ? 0ns : probe_age_ + block_duration;
  const bool has_probe_echo =
      is_talking && probe_age_ < latency.input + latency.output + kReverberationTime;
  std::array<client::SongPosition, 1> positions;
  path_.set_voice_gain(voice_gain_);
  const bool has_captured = path_.process_block(
      callback_time, latency, has_probe_echo ? std::span(silence_).first(input.size()) : input,
      output, positions);
  if (plays_probe) add_probe(output);
  recorder_.record_block(latency, input, output);
  return has_captured;
}

// Only the sum places the voice, so the reported output latency is kept where it fits.
client::DeviceLatency MonitoredPath::choose_latency(client::DeviceLatency reported) const {
  constexpr Duration kMax = client::kMaxDeviceLatency;
  const Duration measured = measured_round_trip_;
  const Duration base = measured == kNotMeasured ? reported.input + reported.output : measured;
  const Duration sum = std::clamp(base + offset_.load(), Duration(), 2 * kMax);
  const Duration output = std::clamp(reported.output, sum - kMax, std::min(sum, kMax));
  return {sum - output, output};
}

// Noise at -26 dBFS, which falls by 6 dB an octave above 1 kHz.
void MonitoredPath::add_probe(std::span<float> output) {
  for (size_t i = 0; i < output.size(); ++i) {
    if (i % 2 == 0) {
      const auto white_sample = static_cast<float>(0.68 * (probe_random_.draw_fraction() - 0.5));
      probe_sample_ += (white_sample - probe_sample_) / 8;
    }
    output[i] = audio::sanitize_sample(output[i] + probe_sample_);
  }
}

void MonitoredPath::poll(client::Client* client, Time now) {
  session::Session* session = client != nullptr ? &client->get_session() : nullptr;
  const pb::RoomState& state =
      session != nullptr ? session->get_room_state() : pb::RoomState::default_instance();
  const bool is_playing = state.playback() == pb::PLAYBACK_PLAYING;
  take_number_ = state.take_number();
  SpscQueue<Window>& windows = recorder_.get_windows();
  while (const Window* window = windows.get_front()) {
    monitor_.analyze_window(*window, tracker_.is_confirmed());
    windows.pop();
    ++window_count_;
    last_window_time_ = now;
    tracker_.record_window(monitor_.get_round_trip(),
                           reported_input_latency_.load() + reported_output_latency_.load(),
                           is_playing && windows.get_front() == nullptr);
    if (calibration_) advance_calibration(is_playing);
  }
  if (!is_playing) tracker_.cancel_trial();
  measured_round_trip_ = tracker_.get_round_trip().value_or(kNotMeasured);
  if (last_window_time_ && now - *last_window_time_ > kWindowTimeout) {
    last_window_time_.reset();
    monitor_.expire_windows();
  }
  if (calibration_) {
    std::optional<Time>& idle_start_time = calibration_->idle_start_time;
    idle_start_time = idle_start_time.value_or(now);
    if (now - *idle_start_time > kCalibrationAudioTimeout)
      finish_calibration(Error{ErrorCode::kConflict, "the sound device has not run for 10 s"});
  }
  for (const Stamp stamp : std::exchange(verified_stamps_, {})) {
    if (session != nullptr) session->mark_timing_verified(stamp);
    verified_take_number_ = stamp.take_number;
  }
  voice_gain_ = monitor_.get_voice_gain(session != nullptr ? compute_room_gain(*session) : 0);
}

Future<Status> MonitoredPath::calibrate() {
  const Promise<Status> result;
  if (calibration_) {
    result.resolve(Error{ErrorCode::kConflict, "a calibration is already running"});
  } else {
    calibration_ = {result};
    is_probe_enabled_ = true;
  }
  return result.get_future();
}

void MonitoredPath::advance_calibration(bool is_playing) {
  calibration_->idle_start_time.reset();
  Status status;
  if (is_playing) {
    status = Error{ErrorCode::kConflict, "a calibration cannot run while a song plays"};
  } else if (!is_probe_playing_ || ++calibration_->window_count < kMinCalibrationWindowCount) {
    return;
  } else if (const std::optional<Duration> lag = monitor_.get_round_trip()) {
    tracker_.record_calibration(*lag);
    measured_round_trip_ = *lag;
  } else {
    if (calibration_->window_count < kMaxCalibrationWindowCount) return;
    status = Error{ErrorCode::kNotFound,
                   "the microphone does not hear the output at a constant latency of at most "
                   "1000 ms: raise the volume, or hold a headphone to the microphone"};
  }
  finish_calibration(status);
}

void MonitoredPath::finish_calibration(const Status& status) {
  is_probe_enabled_ = false;
  std::exchange(calibration_, {})->result.resolve(status);
}

EchoStatus MonitoredPath::get_status() const {
  const std::optional<Stamp> stamp = monitor_.get_first_unverified_stamp();
  return {
      .is_timing_verified = monitor_.is_timing_verified(),
      .is_measuring = tracker_.has_own_echo() && last_window_time_.has_value(),
      .is_device_running = last_window_time_.has_value(),
      .window_count = window_count_,
      .latency = choose_latency({reported_input_latency_, reported_output_latency_}),
      .first_unverified_stamp = stamp && stamp->take_number == take_number_ ? stamp : std::nullopt,
      .verified_take_number = verified_take_number_,
      .leak_gain = monitor_.get_leak_gain(),
      .voice_gain = voice_gain_};
}

}  // namespace cuckoo::echo
