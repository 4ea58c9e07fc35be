#pragma once

#include "client/audio_device.h"

namespace cuckoo::emulation {

struct SoundCardOptions {
  /// How much faster than the Scheduler's clock the sample clock runs.
  double skew_ppm = 0;
  /// Amplitude and period of a sinusoid that is added to the skew.
  double wander_ppm = 0;
  Duration wander_period = 60s;
  /// Samples per callback. One period adds to the input latency.
  int period_samples = 96;
  client::DeviceLatency latency;
  /// False makes the device report zero latency: a planted bug for the alignment check.
  bool is_calibrated = true;
};

/// The sample clock and latencies of a virtual full-duplex sound card.
class SoundCard {
 public:
  SoundCard(const SoundCardOptions& options, Time start_time);

  /// The period that contains `sample_index`, with the latency that the card then reports.
  [[nodiscard]] client::DeviceBlock get_block(int64_t sample_index) const;

  void change_latency(client::DeviceLatency latency, Time report_time);
  /// Delays all later callbacks, as if the samples of `duration` had been dropped both ways.
  void miss_callbacks(Duration duration) { start_time_ += duration; }
  [[nodiscard]] Duration get_true_output_latency() const { return options_.latency.output; }
  /// How many samples after an output sample the voice sung against it is truly captured.
  [[nodiscard]] size_t get_true_round_trip_samples() const;

 private:
  SoundCardOptions options_;
  Time start_time_;
  client::DeviceLatency previous_latency_;
  Time report_time_ = Time::min();
};

}  // namespace cuckoo::emulation
