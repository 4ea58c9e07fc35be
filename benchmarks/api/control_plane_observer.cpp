#include "benchmarks/api/control_plane_observer.h"

#include <fmt/core.h>

#include <unordered_map>

namespace cuckoo::benchmarks {

ControlPlaneObserver::ControlPlaneObserver(ClusterClients& clients, LatencyTable& latencies,
                                           std::vector<local_cluster::ManagedProcess*> processes)
    : clients_(clients),
      latencies_(latencies),
      processes_(std::move(processes)),
      last_revision_(get_or_throw(read_etcd_status()).header().revision()) {
  follow_events();
  poll_console_routes();
}

Result<etcd::wire::StatusResponse> ControlPlaneObserver::read_etcd_status() {
  return clients_.loop.run_until_ready(
      clients_.etcd_client->get_member_status(clients_.node_config.etcd_endpoints.front()));
}

void ControlPlaneObserver::print_report() {
  fmt::print("cluster: {} rooms, {} members, {} takes finished\n", status_.room_count(),
             status_.member_count(), finished_take_count_);
  const Time now = clients_.loop.now();
  const double elapsed_s = to_seconds(now - std::exchange(last_time_, now));
  if (const auto status = read_etcd_status()) {
    const int64_t revision = status->header().revision();
    fmt::print("etcd: {:.0f} transactions/s, file {:.0f} MB, in use {:.0f} MB\n",
               (revision - std::exchange(last_revision_, revision)) / elapsed_s,
               status->database_bytes() / 1e6, status->used_database_bytes() / 1e6);
  } else {
    fmt::print("etcd: {}\n", status.error().message);
  }
  if (!processes_.empty()) print_process_usage(elapsed_s);
  std::ignore = std::fflush(stdout);
}

void ControlPlaneObserver::print_process_usage(double elapsed_s) {
  std::map<std::string, platform::ProcessUsage> usages;
  for (local_cluster::ManagedProcess* process : processes_) {
    if (!process->is_running()) throw_error({ErrorCode::kInternal, process->describe_exit()});
    const platform::ProcessUsage usage = process->measure_usage();
    platform::ProcessUsage& total = usages[process->id.substr(0, process->id.find('-'))];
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

Detached ControlPlaneObserver::follow_events() {
  api_client::ApiClient backend = clients_.create_client();
  std::unordered_map<std::string, Time> stop_times;
  for (std::string cursor;;) {
    const auto page = co_await latencies_.time_call("list events", backend.list_events(cursor, 0));
    if (!page || page->events_size() < 1000) co_await clients_.loop.sleep_for(50ms);
    if (page.has_error(ErrorCode::kConflict)) cursor.clear();
    if (!page) continue;
    cursor = page->cursor();
    const Time now = clients_.loop.now();
    for (const api::Event& event : page->events()) {
      if (event.type() == api::EVENT_TAKE_STOPPED) stop_times[event.take_id()] = now;
      if (event.type() != api::EVENT_TAKE_FINISHED) continue;
      ++finished_take_count_;
      const auto stop = stop_times.extract(event.take_id());
      latencies_.add_sample(
          "take finished, from its stop", stop ? now - stop.mapped() : Duration(),
          stop ? Status() : Error{ErrorCode::kDataLoss, "the feed dropped or repeated an event"});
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
