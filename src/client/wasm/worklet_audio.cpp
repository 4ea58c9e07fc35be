#include "client/wasm/worklet_audio.h"

#include "base/check.h"
#include "client/wasm/host.h"

namespace cuckoo::wasm {

void WorkletAudio::HostBacking::read_backing(int64_t position, std::span<float> samples) {
  host::read_backing(static_cast<double>(position), side_channel_ != nullptr ? 1 : -1,
                     samples.data(), samples.size());
}

WorkletAudio::WorkletAudio(int sample_rate_hz, client::ClientObserver& observer)
    : sample_rate_hz_(sample_rate_hz), path_({}, mid_channel_, observer) {
  CUCKOO_CHECK(client::is_supported_format(sample_rate_hz, 2));
}

bool WorkletAudio::process_buffers(Time now, client::DeviceLatency latency, size_t sample_count) {
  CUCKOO_CHECK(sample_count > 0 && sample_count <= buffers_.input.size());
  const std::span<const float> input = std::span(buffers_.input).first(sample_count);
  const std::span<float> output = std::span(buffers_.output).first(2 * sample_count);
  if (!is_calibrating_) return process_path(now, latency, input, output);
  // The room does not hear the chirps, and a song takes precedence over them.
  const bool has_captured =
      process_path(now, latency, std::span(silence_).first(sample_count), output);
  if (get_backing_position() < 0 && !calibration_->process_block(input, output.data()))
    return has_captured;
  is_calibrating_ = false;
  return true;
}

bool WorkletAudio::process_path(Time now, client::DeviceLatency latency,
                                std::span<const float> input, std::span<float> output) {
  bool has_captured = false;
  const auto process_block = [&](client::DeviceLatency block_latency,
                                 std::span<const float> block_input,
                                 std::span<float> block_output) {
    std::array<client::SongPosition, 1> positions;
    has_captured = path_.process_block(callback_clock_.filter_time(now, block_input.size()),
                                       block_latency, block_input, block_output, positions);
  };
  if (sample_rate_hz_ == kSampleRate) {
    process_block(latency, input, output);
  } else {
    rate_converter_.convert_block(latency, input, output, process_block);
  }
  return has_captured;
}

double WorkletAudio::get_backing_position() const {
  const client::SongPosition position = path_.get_backing_position();
  return position.is_in_song() ? position.samples : -1;
}

Status WorkletAudio::start_calibration() {
  if (calibration_) return Error{ErrorCode::kConflict, "a calibration is already running"};
  calibration_.emplace(sample_rate_hz_, 2);
  is_calibrating_ = true;
  return {};
}

std::optional<Result<Duration>> WorkletAudio::take_calibration_result() {
  if (!calibration_ || is_calibrating_) return std::nullopt;
  Result<Duration> round_trip = calibration_->measure_latency();
  calibration_.reset();
  if (round_trip.has_error(ErrorCode::kUnavailable))
    round_trip = Error{ErrorCode::kConflict, "a calibration cannot run while a song plays"};
  return round_trip;
}

}  // namespace cuckoo::wasm
