#pragma once

#include "app/config/node_config.h"
#include "base/metrics.h"
#include "platform/tcp.h"

namespace cuckoo::node {

struct MonitoredNode {
  std::function<bool()> is_ready;
  std::function<void(Metrics&)> collect_metrics;
};

/// Serves /metrics, /healthz and /readyz. Returns null if config.metrics_listen is empty.
Result<std::unique_ptr<platform::Listener>> start_monitoring_server(
    platform::EventLoop& loop, const config::NodeConfig& config, MonitoredNode node);

/// Returns the Prometheus text format, version 0.0.4.
std::string format_metrics(const Metrics& metrics);

}  // namespace cuckoo::node
