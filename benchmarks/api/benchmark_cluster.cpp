#include "benchmarks/api/benchmark_cluster.h"

#include <fmt/core.h>

#include <algorithm>

#include "config/etcd_connection.h"
#include "runtime/http_client.h"
#include "runtime/tcp.h"
#include "server_runtime/scheduling.h"

namespace cuckoo::benchmarks {

void throw_error(const Error& error) { throw std::runtime_error(error.message); }

BenchmarkCluster::BenchmarkCluster(const std::filesystem::path& data_directory, size_t mixer_count,
                                   uint32_t seat_count)
    : processes({data_directory, CUCKOO_PROGRAM, mixer_count}) {
  setenv("GOGC", "400", 0);  // As in deploy/config/etcd.env.
  runtime::raise_open_file_limit();
  get_or_throw(processes.plan_nodes());
  for (local_cluster::LocalCluster::Node& node : processes.get_nodes()) {
    node.config.thread_seat_limit = 2 * seat_count / mixer_count;  // Covers the failover reserve.
    node.config.extra_silence_timeout_s = 24h / 1s;
  }
  // A mixer's control thread has a low priority, so the other roles get cores of their own.
  const std::vector<int> cores = server_runtime::get_allowed_cores();
  const auto middle = cores.begin() + std::min(cores.size() * 2 / 3, mixer_count);
  for (local_cluster::ManagedProcess* process : processes.get_processes()) {
    process->cores = process->id.starts_with("mixer") ? std::vector(cores.begin(), middle)
                                                      : std::vector(middle, cores.end());
  }
  get_or_throw(processes.start_nodes());
  get_or_throw(processes.wait_until_ready());
  get_or_throw(
      config::save_client_config(data_directory / "client.toml", processes.get_client_config()));
  http_client = get_or_throw(runtime::create_http_client(loop));
  const config::NodeConfig config = processes.get_etcd().create_node_config();
  etcd_client = std::make_unique<etcd::Client>(loop, runtime::create_tcp_connector(loop),
                                               get_or_throw(create_etcd_tls_context(config)),
                                               config.etcd_endpoints);
}

api_client::ApiClient BenchmarkCluster::create_client() {
  const config::ClientConfig& config = processes.get_client_config();
  return {loop, random, *http_client, config.coordinators, config.api_key};
}

void LatencyTable::add_sample(const std::string& operation, Duration latency) {
  rows_[operation].latencies.push_back(latency);
}

void LatencyTable::add_failure(const std::string& operation, const Error& error) {
  ++rows_[operation].failure_count;
  rows_[operation].last_error = error.message;
}

size_t LatencyTable::print_and_reset(const std::string& title) {
  const double elapsed_s = to_seconds(scheduler_.now() - start_time_);
  fmt::print("\n{} ({:.1f} s)\n{:32}{:>9}{:>9}{:>10}{:>10}{:>10}{:>8}\n", title, elapsed_s,
             "operation", "count", "per s", "p50 ms", "p99 ms", "max ms", "failed");
  size_t failure_count = 0;
  for (auto& [operation, row] : rows_) {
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
  rows_.clear();
  start_time_ = scheduler_.now();
  return failure_count;
}

}  // namespace cuckoo::benchmarks
