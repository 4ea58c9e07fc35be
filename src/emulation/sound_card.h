#pragma once

#include "client/audio_device.h"

namespace cuckoo::emulation {

struct SoundCardOptions {
  /// How much faster than the Scheduler's clock the sample clock runs.
  double skew_ppm = 0;
  /// Amplitude and period of a sinusoid that is added to the skew.
  double wander_ppm = 0;
  Duration wander_period = 60s;
  /// Samples per callback. Buffering one period each way adds to `latency`.
  int period_samples = 96;
  client::DeviceLatency latency;
  /// False makes the device report zero latency: a planted bug for the alignment check.
  bool is_calibrated = true;
};

/// The sample clock and latencies of a virtual full-duplex sound card.
class SoundCard {
 public:
  SoundCard(const SoundCardOptions& options, Time start_time);

  /// The time at which the card has run for `sample_index` samples.
  [[nodiscard]] Time get_sample_time(int64_t sample_index) const;
  [[nodiscard]] int get_period_samples() const { return options_.period_samples; }

  void change_latency(client::DeviceLatency latency, Time report_time);
  [[nodiscard]] client::DeviceLatency get_true_latency() const { return options_.latency; }
  [[nodiscard]] client::DeviceLatency get_reported_latency(Time now) const;

 private:
  SoundCardOptions options_;
  Time start_time_;
  client::DeviceLatency previous_latency_;
  Time report_time_ = Time::min();
};

}  // namespace cuckoo::emulation
