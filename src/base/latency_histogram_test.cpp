#include "base/latency_histogram.h"

#include <gtest/gtest.h>

namespace cuckoo {
namespace {

TEST(LatencyHistogram, BucketsAreCumulativeAndIncludeTheirBound) {
  LatencyHistogram histogram;
  Metrics metrics;
  const Metric family{.name = "call_seconds", .labels = {{"method", "Seek"}}};
  for (const Duration latency : {5ms, 245ms, 9750ms}) histogram.add_latency(latency);
  histogram.collect_metrics(family, metrics);
  std::map<std::string, double> values;
  for (Metric& metric : metrics) {
    EXPECT_EQ(metric.labels["method"], "Seek");
    values[metric.name + metric.labels["le"]] = metric.value;
  }
  const std::map<std::string, double> expected_values{
      {"call_seconds_bucket0.002", 0}, {"call_seconds_bucket0.005", 1},
      {"call_seconds_bucket0.25", 2},  {"call_seconds_bucket5", 2},
      {"call_seconds_bucket+Inf", 3},  {"call_seconds_count", 3},
      {"call_seconds_sum", 10}};
  for (const auto& [name, value] : expected_values) EXPECT_EQ(values.at(name), value) << name;
}

}  // namespace
}  // namespace cuckoo
