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
  if (sample_rate_hz_ == kSampleRate) return process_block(now, latency, input, output);
  bool has_captured = false;
  rate_converter_.convert_block(latency, input, output, [&](auto... converted) {
    has_captured = process_block(now, converted...);
  });
  return has_captured;
}

bool WorkletAudio::process_block(Time now, client::DeviceLatency latency,
                                 std::span<const float> input, std::span<float> output) {
  constexpr Duration kReverberationTime = 200ms;
  const bool is_talking = get_backing_position() < 0;
  const bool plays_probe = is_talking && is_probe_enabled_;
  probe_age_ =
      plays_probe ? 0ns : probe_age_ + audio::from_samples(static_cast<double>(input.size()));
  const bool has_probe_echo =
      is_talking && probe_age_ < latency.input + latency.output + kReverberationTime;
  std::array<client::SongPosition, 1> positions;
  path_.set_voice_gain(voice_gain_);
  const bool has_captured = path_.process_block(
      callback_clock_.filter_time(now, input.size()), latency,
      has_probe_echo ? std::span<const float>(silence_).first(input.size()) : input, output,
      positions);
  if (plays_probe) add_probe(output);
  echo_recorder_.record_block(latency, input, output);
  return has_captured;
}

// Noise at -26 dBFS, which falls by 6 dB an octave above 1 kHz.
void WorkletAudio::add_probe(std::span<float> output) {
  for (size_t i = 0; i < output.size(); ++i) {
    if (i % 2 == 0) {
      const auto white_sample = static_cast<float>(0.68 * (probe_random_.draw_fraction() - 0.5));
      probe_sample_ += (white_sample - probe_sample_) / 8;
    }
    output[i] = audio::sanitize_sample(output[i] + probe_sample_);
  }
}

double WorkletAudio::get_backing_position() const {
  const client::SongPosition position = path_.get_backing_position();
  return position.is_in_song() ? position.samples : -1;
}

Duration WorkletAudio::get_filter_latency() const {
  constexpr client::DeviceLatency kLatency = client::RateConverter::kFilterLatency;
  return sample_rate_hz_ == kSampleRate ? 0ns : kLatency.input + kLatency.output;
}

}  // namespace cuckoo::wasm
