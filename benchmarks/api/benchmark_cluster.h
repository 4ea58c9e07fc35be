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

/// Real etcd, coordinator, mixer and store processes, and clients of them.
struct BenchmarkCluster : ClusterClients {
  /// Returns once the cluster is ready. The mixers admit `seat_count` seats, whatever their speed,
  /// and keep members who send no packets.
  BenchmarkCluster(const std::filesystem::path& data_directory, size_t mixer_count,
                   uint32_t seat_count);

  local_cluster::LocalCluster processes;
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

 private:
  struct Row {
    std::vector<Duration> latencies;
    size_t failure_count = 0;
    std::string last_error;
  };

  const Scheduler& scheduler_;
  Time start_time_ = scheduler_.now();
  std::mutex mutex_;
  std::map<std::string, Row> rows_;
};

}  // namespace cuckoo::benchmarks
