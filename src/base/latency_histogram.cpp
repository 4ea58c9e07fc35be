#include "base/latency_histogram.h"

#include <fmt/format.h>

#include <algorithm>

namespace cuckoo {

void LatencyHistogram::add_latency(Duration latency) {
  ++bucket_counts_[std::ranges::lower_bound(kUpperBounds, latency) - kUpperBounds.begin()];
  latency_sum_ += latency;
}

void LatencyHistogram::collect_metrics(const Metric& family, Metrics& metrics) const {
  double count = 0;
  for (size_t index = 0; index < bucket_counts_.size(); ++index) {
    count += static_cast<double>(bucket_counts_[index]);
    metrics.push_back({family.name + "_bucket", family.help, count, family.labels});
    metrics.back().labels["le"] =
        index < kUpperBounds.size() ? fmt::to_string(to_seconds(kUpperBounds[index])) : "+Inf";
  }
  metrics.push_back({family.name + "_sum", family.help, to_seconds(latency_sum_), family.labels});
  metrics.push_back({family.name + "_count", family.help, count, family.labels});
}

}  // namespace cuckoo
