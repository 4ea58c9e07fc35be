#pragma once

#include <array>
#include <map>

#include "base/metrics.h"
#include "base/time.h"

namespace cuckoo::coordinator {

/// The statuses and latencies of one route's responses.
class RouteMetrics {
 public:
  void record_response(int status, Duration latency);
  /// `route` is the value of the label with that name.
  void collect_metrics(const std::string& route, Metrics& metrics) const;

 private:
  static constexpr std::array<Duration, 7> kLatencyBounds = {5ms,   25ms, 100ms, 250ms,
                                                             500ms, 1s,   2s};

  std::map<int, uint64_t> status_counts_;
  std::array<uint64_t, kLatencyBounds.size()> latency_counts_{};
  Duration latency_sum_{};
};

}  // namespace cuckoo::coordinator
