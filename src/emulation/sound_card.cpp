#include "emulation/sound_card.h"

#include <cmath>
#include <numbers>

namespace cuckoo::emulation {

SoundCard::SoundCard(const SoundCardOptions& options, Time start_time)
    : options_(options), start_time_(start_time) {}

client::DeviceBlock SoundCard::get_block(int64_t sample_index) const {
  const int64_t index = sample_index - sample_index % options_.period_samples;
  double seconds = static_cast<double>(index) / (kSampleRate * (1 + options_.skew_ppm * 1e-6));
  if (options_.wander_ppm != 0) {
    // The integral of the sinusoidal skew, to first order.
    const double frequency = 2 * std::numbers::pi / to_seconds(options_.wander_period);
    seconds -= options_.wander_ppm * 1e-6 * (1 - std::cos(frequency * seconds)) / frequency;
  }
  const Time time = start_time_ + from_seconds(seconds);
  client::DeviceLatency latency = time < report_time_ ? previous_latency_ : options_.latency;
  if (!options_.is_calibrated) latency = {};
  latency.input += audio::from_samples(options_.period_samples);
  return {index, options_.period_samples, time, latency};
}

void SoundCard::change_latency(client::DeviceLatency latency, Time report_time) {
  previous_latency_ = options_.latency;
  options_.latency = latency;
  report_time_ = report_time;
}

size_t SoundCard::get_true_round_trip_samples() const {
  return options_.period_samples +
         std::lround(audio::to_samples(options_.latency.input + options_.latency.output));
}

}  // namespace cuckoo::emulation
