#pragma once

#include <array>

#include "base/metrics.h"
#include "base/time.h"

namespace cuckoo {

/// A Prometheus histogram of durations, in seconds.
class LatencyHistogram {
 public:
  void add_latency(Duration latency);
  /// Appends the buckets, sum and count of the family that `family` names, describes and labels.
  void collect_metrics(const Metric& family, Metrics& metrics) const;

 private:
  static constexpr std::array<Duration, 12> kUpperBounds = {1ms,   2ms,   5ms,   10ms, 25ms, 50ms,
                                                            100ms, 250ms, 500ms, 1s,   2s,   5s};

  /// Not cumulative. The last one is of the latencies above every bound.
  std::array<uint64_t, kUpperBounds.size() + 1> bucket_counts_{};
  Duration latency_sum_{};
};

}  // namespace cuckoo
