// Drives real etcd, coordinators, mixers and stores with the API calls of many rooms and no audio.
// docs/coordinator.md has the results.

#include <fmt/core.h>

#include <cmath>
#include <thread>

#include "benchmarks/api/control_plane_observer.h"
#include "benchmarks/api/room_churn.h"
#include "platform/server/scheduling.h"
#include "protocol/api/target.h"

namespace cuckoo::benchmarks {
namespace {

constexpr Duration kReportInterval = 60s;
constexpr const char* kUsage = R"(usage: {} DIRECTORY ROOM_COUNT SPEEDUP:SECONDS...
Each SPEEDUP:SECONDS is one phase. The rooms arrive during the first.
If DIRECTORY does not exist, a local cluster starts in it. Otherwise it describes a running cluster
by client.toml, and by etcd.toml with a node's etcd_* settings.
)";

struct Workload {
  uint32_t room_count = 0;
  /// End times count from Time().
  std::vector<Phase> phases;

  /// Returns the number of rooms that would make the busiest phase's calls without a speedup.
  [[nodiscard]] double get_equivalent_room_count() const {
    return room_count * std::ranges::max(phases, {}, &Phase::speedup).speedup;
  }
};

std::optional<Workload> parse_workload(std::span<char*> arguments) {
  Workload workload{api::parse_number<uint32_t>(arguments.front()).value_or(0)};
  Time end_time;
  for (const std::string_view text : arguments.subspan(1)) {
    const size_t size = text.find(':');
    const double speedup = api::parse_number<double>(text.substr(0, size)).value_or(0);
    const auto duration_s = api::parse_number<uint32_t>(text.substr(size + 1));
    if (size == std::string_view::npos || !(speedup > 0) || !duration_s) return std::nullopt;
    workload.phases.push_back({speedup, end_time += *duration_s * 1s});
  }
  return workload.room_count == 0 ? std::nullopt : std::optional(workload);
}

/// Runs one thread's share of the rooms until the last phase ends.
void generate_load(const ClusterClients& cluster, LatencyTable& latencies, size_t room_count,
                   const std::vector<Phase>& phases) {
  ClusterClients clients;
  clients.connect_clients(cluster.client_config, cluster.node_config);
  RoomChurn churn(clients, latencies, phases);
  const double ramp_s = to_seconds(phases.front().end_time - clients.loop.now());
  for (size_t index = 0; index < room_count; ++index) {
    clients.loop.schedule_after(from_seconds(ramp_s * clients.random.draw_fraction()),
                                [&churn] { churn.add_room(); });
  }
  clients.loop.run_until_ready(clients.loop.sleep_for(phases.back().end_time - clients.loop.now()));
}

/// Returns the number of failed calls.
size_t run_workload(ClusterClients& clients, std::vector<local_cluster::ManagedProcess*> processes,
                    Workload workload) {
  LatencyTable latencies(clients.loop);
  ControlPlaneObserver observer(clients, latencies, std::move(processes));
  const Time start_time = clients.loop.now();
  for (Phase& phase : workload.phases) phase.end_time += start_time.time_since_epoch();
  std::vector<std::jthread> threads(
      std::min(platform::get_allowed_cores().size(),
               static_cast<size_t>(std::ceil(workload.get_equivalent_room_count() / 100'000))));
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread(generate_load, std::cref(clients), std::ref(latencies),
                                  (workload.room_count + index) / threads.size(), workload.phases);
  }
  size_t failure_count = 0;
  Time report_time = start_time;
  for (const Phase& phase : workload.phases) {
    while (report_time < phase.end_time) {
      const std::string title =
          fmt::format("speedup {} from {} s", phase.speedup, (report_time - start_time) / 1s);
      report_time = std::min(report_time + kReportInterval, phase.end_time);
      clients.loop.run_until_ready(clients.loop.sleep_for(report_time - clients.loop.now()));
      failure_count += latencies.print_and_reset(title);
      observer.print_report();
    }
  }
  fmt::print("\n{} failed calls\n", failure_count);
  return failure_count;
}

size_t run_on_local_cluster(const std::filesystem::path& directory, const Workload& workload) {
  // As few mixers as can carry the rooms and their calls: each also costs heartbeats.
  const auto mixer_count = static_cast<size_t>(
      std::max({3.0, workload.room_count / 2000.0, workload.get_equivalent_room_count() / 20'000}));
  BenchmarkCluster cluster(directory, mixer_count, 4 * workload.room_count + 1000);
  return run_workload(cluster, cluster.processes.get_processes(), workload);
}

size_t run_on_running_cluster(const std::filesystem::path& directory, const Workload& workload) {
  platform::raise_open_file_limit();
  config::NodeConfig node_config(config::Role::kCoordinator);
  get_or_throw(config::load_settings(directory / "etcd.toml", bind_etcd_settings(node_config)));
  ClusterClients clients;
  clients.connect_clients(get_or_throw(config::load_client_config(directory / "client.toml")),
                          node_config);
  return run_workload(clients, {}, workload);
}

}  // namespace
}  // namespace cuckoo::benchmarks

int main(int argument_count, char** arguments) try {
  using namespace cuckoo::benchmarks;
  const auto workload = argument_count < 4
                            ? std::nullopt
                            : parse_workload({arguments + 2, arguments + argument_count});
  if (!workload) {
    fmt::print(stderr, kUsage, arguments[0]);
    return 2;
  }
  const size_t failure_count = std::filesystem::exists(arguments[1])
                                   ? run_on_running_cluster(arguments[1], *workload)
                                   : run_on_local_cluster(arguments[1], *workload);
  return failure_count == 0 ? 0 : 1;
} catch (const std::runtime_error& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 2;
}
