#pragma once

#include <map>

#include "base/latency_histogram.h"

namespace cuckoo::coordinator {

/// The statuses and latencies of one route's responses.
class RouteMetrics {
 public:
  void record_response(int status, Duration latency);
  /// `route` is the value of the label with that name.
  void collect_metrics(const std::string& route, Metrics& metrics) const;

 private:
  std::map<int, uint64_t> status_counts_;
  LatencyHistogram latencies_;
};

}  // namespace cuckoo::coordinator
