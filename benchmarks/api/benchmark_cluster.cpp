#include "benchmarks/api/benchmark_cluster.h"

#include <fmt/core.h>

#include <algorithm>

#include "app/config/etcd_connection.h"
#include "platform/http_client.h"
#include "platform/server/scheduling.h"
#include "platform/tcp.h"

namespace cuckoo::benchmarks {

void throw_error(const Error& error) { throw std::runtime_error(error.message); }

BenchmarkCluster::BenchmarkCluster(const std::filesystem::path& data_directory, size_t mixer_count,
                                   uint32_t seat_count)
    : processes({data_directory, CUCKOO_PROGRAM, mixer_count}) {
  // As in deploy/config/etcd.env.
  setenv("GOGC", "2000", 0);
  setenv("GOMEMLIMIT", "4GiB", 0);
  setenv("GOMAXPROCS", "4", 0);
  platform::raise_open_file_limit();
  get_or_throw(processes.plan_nodes());
  for (local_cluster::LocalCluster::Node& node : processes.get_nodes()) {
    node.config.thread_seat_limit = 2 * seat_count / mixer_count;  // Covers the failover reserve.
    node.config.extra_silence_timeout_s = 24h / 1s;
  }
  // A mixer's control thread has a low priority, so the other roles get cores of their own.
  const std::vector<int> cores = platform::get_allowed_cores();
  const auto middle = cores.begin() + std::min(cores.size() * 2 / 3, mixer_count);
  for (local_cluster::ManagedProcess* process : processes.get_processes()) {
    process->cores = process->id.starts_with("mixer") ? std::vector(cores.begin(), middle)
                                                      : std::vector(middle, cores.end());
  }
  get_or_throw(processes.start_nodes());
  get_or_throw(processes.wait_until_ready());
  get_or_throw(
      config::save_client_config(data_directory / "client.toml", processes.get_client_config()));
  connect_clients(processes.get_client_config(), processes.get_etcd().create_node_config());
}

void ClusterClients::connect_clients(const config::ClientConfig& api,
                                     const config::NodeConfig& node) {
  client_config = api;
  node_config = node;
  http_client = get_or_throw(platform::create_http_client(loop, api.ca_file));
  etcd_client = std::make_unique<etcd::Client>(loop, platform::create_tcp_connector(loop),
                                               get_or_throw(create_etcd_tls_context(node)),
                                               node.etcd_endpoints);
}

api_client::ApiClient ClusterClients::create_client() {
  return {loop, random, *http_client, client_config.coordinators, client_config.api_key};
}

void LatencyTable::add_sample(const std::string& operation, Duration latency,
                              const Status& status) {
  const std::lock_guard lock(mutex_);
  Row& row = rows_[operation];
  row.latencies.push_back(latency);
  if (status) return;
  ++row.failure_count;
  row.last_error = status.error().message;
}

size_t LatencyTable::print_and_reset(const std::string& title) {
  std::unique_lock lock(mutex_);
  std::map<std::string, Row> rows = std::exchange(rows_, {});
  lock.unlock();
  const Time now = scheduler_.now();
  const double elapsed_s = to_seconds(now - std::exchange(start_time_, now));
  fmt::print("\n{} ({:.1f} s)\n{:32}{:>9}{:>9}{:>10}{:>10}{:>10}{:>8}\n", title, elapsed_s,
             "operation", "count", "per s", "p50 ms", "p99 ms", "max ms", "failed");
  size_t failure_count = 0;
  for (auto& [operation, row] : rows) {
    std::vector<Duration>& latencies = row.latencies;
    std::ranges::sort(latencies);
    const size_t count = latencies.size();
    fmt::print("{:32}{:9}{:9.1f}{:10.1f}{:10.1f}{:10.1f}{:8} {}\n", operation, count,
               count / elapsed_s, to_milliseconds(latencies[count / 2]),
               to_milliseconds(latencies[count * 99 / 100]), to_milliseconds(latencies.back()),
               row.failure_count, row.last_error);
    failure_count += row.failure_count;
  }
  std::ignore = std::fflush(stdout);
  return failure_count;
}

}  // namespace cuckoo::benchmarks
