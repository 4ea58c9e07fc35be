#include "coordinator/http/route_metrics.h"

namespace cuckoo::coordinator {

void RouteMetrics::record_response(int status, Duration latency) {
  ++status_counts_[status];
  latencies_.add_latency(latency);
}

void RouteMetrics::collect_metrics(const std::string& route, Metrics& metrics) const {
  for (const auto& [status, count] : status_counts_) {
    metrics.push_back({"cuckoo_coordinator_requests_total",
                       "Answered API requests",
                       static_cast<double>(count),
                       {{"route", route}, {"status", std::to_string(status)}}});
  }
  latencies_.collect_metrics({.name = "cuckoo_coordinator_request_seconds",
                              .help = "Time from an API request to the start of its response",
                              .labels = {{"route", route}}},
                             metrics);
}

}  // namespace cuckoo::coordinator
