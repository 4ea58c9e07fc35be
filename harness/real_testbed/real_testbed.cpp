#include "harness/real_testbed/real_testbed.h"

#include <fcntl.h>

#include <unistd.h>

#include <fstream>
#include <latch>
#include <thread>

#include "base/log.h"
#include "harness/load/shard_group.h"
#include "harness/real_testbed/heap.h"
#include "harness/real_testbed/host_tap.h"
#include "harness/real_testbed/polling_host.h"
#include "platform/server/http_server.h"
#include "platform/server/scheduling.h"

namespace cuckoo::load {
namespace {

/// Threads take more only when the CPUs run out.
constexpr size_t kClientsPerThread = 450;
/// A shard sends over a network device, where a datagram was measured at up to 49 us.
constexpr size_t kClientsPerShardThread = 250;
/// A wake-up can cost a virtual machine 45 us, so a shorter interval takes a large share of a core.
constexpr Duration kClientPassInterval = 1ms;
constexpr Duration kControlPassInterval = 5ms;
constexpr Duration kMaxClientBacklog = 2s;
constexpr size_t kHeapBytesPerClient = 64 << 10;
constexpr size_t kHeapBytesPerFrame = 170;

/// Raises the descriptor limit, and grows the descriptor table now: growing it later would block
/// each thread that opens a socket for an RCU grace period, tens of milliseconds.
void reserve_descriptors(size_t count) {
  platform::raise_open_file_limit();
  const platform::FileDescriptor highest(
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

/// A host on a thread of its own.
class ClientThread {
 public:
  ClientThread(const std::string& ca_file, std::optional<ClientNetworkPrefix> client_network,
               const std::vector<int>& cores, size_t heap_bytes)
      : host_(kClientPassInterval, kMaxClientBacklog, ca_file, client_network),
        thread_([this, cores, heap_bytes](const std::stop_token& stop) {
          platform::pin_thread(cores);
          run_host(stop, heap_bytes);
        }) {}

  PollingHost& get_host() { return host_; }
  [[nodiscard]] bool is_overloaded() const { return host_.is_overloaded(); }
  void wait_until_ready() const { readiness_.wait(); }
  void stop_thread() { thread_ = {}; }
  /// The CPU time of the periods in which the host sent datagrams. Requires stop_thread().
  [[nodiscard]] Duration get_sending_cpu_time() const { return sending_cpu_time_; }

 private:
  void run_host(const std::stop_token& stop, size_t heap_bytes) {
    constexpr int kPassesPerPeriod = 50;
    pthread_setname_np(pthread_self(), "clients");
    prefault_heap(heap_bytes);
    // Its sleep_until() is not used: a busy thread that is made to sleep would fall further
    // behind.
    const platform::RealTimePolicy policy;
    readiness_.count_down();
    while (!stop.stop_requested()) {
      const Duration cpu_time = platform::read_cpu_time();
      const int64_t sent_count = host_.get_sent_count();
      for (int pass = 0; pass < kPassesPerPeriod; ++pass)
        std::this_thread::sleep_until(host_.run_pass());
      if (host_.get_sent_count() > sent_count)
        sending_cpu_time_ += platform::read_cpu_time() - cpu_time;
    }
  }

  PollingHost host_;
  std::latch readiness_{1};
  Duration sending_cpu_time_{};
  std::jthread thread_;
};

class RealTestbed final : public Testbed {
 public:
  RealTestbed(Cluster& cluster, std::string ca_file, size_t clients_per_thread)
      : cluster_(cluster), ca_file_(std::move(ca_file)), clients_per_thread_(clients_per_thread) {}

  [[nodiscard]] bool is_simulated() const override { return false; }
  Cluster& get_cluster() override { return cluster_; }
  PollingHost& get_control_host() override { return control_host_; }

  bool run_until(const std::function<bool()>& condition) override {
    while (!condition()) {
      std::this_thread::sleep_until(control_host_.run_pass());
      if (std::ranges::any_of(client_threads_, &ClientThread::is_overloaded)) break;
    }
    return condition();
  }

  std::vector<ClientHost*> start_client_hosts(size_t client_count, size_t frame_count) override {
    reserve_descriptors(4 * client_count + 1024);
    // A fifth of the CPUs is left for the stores, coordinators and etcd that share them.
    const size_t max_thread_count =
        std::max<size_t>(platform::get_allowed_cores().size() * 4 / 5, 1);
    std::vector<ClientHost*> hosts(
        std::min(client_count / clients_per_thread_ + 1, max_thread_count));
    const size_t heap_bytes =
        std::min<size_t>(client_count * kHeapBytesPerClient + frame_count * kHeapBytesPerFrame,
                         sysconf(_SC_PHYS_PAGES) / 2 * getpagesize());
    configure_heaps();
    for (ClientHost*& host : hosts) {
      host = &client_threads_
                  .emplace_back(ca_file_, cluster_.get_client_network(),
                                cluster_.get_client_cores(), heap_bytes / hosts.size())
                  .get_host();
    }
    for (const ClientThread& thread : client_threads_) thread.wait_until_ready();
    ticks_at_start_ = read_cpu_ticks();
    return hosts;
  }

  std::vector<std::string> stop_client_hosts() override {
    std::vector<std::string> errors;
    Duration cpu_time{};
    int64_t sent_count = 0;
    for (ClientThread& thread : client_threads_) {
      thread.stop_thread();
      const PollingHost& host = thread.get_host();
      cpu_time += thread.get_sending_cpu_time();
      sent_count += host.get_sent_count();
      if (!host.get_status()) errors.push_back(host.get_status().error().message);
    }
    const CpuTicks ticks = read_cpu_ticks();
    log_info(
        "load generator: {} threads, {:.1f} us per datagram sent; steal time: {:.2f}% of busy time",
        client_threads_.size(), to_milliseconds(cpu_time / std::max<int64_t>(sent_count, 1)) * 1e3,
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
  PollingHost control_host_{kControlPassInterval, Duration::max(), ca_file_};
  std::deque<ClientThread> client_threads_;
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

Result<history::History> run_host_shard(const workload::Workload& workload, Cluster& cluster,
                                        RunOptions options,
                                        const std::vector<SocketAddress>& addresses,
                                        const std::string& token) {
  RealTestbed testbed(cluster, "", kClientsPerThread);
  PollingHost& host = testbed.get_control_host();
  if (!host.get_status()) return host.get_status().error();
  std::vector<std::string> origins;
  origins.reserve(addresses.size());
  for (const SocketAddress& address : addresses)
    origins.push_back("http://" + format_socket_address(address));
  ShardGroup shards(host.get_scheduler(), host.get_http_client(), std::move(origins),
                    options.shard_index, token);
  const auto server = platform::start_http_server(
      host.get_loop(), {.address = addresses[options.shard_index], .max_body_bytes = 256 << 20},
      std::bind_front(&ShardGroup::handle_request, &shards));
  if (!server) return server.error();
  const Result<std::unique_ptr<HostTap>> tap = HostTap::start_tap(addresses, shards);
  if (!tap) return tap.error();
  options.shards = &shards;
  options.send_taps = [&] { return (*tap)->send_packets(); };
  Result<history::History> history = run_workload(workload, testbed, options);
  if (!history) return history;
  const Status status =
      (*tap)->merge_packets({workload.cluster, addresses.size()}, *history, options.thread_count);
  if (!status) history->run.harness_errors.push_back(status.error().message);
  return history;
}

}  // namespace cuckoo::load
