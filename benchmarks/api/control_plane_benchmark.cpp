// Drives real etcd, coordinators, mixers and stores with the API calls and settlements of many
// rooms, and no audio. See docs/scale.md.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <random>
#include <thread>

#include "benchmarks/api/control_plane_observer.h"
#include "benchmarks/api/room_churn.h"
#include "platform/server/scheduling.h"

namespace cuckoo::benchmarks {
namespace {

constexpr const char* kPhaseHelp =
    R"(SPEEDUP:SECONDS[:ACTION...]. The rooms arrive during the first.
Actions happen at the phase's start, and those on rooms are spread over 10 s:
open=N: N more rooms open and play
stop=N: N rooms stop their song, and stay open
start: those rooms start their next song
visit=N: throughout the phase, N more rooms a second open, sing for 2 s and close
kill-etcd-follower, kill-etcd-leader, restart-etcd)";

/// With a margin for an overload.
constexpr Duration kVisitDuration = 5s;
constexpr double kSongSeconds = 210;

struct Workload {
  uint32_t room_count = 0;
  std::vector<Phase> phases;
  uint32_t report_interval_s = 10;

  [[nodiscard]] uint32_t get_max_room_count() const {
    uint32_t count = room_count;
    for (const Phase& phase : phases)
      count += phase.opened_room_count + phase.visit_rate * kVisitDuration / 1s;
    return count;
  }
  /// Returns the number of rooms that would make the busiest phase's calls without a speedup.
  [[nodiscard]] double get_equivalent_room_count() const {
    return get_max_room_count() * std::ranges::max(phases, {}, &Phase::speedup).speedup +
           std::ranges::max(phases, {}, &Phase::visit_rate).visit_rate * kSongSeconds;
  }
  /// The same for the stops and settlements of the largest burst.
  [[nodiscard]] double get_burst_room_count() const {
    return std::ranges::max(phases, {}, &Phase::stopped_room_count).stopped_room_count *
           kSongSeconds / to_seconds(kBurstDuration);
  }
};

/// Runs every `thread_count`th room until the last phase ends.
void generate_load(const ClusterClients& cluster, LatencyTable& latencies, TakeTracker& takes,
                   const Workload& workload, size_t thread_index, size_t thread_count) {
  ClusterClients clients;
  clients.connect_clients(cluster.client_config, cluster.node_config);
  RoomChurn churn(clients, latencies, takes, workload.phases);
  uint32_t room_index = 0;
  const auto schedule_rooms = [&](uint32_t room_count, Time start_time, Duration duration) {
    for (const uint32_t end_index = room_index + room_count; room_index < end_index; ++room_index) {
      if (room_index % thread_count != thread_index) continue;
      clients.loop.schedule_at(
          start_time + from_seconds(to_seconds(duration) * clients.random.draw_fraction()),
          [&churn, room_index] { churn.add_room(room_index); });
    }
  };
  const Phase& ramp = workload.phases.front();
  schedule_rooms(workload.room_count, ramp.start_time, ramp.end_time - ramp.start_time);
  for (const Phase& phase : workload.phases) {
    schedule_rooms(phase.opened_room_count, phase.start_time, kBurstDuration);
    if (phase.visit_rate == 0) continue;
    std::exponential_distribution gap_s(static_cast<double>(phase.visit_rate) / thread_count);
    for (Time time = phase.start_time; time < phase.end_time;
         time += from_seconds(gap_s(clients.random)))
      clients.loop.schedule_at(time, [&churn] { churn.add_visiting_room(); });
  }
  clients.loop.run_until_ready(
      clients.loop.sleep_for(workload.phases.back().end_time - clients.loop.now()));
}

void perform_etcd_action(BenchmarkCluster& cluster, EtcdAction action) {
  if (action == EtcdAction::kRestartMembers) return cluster.restart_etcd_members();
  fmt::print("\nkilled {}\n", cluster.kill_etcd_member(action == EtcdAction::kKillLeader));
}

/// Returns the number of failed calls. `cluster` is null if it was already running.
size_t run_workload(ClusterClients& clients, BenchmarkCluster* cluster, Workload workload) {
  LatencyTable latencies(clients.loop);
  TakeTracker takes(latencies);
  ControlPlaneObserver observer(clients, latencies, takes, cluster);
  ControlPlaneObserver::Sample sample = observer.take_sample();
  const Time start_time = clients.loop.now();
  for (Phase& phase : workload.phases) {
    phase.start_time += start_time.time_since_epoch();
    phase.end_time += start_time.time_since_epoch();
  }
  // A thread that is saturated delays the settlements, and its timeouts look like the cluster's.
  const double room_count = workload.get_equivalent_room_count() + workload.get_burst_room_count();
  std::vector<std::jthread> threads(std::min(platform::get_allowed_cores().size(),
                                             static_cast<size_t>(std::ceil(room_count / 10'000))));
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread(generate_load, std::cref(clients), std::ref(latencies),
                                  std::ref(takes), std::cref(workload), index, threads.size());
  }
  size_t failure_count = 0;
  for (const Phase& phase : workload.phases) {
    for (const EtcdAction action : phase.etcd_actions) perform_etcd_action(*cluster, action);
    const ControlPlaneObserver::Sample phase_sample = sample;
    for (Time report_time = phase.start_time; report_time < phase.end_time;) {
      const std::string title =
          fmt::format("{} from {} s", phase.text, (report_time - start_time) / 1s);
      report_time = std::min(report_time + workload.report_interval_s * 1s, phase.end_time);
      clients.loop.run_until_ready(clients.loop.sleep_for(report_time - clients.loop.now()));
      failure_count += latencies.print_and_reset(title);
      const ControlPlaneObserver::Sample earlier = std::exchange(sample, observer.take_sample());
      observer.print_report(earlier, sample);
    }
    latencies.print_totals("TOTAL of " + phase.text);
    observer.print_report(phase_sample, sample);
  }
  fmt::print("\n{} failed calls\n", failure_count);
  return failure_count;
}

size_t run_on_local_cluster(BenchmarkClusterOptions options, const Workload& workload) {
  // As few mixers as can carry the rooms and their calls: each also costs heartbeats.
  if (options.mixer_count == 0) {
    options.mixer_count =
        static_cast<size_t>(std::max({3.0, workload.get_max_room_count() / 2000.0,
                                      workload.get_equivalent_room_count() / 20'000}));
  }
  options.seat_count = 4 * workload.get_max_room_count() + 1000;
  BenchmarkCluster cluster(options);
  platform::pin_thread(cluster.other_cores);
  return run_workload(cluster, &cluster, workload);
}

size_t run_on_running_cluster(const std::filesystem::path& directory, const Workload& workload) {
  for (const Phase& phase : workload.phases) {
    if (phase.etcd_actions.empty()) continue;
    throw_error({ErrorCode::kInvalidArgument,
                 fmt::format("phase \"{}\" needs a local cluster, but {} exists", phase.text,
                             directory.string())});
  }
  platform::raise_open_file_limit();
  config::NodeConfig node_config(config::Role::kCoordinator);
  get_or_throw(config::load_settings(directory / "etcd.toml", bind_etcd_settings(node_config)));
  ClusterClients clients;
  clients.connect_clients(get_or_throw(config::load_client_config(directory / "client.toml")),
                          node_config);
  return run_workload(clients, nullptr, workload);
}

}  // namespace
}  // namespace cuckoo::benchmarks

int main(int argument_count, char** arguments) try {
  using namespace cuckoo::benchmarks;
  BenchmarkClusterOptions options{.mixer_count = 0};
  Workload workload;
  std::vector<std::string> phase_texts;
  CLI::App app("Measures the control plane. 40,000 rooms at speedup 1 are the peak.");
  app.add_option("directory", options.data_directory,
                 "If it does not exist, a local cluster starts in it. Otherwise it describes a "
                 "running cluster by client.toml, and by etcd.toml with a node's etcd_* settings")
      ->required();
  app.add_option("room_count", workload.room_count)->required()->check(CLI::PositiveNumber);
  app.add_option("phases", phase_texts, kPhaseHelp)->required();
  app.add_option("--mixers", options.mixer_count, "Default: one per 2,000 rooms, and at least 3");
  app.add_option("--mixer-threads", options.mixer_thread_count)->check(CLI::PositiveNumber);
  app.add_option("--coordinators", options.coordinator_count)->check(CLI::PositiveNumber);
  app.add_option("--stores", options.store_count)->check(CLI::PositiveNumber);
  app.add_option("--mixer-cores", options.mixer_core_count,
                 "The allowed cores that the mixers share. Other processes share the rest");
  app.add_option("--base-port", options.base_port, "Default: any free ports");
  app.add_option("--report-interval", workload.report_interval_s, "In seconds")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);
  workload.phases = get_or_throw(parse_phases(phase_texts));
  const size_t failure_count = std::filesystem::exists(options.data_directory)
                                   ? run_on_running_cluster(options.data_directory, workload)
                                   : run_on_local_cluster(options, workload);
  return failure_count == 0 ? 0 : 1;
} catch (const std::runtime_error& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 2;
}
