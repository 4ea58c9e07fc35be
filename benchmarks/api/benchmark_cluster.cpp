#include "benchmarks/api/benchmark_cluster.h"

#include <fmt/core.h>

#include <algorithm>

#include "app/config/etcd_connection.h"
#include "platform/http_client.h"
#include "platform/server/child_process.h"
#include "platform/server/scheduling.h"
#include "platform/tcp.h"

namespace cuckoo::benchmarks {

void throw_error(const Error& error) { throw std::runtime_error(error.message); }

std::optional<Duration> get_retry_delay(ErrorCode code) {
  if (code == ErrorCode::kUnavailable || code == ErrorCode::kUnknownOutcome) return 200ms;
  if (code == ErrorCode::kRateLimited || code == ErrorCode::kNoCapacity) return 1s;
  return std::nullopt;
}

BenchmarkCluster::BenchmarkCluster(const BenchmarkClusterOptions& options)
    : processes({.data_directory = options.data_directory,
                 .node_program = platform::get_program_path().parent_path() / "cuckoo",
                 .mixer_count = options.mixer_count,
                 .store_count = options.store_count,
                 .coordinator_count = options.coordinator_count,
                 .mixer_thread_count = options.mixer_thread_count,
                 .base_port = options.base_port}) {
  const size_t thread_count = options.mixer_count * options.mixer_thread_count;
  // As in deploy/config/etcd.env.
  setenv("GOGC", "2000", 0);
  setenv("GOMEMLIMIT", "4GiB", 0);
  setenv("GOMAXPROCS", "4", 0);
  platform::raise_open_file_limit();
  get_or_throw(processes.plan_nodes());
  for (local_cluster::LocalCluster::Node& node : processes.get_nodes()) {
    node.config.thread_seat_limit = 2 * options.seat_count / thread_count;  // Covers the reserve.
    node.config.extra_silence_timeout_s = 24h / 1s;
  }
  // A mixer's control thread has a low priority, so the other roles get cores of their own.
  const std::vector<int> cores = platform::get_allowed_cores();
  const size_t mixer_core_count = options.mixer_core_count != 0
                                      ? options.mixer_core_count
                                      : std::min(cores.size() * 2 / 3, thread_count);
  if (mixer_core_count >= cores.size()) {
    throw_error({ErrorCode::kInvalidArgument,
                 fmt::format("{} mixer cores leave none of the {} allowed cores to the other roles",
                             mixer_core_count, cores.size())});
  }
  const auto middle = cores.begin() + static_cast<int>(mixer_core_count);
  other_cores = {middle, cores.end()};
  for (local_cluster::ManagedProcess* process : processes.get_processes()) {
    process->cores =
        process->id.starts_with("mixer") ? std::vector(cores.begin(), middle) : other_cores;
  }
  for (local_cluster::LocalEtcd::Member& member : processes.get_etcd().get_members()) {
    const SocketAddress address = get_or_throw(processes.get_ports().allocate_ports(1));
    const std::string& origin =
        etcd_metrics_origins.emplace_back("http://" + format_socket_address(address));
    member.process.default_environment.push_back("ETCD_LISTEN_METRICS_URLS=" + origin);
  }
  get_or_throw(processes.start_nodes());
  get_or_throw(processes.wait_until_ready());
  get_or_throw(config::save_client_config(options.data_directory / "client.toml",
                                          processes.get_client_config()));
  connect_clients(processes.get_client_config(), processes.get_etcd().create_node_config());
}

std::string BenchmarkCluster::kill_etcd_member(bool is_leader) {
  auto& members = processes.get_etcd().get_members();
  for (size_t index = 0; index < members.size(); ++index) {
    if (!members[index].process.is_running()) continue;
    const auto status =
        loop.run_until_ready(etcd_client->get_member_status(node_config.etcd_endpoints[index]));
    if (!status || (status->leader_id() == status->header().member_id()) != is_leader) continue;
    members[index].process.kill();
    return members[index].process.id;
  }
  throw_error({ErrorCode::kUnavailable,
               fmt::format("no etcd {} answers", is_leader ? "leader" : "follower")});
}

void BenchmarkCluster::restart_etcd_members() {
  std::vector<local_cluster::LocalEtcd::Member*> members;
  for (local_cluster::LocalEtcd::Member& member : processes.get_etcd().get_members()) {
    if (!member.process.is_running()) members.push_back(&member);
  }
  get_or_throw(processes.get_etcd().start_members(members));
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
  for (const auto& [operation, row] : rows) {
    Row& total = total_rows_[operation];
    total.latencies.insert(total.latencies.end(), row.latencies.begin(), row.latencies.end());
    total.failure_count += row.failure_count;
    if (row.failure_count != 0) total.last_error = row.last_error;
  }
  const Time now = scheduler_.now();
  return print_rows(title, now - std::exchange(start_time_, now), rows);
}

void LatencyTable::print_totals(const std::string& title) {
  print_rows(title, start_time_ - std::exchange(totals_start_time_, start_time_), total_rows_);
  total_rows_.clear();
}

size_t LatencyTable::print_rows(const std::string& title, Duration elapsed,
                                std::map<std::string, Row>& rows) {
  const double elapsed_s = to_seconds(elapsed);
  fmt::print("\n{} ({:.1f} s)\n{:32}{:>9}{:>9}{:>10}{:>10}{:>10}{:>8}\n", title, elapsed_s,
             "operation", "count", "ok per s", "p50 ms", "p99 ms", "max ms", "failed");
  size_t failure_count = 0;
  for (auto& [operation, row] : rows) {
    std::vector<Duration>& latencies = row.latencies;
    std::ranges::sort(latencies);
    const size_t count = latencies.size();
    fmt::print("{:32}{:9}{:9.1f}{:10.1f}{:10.1f}{:10.1f}{:8} {}\n", operation, count,
               (count - row.failure_count) / elapsed_s, to_milliseconds(latencies[count / 2]),
               to_milliseconds(latencies[count * 99 / 100]), to_milliseconds(latencies.back()),
               row.failure_count, row.last_error);
    failure_count += row.failure_count;
  }
  std::ignore = std::fflush(stdout);
  return failure_count;
}

}  // namespace cuckoo::benchmarks
