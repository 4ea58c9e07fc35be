// Drives real etcd, coordinators, mixers and stores with the API calls of many rooms and no audio.
// docs/coordinator.md has the results.

#include <fmt/core.h>

#include <cmath>

#include "api/target.h"
#include "benchmarks/api/room_churn.h"

namespace cuckoo::benchmarks {
namespace {

/// The ramp-up slows as the rooms' own calls grow.
constexpr double kFirstRoomsPerSecond = 330;
constexpr double kLastRoomsPerSecond = 100;
constexpr Duration kReportInterval = 30s;

/// Prints etcd's size and write rate, and each role's CPU use since the last call and memory.
class ResourceReporter {
 public:
  explicit ResourceReporter(BenchmarkCluster& cluster) : cluster_(cluster) {}

  void print_report() {
    const auto status =
        get_or_throw(cluster_.loop.run_until_ready(cluster_.etcd_client->get_member_status(
            cluster_.processes.get_etcd().create_node_config().etcd_endpoints.front())));
    const Time now = cluster_.loop.now();
    const double elapsed_s = to_seconds(now - std::exchange(last_time_, now));
    const int64_t revision = status.header().revision();
    fmt::print("etcd: {:.0f} writes/s, file {:.0f} MB, in use {:.0f} MB\n",
               (revision - std::exchange(last_revision_, revision)) / elapsed_s,
               status.database_bytes() / 1e6, status.used_database_bytes() / 1e6);

    std::map<std::string, server_runtime::ProcessUsage> usages;
    for (local_cluster::ManagedProcess* process : cluster_.processes.get_processes()) {
      if (!process->is_running()) throw_error({ErrorCode::kInternal, process->describe_exit()});
      const server_runtime::ProcessUsage usage = process->measure_usage();
      server_runtime::ProcessUsage& total = usages[process->id.substr(0, process->id.find('-'))];
      total.cpu_time += usage.cpu_time;
      total.memory_bytes += usage.memory_bytes;
    }
    for (const auto& [role, usage] : usages) {
      fmt::print("{}: {:.2f} cores, {} MB; ", role,
                 to_seconds(usage.cpu_time - last_usages_[role].cpu_time) / elapsed_s,
                 usage.memory_bytes / 1'000'000);
    }
    fmt::print("each summed over its processes\n");
    last_usages_ = usages;
  }

 private:
  BenchmarkCluster& cluster_;
  Time last_time_ = cluster_.loop.now();
  int64_t last_revision_ = 0;
  std::map<std::string, server_runtime::ProcessUsage> last_usages_;
};

/// Makes the calls of an open console.
Detached poll_console_routes(BenchmarkCluster& cluster, LatencyTable& latencies) {
  const config::ClientConfig& config = cluster.processes.get_client_config();
  const api_client::CoordinatorPool pool(cluster.loop, *cluster.http_client, config.coordinators,
                                         config.api_key, 0);
  api_client::ApiClient client = cluster.create_client();
  const http::Request list_request{.target = "/v1/rooms?primary=mixer-0"};
  for (;;) {
    co_await cluster.loop.sleep_for(1s);
    std::ignore = co_await latencies.time_call("status", client.get_status());
    const auto page =
        co_await latencies.time_call("list 100 rooms", pool.call_api<api::RoomPage>(list_request));
    if (!page) continue;
    // A stopped room could close before it is read.
    const auto room = std::ranges::find(page->rooms(), pb::PLAYBACK_PLAYING, &api::Room::playback);
    if (room != page->rooms().end())
      std::ignore = co_await latencies.time_call("show room", client.get_room(room->room_id()));
  }
}

size_t run_churn(const char* data_directory, uint32_t room_count, double speedup,
                 Duration duration) {
  // As few mixers as can carry the rooms and their calls: each also costs heartbeats.
  const auto mixer_count =
      static_cast<size_t>(std::max({3.0, room_count / 2000.0, room_count * speedup / 10'000}));
  BenchmarkCluster cluster(data_directory, mixer_count, 4 * room_count + 1000);
  LatencyTable latencies(cluster.loop);
  ResourceReporter resources(cluster);
  RoomChurn churn(cluster, latencies, speedup);
  poll_console_routes(cluster, latencies);
  Duration ramp_duration{};
  for (uint32_t index = 0; index < room_count; ++index) {
    cluster.loop.schedule_after(ramp_duration, [&churn] { churn.add_room(); });
    ramp_duration += from_seconds(
        1 / std::lerp(kFirstRoomsPerSecond, kLastRoomsPerSecond, 1.0 * index / room_count));
  }
  size_t failure_count = 0;
  for (const auto& [phase, phase_duration] :
       {std::pair("ramp-up", ramp_duration), {"steady", duration}}) {
    for (Duration elapsed{}; elapsed < phase_duration; elapsed += kReportInterval) {
      cluster.loop.run_until_ready(
          cluster.loop.sleep_for(std::min(kReportInterval, phase_duration - elapsed)));
      failure_count += latencies.print_and_reset(fmt::format("{} from {} s", phase, elapsed / 1s));
      resources.print_report();
    }
  }
  const auto status =
      get_or_throw(cluster.loop.run_until_ready(cluster.create_client().get_status()));
  fmt::print("\n{} rooms, {} members, {} failed calls\n", status.room_count(),
             status.member_count(), failure_count);
  return failure_count;
}

}  // namespace
}  // namespace cuckoo::benchmarks

int main(int argument_count, char** arguments) {
  using namespace cuckoo;
  if (argument_count == 5 && !std::filesystem::exists(arguments[1])) {
    const auto room_count = api::parse_number<uint32_t>(arguments[2]);
    const auto speedup = api::parse_number<double>(arguments[3]);
    const auto duration_s = api::parse_number<uint32_t>(arguments[4]);
    if (room_count && speedup > 0 && duration_s) {
      return benchmarks::run_churn(arguments[1], *room_count, *speedup, *duration_s * 1s) == 0 ? 0
                                                                                               : 1;
    }
  }
  fmt::print(stderr, "usage: {} NEW_DATA_DIRECTORY ROOM_COUNT SPEEDUP DURATION_S\n", arguments[0]);
  return 2;
}
