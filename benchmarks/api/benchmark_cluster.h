#pragma once

#include <mutex>

#include "app/local_cluster/local_cluster.h"
#include "client/api_client/api_client.h"
#include "platform/etcd/client.h"
#include "platform/event_loop.h"

namespace cuckoo::benchmarks {

[[noreturn]] void throw_error(const Error& error);

template <typename T>
T get_or_throw(Result<T> result) {
  if (!result) throw_error(result.error());
  return std::move(*result);
}

/// As a session waits after a transient error, and as Retry-After asks after a refusal. Empty for a
/// permanent error.
std::optional<Duration> get_retry_delay(ErrorCode code);

/// Clients of a cluster's API and of its etcd, on one event loop.
struct ClusterClients {
  void connect_clients(const config::ClientConfig& api, const config::NodeConfig& node);
  /// Each client starts at a random coordinator.
  api_client::ApiClient create_client();

  config::ClientConfig client_config;
  config::NodeConfig node_config{config::Role::kCoordinator};
  platform::EventLoop loop;
  SecureRandom random;
  std::unique_ptr<http::Client> http_client;
  std::unique_ptr<etcd::Client> etcd_client;
};

struct BenchmarkClusterOptions {
  std::filesystem::path data_directory;
  size_t mixer_count = 3;
  /// The mixers admit this many seats, whatever their speed.
  uint32_t seat_count = 0;
  /// The mixers share this many of the allowed cores, and the other processes share the rest.
  /// 0: one per mix thread, up to two thirds of them.
  size_t mixer_core_count = 0;
  size_t mixer_thread_count = 1;
  size_t coordinator_count = 3;
  size_t store_count = 3;
  /// 0: any free ports.
  uint16_t base_port = 0;
};

/// Real etcd, coordinator, mixer and store processes, and clients of them.
struct BenchmarkCluster : ClusterClients {
  /// Returns once the cluster is ready. The mixers keep members who send no packets.
  explicit BenchmarkCluster(const BenchmarkClusterOptions& options);

  /// Kills the leader, or else a follower, without warning. Returns its id.
  std::string kill_etcd_member(bool is_leader);
  void restart_etcd_members();

  local_cluster::LocalCluster processes;
  std::vector<std::string> etcd_metrics_origins;
  /// Those without a mixer, if there are any.
  std::vector<int> other_cores;
};

/// Latencies and failures, by operation. Thread-safe.
class LatencyTable {
 public:
  explicit LatencyTable(const Scheduler& scheduler) : scheduler_(scheduler) {}

  template <typename T>
  Future<Result<T>> time_call(const char* operation, Future<Result<T>> reply) {
    const Time start_time = scheduler_.now();
    Result<T> result = co_await reply;
    add_sample(operation, scheduler_.now() - start_time, result ? Status() : result.error());
    co_return std::move(result);
  }

  void add_sample(const std::string& operation, Duration latency, const Status& status = {});
  /// Prints the samples since the last call, and returns the number of failures among them.
  size_t print_and_reset(const std::string& title);
  /// Prints together what print_and_reset() has printed since the last call.
  void print_totals(const std::string& title);

 private:
  struct Row {
    std::vector<Duration> latencies;
    size_t failure_count = 0;
    std::string last_error;
  };

  /// Returns the number of failures.
  static size_t print_rows(const std::string& title, Duration elapsed,
                           std::map<std::string, Row>& rows);

  const Scheduler& scheduler_;
  Time start_time_ = scheduler_.now();
  Time totals_start_time_ = start_time_;
  std::map<std::string, Row> total_rows_;
  std::mutex mutex_;
  std::map<std::string, Row> rows_;
};

}  // namespace cuckoo::benchmarks
