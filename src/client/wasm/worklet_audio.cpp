#include "client/wasm/worklet_audio.h"

#include "base/check.h"
#include "client/wasm/host.h"

namespace cuckoo::wasm {

void WorkletAudio::HostBacking::read_backing(int64_t position, std::span<float> samples) {
  host::read_backing(static_cast<double>(position), side_channel_ != nullptr ? 1 : -1,
                     samples.data(), samples.size());
}

WorkletAudio::WorkletAudio(int sample_rate_hz, Random& random, client::ClientObserver& observer)
    : sample_rate_hz_(sample_rate_hz),
      path_({}, mid_channel_, observer),
      monitored_path_(path_, random) {
  CUCKOO_CHECK(client::is_supported_format(sample_rate_hz, 2));
}

bool WorkletAudio::process_buffers(client::DeviceLatency latency, size_t sample_count) {
  CUCKOO_CHECK(sample_count > 0 && sample_count <= buffers_.input.size());
  const std::span<const float> input = std::span(buffers_.input).first(sample_count);
  const std::span<float> output = std::span(buffers_.output).first(2 * sample_count);
  bool has_captured = false;
  const auto process_block = [&](client::DeviceLatency block_latency,
                                 std::span<const float> block_input,
                                 std::span<float> block_output) {
    if (const std::optional<Time> time = clock_.begin_block(block_input.size()))
      has_captured = monitored_path_.process_block(*time, block_latency, block_input, block_output);
  };
  if (sample_rate_hz_ == kSampleRate) {
    process_block(latency, input, output);
  } else {
    rate_converter_.convert_block(latency, input, output, process_block);
  }
  return clock_.take_wakeup_request() || has_captured;
}

double WorkletAudio::get_backing_position() const {
  const client::SongPosition position = path_.get_backing_position();
  return position.is_in_song() ? position.samples : -1;
}

}  // namespace cuckoo::wasm
