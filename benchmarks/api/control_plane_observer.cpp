#include "benchmarks/api/control_plane_observer.h"

#include <fmt/core.h>
#include <unistd.h>

#include <sstream>
#include <unordered_set>

#include "protocol/api/target.h"

namespace cuckoo::benchmarks {
namespace {

using Sample = ControlPlaneObserver::Sample;

/// Returns the samples without labels of a Prometheus text page.
std::map<std::string, double> parse_metrics(const std::string& page) {
  std::map<std::string, double> metrics;
  std::istringstream lines(page);
  for (std::string line; std::getline(lines, line);) {
    const size_t size = line.find(' ');
    if (const auto value = api::parse_number<double>(line.substr(size + 1)))
      metrics[line.substr(0, size)] = *value;
  }
  return metrics;
}

/// Uses a member that ran throughout, because a restart resets the counters.
void print_etcd_writes(const Sample& first, const Sample& last) {
  for (const auto& [origin, metrics] : last.etcd_metrics) {
    const auto earlier = first.etcd_metrics.find(origin);
    if (earlier == first.etcd_metrics.end()) continue;
    const auto get_increase = [&, &metrics = metrics](const char* name) {
      return metrics.at(name) - earlier->second.at(name);
    };
    if (get_increase("process_start_time_seconds") != 0) continue;
    const double put_count = get_increase("etcd_mvcc_put_total");
    const double put_bytes = get_increase("etcd_debugging_mvcc_total_put_size_in_bytes");
    const double proposal_count = get_increase("etcd_server_proposals_committed_total");
    const double elapsed_s = to_seconds(last.time - first.time);
    fmt::print("etcd: {:.0f} puts/s, {:.1f} MB/s, {:.0f} proposals/s, file {:.0f} MB",
               put_count / elapsed_s, put_bytes / 1e6 / elapsed_s, proposal_count / elapsed_s,
               metrics.at("etcd_mvcc_db_total_size_in_bytes") / 1e6);
    fmt::print(", heap {:.0f} MB, {:.0f} collections",
               metrics.at("go_memstats_heap_inuse_bytes") / 1e6,
               get_increase("go_gc_duration_seconds_count"));
    if (const uint64_t take_count = last.finished_take_count - first.finished_take_count) {
      fmt::print("; per finished take {:.1f} puts, {:.1f} kB", put_count / take_count,
                 put_bytes / 1e3 / take_count);
    }
    fmt::print("\n");
    return;
  }
}

}  // namespace

ControlPlaneObserver::ControlPlaneObserver(ClusterClients& clients, LatencyTable& latencies,
                                           TakeTracker& takes, BenchmarkCluster* cluster)
    : clients_(clients), latencies_(latencies), takes_(takes), cluster_(cluster) {
  follow_events();
  poll_console_routes();
}

Sample ControlPlaneObserver::take_sample() {
  Sample sample{clients_.loop.now(), finished_take_count_};
  sample.usages["generator"] = platform::measure_process_usage(getpid());
  if (cluster_ == nullptr) return sample;
  for (local_cluster::ManagedProcess* process : cluster_->processes.get_processes()) {
    if (process->child && !process->is_running())
      throw_error({ErrorCode::kInternal, process->describe_exit()});
    const platform::ProcessUsage usage = process->measure_usage();
    platform::ProcessUsage& total = sample.usages[process->id.substr(0, process->id.find('-'))];
    total.cpu_time += usage.cpu_time;
    total.memory_bytes += usage.memory_bytes;
  }
  for (const std::string& origin : cluster_->etcd_metrics_origins) {
    const auto response = clients_.loop.run_until_ready(
        clients_.http_client->send_request(origin, {.target = "/metrics"}, 1s));
    if (response && response->status == 200)
      sample.etcd_metrics[origin] = parse_metrics(response->body);
  }
  return sample;
}

void ControlPlaneObserver::print_report(const Sample& first, const Sample& last) {
  const TakeTracker::Backlog backlog = takes_.get_backlog(clients_.loop.now());
  fmt::print("cluster: {} rooms, {} members; {} stopped takes unfinished, the oldest {:.1f} s\n",
             status_.room_count(), status_.member_count(), backlog.take_count,
             to_seconds(backlog.max_age));
  print_etcd_writes(first, last);
  for (const auto& [role, usage] : last.usages) {
    const platform::ProcessUsage& earlier = first.usages.at(role);
    fmt::print("{}: {:.2f} cores, {} to {} MB; ", role,
               to_seconds(usage.cpu_time - earlier.cpu_time) / to_seconds(last.time - first.time),
               earlier.memory_bytes / 1'000'000, usage.memory_bytes / 1'000'000);
  }
  fmt::print("each summed over its processes\n");
  std::ignore = std::fflush(stdout);
}

Detached ControlPlaneObserver::follow_events() {
  api_client::ApiClient backend = clients_.create_client();
  std::unordered_set<std::string> stopped_take_ids;
  for (std::string cursor;;) {
    const auto page = co_await latencies_.time_call("list events", backend.list_events(cursor, 0));
    if (!page || page->events_size() < 1000) co_await clients_.loop.sleep_for(50ms);
    if (page.has_error(ErrorCode::kConflict)) cursor.clear();
    if (!page) continue;
    cursor = page->cursor();
    for (const api::Event& event : page->events()) {
      if (event.type() == api::EVENT_TAKE_STOPPED) stopped_take_ids.insert(event.take_id());
      if (event.type() != api::EVENT_TAKE_FINISHED) continue;
      ++finished_take_count_;
      takes_.record_finish(get_or_throw(parse_take_id(event.take_id())), clients_.loop.now());
      if (stopped_take_ids.erase(event.take_id()) != 0) continue;
      latencies_.add_sample("event order", {},
                            Error{ErrorCode::kDataLoss, "the feed dropped or repeated an event"});
    }
  }
}

Detached ControlPlaneObserver::poll_console_routes() {
  const config::ClientConfig& config = clients_.client_config;
  const api_client::CoordinatorPool pool(clients_.loop, *clients_.http_client, config.coordinators,
                                         config.api_key, 0);
  api_client::ApiClient client = clients_.create_client();
  const http::Request list_request{.target = "/v1/rooms?primary=mixer-0"};
  for (;;) {
    co_await clients_.loop.sleep_for(1s);
    const auto status = co_await latencies_.time_call("status", client.get_status());
    if (status) status_ = *status;
    const auto page =
        co_await latencies_.time_call("list 100 rooms", pool.call_api<api::RoomPage>(list_request));
    if (!page) continue;
    // A stopped room could close before it is read.
    const auto room = std::ranges::find(page->rooms(), pb::PLAYBACK_PLAYING, &api::Room::playback);
    if (room != page->rooms().end())
      std::ignore = co_await latencies_.time_call("show room", client.get_room(room->room_id()));
  }
}

}  // namespace cuckoo::benchmarks
