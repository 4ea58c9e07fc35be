#include "harness/real_testbed/real_testbed.h"

#include <fcntl.h>

#include <unistd.h>

#include <fstream>
#include <thread>

#include "common/log.h"
#include "harness/real_testbed/polling_host.h"
#include "server_runtime/scheduling.h"

namespace cuckoo::load {
namespace {

/// Threads take more only when the CPUs run out.
constexpr size_t kClientsPerThread = 350;
/// A shard sends over a network device, where a datagram was measured at up to 49 us.
constexpr size_t kClientsPerShardThread = 200;
/// A wake-up can cost a virtual machine 45 us, so a shorter quantum takes a large share of a core.
constexpr Duration kClientQuantum = 500us;
constexpr Duration kControlQuantum = 5ms;
constexpr Duration kMaxClientBacklog = 2s;

/// Raises the descriptor limit, and grows the descriptor table now: growing it later would block
/// each thread that opens a socket for an RCU grace period, tens of milliseconds.
void reserve_descriptors(size_t count) {
  runtime::raise_open_file_limit();
  const runtime::FileDescriptor highest(
      fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, std::min<size_t>(count, getdtablesize() - 1)));
}

struct CpuTicks {
  double busy = 0;
  double stolen = 0;  ///< A virtual CPU was runnable, but the hypervisor ran something else.
};

CpuTicks read_cpu_ticks() {
  std::ifstream file("/proc/stat");
  std::string label;
  std::array<double, 8> columns{};
  file >> label;
  for (double& column : columns) file >> column;
  const auto [user, nice, system, idle, iowait, irq, softirq, steal] = columns;
  return {user + nice + system + irq + softirq + steal, steal};
}

class RealTestbed final : public Testbed {
 public:
  RealTestbed(Cluster& cluster, std::string ca_file, size_t clients_per_thread)
      : cluster_(cluster), ca_file_(std::move(ca_file)), clients_per_thread_(clients_per_thread) {}

  [[nodiscard]] bool is_simulated() const override { return false; }
  Cluster& get_cluster() override { return cluster_; }
  PollingHost& get_control_host() override { return control_host_; }

  bool run_until(const std::function<bool()>& condition) override {
    runtime::EventLoop& loop = control_host_.get_event_loop();
    while (!condition() && std::ranges::none_of(client_hosts_, &PollingHost::is_overloaded))
      loop.run_until_ready(loop.sleep_for(10ms));
    return condition();
  }

  std::vector<ClientHost*> start_client_hosts(size_t client_count) override {
    reserve_descriptors(4 * client_count + 1024);
    // A fifth of the CPUs is left for the stores, coordinators and etcd that share them.
    const size_t max_thread_count =
        std::max<size_t>(server_runtime::get_allowed_cores().size() * 4 / 5, 1);
    std::vector<ClientHost*> hosts(
        std::min(client_count / clients_per_thread_ + 1, max_thread_count));
    ticks_at_start_ = read_cpu_ticks();
    for (ClientHost*& host : hosts) {
      host = &client_hosts_.emplace_back(kClientQuantum, kMaxClientBacklog, ca_file_);
      threads_.emplace_back([&loop = client_hosts_.back().get_event_loop()] {
        pthread_setname_np(pthread_self(), "clients");
        loop.run();
      });
    }
    return hosts;
  }

  std::vector<std::string> stop_client_hosts() override {
    for (PollingHost& host : client_hosts_) host.get_event_loop().stop();
    threads_.clear();
    std::vector<std::string> errors;
    Duration cost{};
    for (const PollingHost& host : client_hosts_) {
      cost += host.get_cost_per_datagram() / client_hosts_.size();
      if (!host.get_status()) errors.push_back(host.get_status().error().message);
    }
    const CpuTicks ticks = read_cpu_ticks();
    log_info(
        "load generator: {} threads, {:.1f} us per datagram sent; steal time: {:.2f}% of busy time",
        client_hosts_.size(), to_milliseconds(cost) * 1e3,
        100 * (ticks.stolen - ticks_at_start_.stolen) /
            std::max(ticks.busy - ticks_at_start_.busy, 1.0));
    return errors;
  }

 private:
  Cluster& cluster_;
  std::string ca_file_;
  size_t clients_per_thread_;
  CpuTicks ticks_at_start_;
  /// Starting nodes and undoing faults block it for seconds.
  PollingHost control_host_{kControlQuantum, Duration::max(), ca_file_};
  std::deque<PollingHost> client_hosts_;
  std::vector<std::jthread> threads_;
};

}  // namespace

Result<history::History> run_real_workload(const workload::Workload& workload, Cluster& cluster,
                                           const RunOptions& options, const std::string& ca_file) {
  RealTestbed testbed(cluster, ca_file,
                      options.shard_count > 1 ? kClientsPerShardThread : kClientsPerThread);
  const Status& status = testbed.get_control_host().get_status();
  if (!status) return status.error();
  return run_workload(workload, testbed, options);
}

}  // namespace cuckoo::load
