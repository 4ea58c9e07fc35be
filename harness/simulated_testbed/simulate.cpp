#include "harness/simulated_testbed/simulate.h"

namespace cuckoo::simulator {
namespace {

class SimulatedHost final : public load::ClientHost, private http::Client {
 public:
  SimulatedHost(Simulation& simulation, SimulatedCluster& cluster)
      : network_(simulation.network),
        cluster_(cluster),
        process_(simulation.world.create_process(SimulatedCluster::kClientHost, {})) {}

  Scheduler& get_scheduler() override { return process_; }
  http::Client& get_http_client() override { return *this; }
  void post_callback(std::function<void()> callback) override {
    process_.schedule_after(0s, std::move(callback));
  }

  std::unique_ptr<DatagramSender> open_socket(const WorkingSet& /*working_set*/,
                                              DatagramHandler handler) override {
    return std::make_unique<Socket>(
        network_, process_,
        [this, handler = std::move(handler)](const SocketAddress& source, ByteSpan datagram) {
          handler(process_.now(), source, datagram);
        });
  }

  void schedule_client_timer(TimerKind /*kind*/, Time time, std::function<void()> callback,
                             const WorkingSet& working_set) override {
    process_.schedule_at_true_time(time, std::move(callback), &working_set);
  }

 private:
  Future<Result<http::Response>> send_request(std::string origin, http::Request request,
                                              Duration timeout) override {
    return cluster_.send_http_request(process_, origin, std::move(request), timeout);
  }
  Future<Result<http::Response>> open_stream(std::string, http::Request, Duration,
                                             Duration) override {
    co_return Error{ErrorCode::kUnavailable, "the simulator has no streamed responses"};
  }

  Network& network_;
  SimulatedCluster& cluster_;
  Process& process_;
};

bool has_audio_rooms(const workload::Workload& workload) {
  return std::ranges::any_of(
      workload.rooms, [](const workload::RoomGroup& group) { return group.audio_fraction != 0; });
}

class SimulatedTestbed final : public load::Testbed {
 public:
  SimulatedTestbed(const workload::Workload& workload, ClusterHooks hooks)
      : simulation_(workload.seed, workload.cluster.coordinators),
        cluster_(simulation_, workload.cluster, has_audio_rooms(workload), std::move(hooks)) {}

  [[nodiscard]] bool is_simulated() const override { return true; }
  load::Cluster& get_cluster() override { return cluster_; }
  load::ClientHost& get_control_host() override { return host_; }
  bool run_until(const std::function<bool()>& condition) override {
    while (!condition()) simulation_.world.run_for(10ms);
    return true;
  }
  std::vector<load::ClientHost*> start_client_hosts(size_t /*client_count*/,
                                                    size_t /*frame_count*/) override {
    return {&host_};
  }
  std::vector<std::string> stop_client_hosts() override {
    simulation_.world.kill_all();
    return {};
  }

 private:
  Simulation simulation_;
  SimulatedCluster cluster_;
  SimulatedHost host_{simulation_, cluster_};
};

}  // namespace

Result<history::History> simulate_workload(const workload::Workload& workload,
                                           const load::RunOptions& options, ClusterHooks hooks) {
  SimulatedTestbed testbed(workload, std::move(hooks));
  return load::run_workload(workload, testbed, options);
}

}  // namespace cuckoo::simulator
