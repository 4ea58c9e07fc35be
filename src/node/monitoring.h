#pragma once

#include "common/metrics.h"
#include "config/node_config.h"
#include "runtime/tcp.h"

namespace cuckoo::node {

struct MonitoredNode {
  std::function<bool()> is_ready;
  std::function<void(Metrics&)> collect_metrics;
};

/// Serves /metrics, /healthz and /readyz. Returns null if config.metrics_listen is empty.
Result<std::unique_ptr<runtime::Listener>> start_monitoring_server(runtime::EventLoop& loop,
                                                                   const config::NodeConfig& config,
                                                                   MonitoredNode node);

/// Returns the Prometheus text format, version 0.0.4.
std::string format_metrics(const Metrics& metrics);

}  // namespace cuckoo::node
