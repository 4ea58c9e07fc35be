#include "coordinator/http/route_metrics.h"

#include <fmt/format.h>

namespace cuckoo::coordinator {

void RouteMetrics::record_response(int status, Duration latency) {
  ++status_counts_[status];
  latency_sum_ += latency;
  for (size_t index = 0; index < kLatencyBounds.size(); ++index) {
    if (latency <= kLatencyBounds[index]) ++latency_counts_[index];
  }
}

void RouteMetrics::collect_metrics(const std::string& route, Metrics& metrics) const {
  const std::string name = "cuckoo_coordinator_request_seconds";
  const std::string help = "Time from an API request to the start of its response";
  double total_count = 0;
  for (const auto& [status, count] : status_counts_) {
    total_count += static_cast<double>(count);
    metrics.push_back({"cuckoo_coordinator_requests_total",
                       "Answered API requests",
                       static_cast<double>(count),
                       {{"route", route}, {"status", std::to_string(status)}}});
  }
  for (size_t index = 0; index < kLatencyBounds.size(); ++index) {
    metrics.push_back(
        {name + "_bucket",
         help,
         static_cast<double>(latency_counts_[index]),
         {{"route", route}, {"le", fmt::to_string(to_seconds(kLatencyBounds[index]))}}});
  }
  metrics.push_back({name + "_bucket", help, total_count, {{"route", route}, {"le", "+Inf"}}});
  metrics.push_back({name + "_sum", help, to_seconds(latency_sum_), {{"route", route}}});
  metrics.push_back({name + "_count", help, total_count, {{"route", route}}});
}

}  // namespace cuckoo::coordinator
