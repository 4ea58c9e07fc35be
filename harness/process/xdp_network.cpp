#include "harness/process/xdp_network.h"

#include <bpf/libbpf.h>
#include <fmt/format.h>
#include <net/if.h>

#include <algorithm>
#include <fstream>

#include "base/random.h"
#include "platform/server/scheduling.h"
#include "platform/xdp/bpf_object.h"

CUCKOO_DEFINE_BPF_OBJECT(get_steering_object)

namespace cuckoo::process {
namespace {

/// Above the mix thread, which would otherwise starve the NAPI thread on its core.
constexpr int kMixerNapiPriority = 2;
/// That of the clients, so that it wakes on a core without them instead of displacing them.
constexpr int kHubNapiPriority = 1;

/// Interrupt moderation: an end is polled at `interval` until `idle_poll_count` polls find nothing.
struct Moderation {
  Duration interval;
  int idle_poll_count;
};
/// Longer than the wake-up interval of a busy mix thread, which then does all polling itself.
constexpr Moderation kMixerModeration{2ms, 2};
constexpr Moderation kHubModeration{250us, 8};

constexpr std::string_view kHubScript = R"(
ip link set lo up
ip address del 127.0.0.1/8 dev lo
ip address add 127.0.0.1/32 dev lo
ip route add local 198.19.0.0/16 dev lo
cd /proc/sys/net/ipv4
echo 1 >ip_forward
echo 1 >conf/all/route_localnet
)";

constexpr std::string_view kPairScript = R"(
ip link add control{index} type veth peer name control netns {namespace}
ip address add 127.0.0.1 peer {control_ip} dev control{index} scope global
ip link set control{index} up
ip link add {hub_end} numtxqueues {queue_count} numrxqueues {queue_count} type veth \
  peer name {mixer_end} numtxqueues {queue_count} numrxqueues {queue_count} netns {namespace}
)";

constexpr std::string_view kMixerScript = R"(
ip link set lo up
ip address del 127.0.0.1/8 dev lo
echo 1 >/proc/sys/net/ipv4/conf/all/route_localnet
ip address add {control_ip} peer 127.0.0.1 dev control scope global
ip link set control up
ip route add 127.1.0.0/16 via 127.0.0.1
ip route add default via {hub_ip}
)";

// Without checksum offload, frames are as on a wire, and with GRO, NAPI outlives a mixer's XDP
// program. An end's ring holds 256 frames. With a queueing discipline, a full ring stops the sender
// instead of dropping frames. Each queue needs its own: with a shared one, a stalled mix thread's
// full ring would hold back the frames of all other threads.
constexpr std::string_view kEndScript = R"(
ip address add {ip}/30 dev {name}
ethtool -K {name} tx off gro on
ip link set {name} txqueuelen 8192 up
cd /sys/class/net/{name}
if [ -d queues/tx-1 ]; then
  tc qdisc replace dev {name} root handle 1: mq
  for queue in $(seq $(ls -d queues/tx-* | wc -l)); do
    tc qdisc replace dev {name} parent 1:$(printf %x $queue) pfifo_fast
  done
else
  tc qdisc replace dev {name} root pfifo_fast
fi
echo {interval_ns} >gro_flush_timeout
echo {idle_poll_count} >napi_defer_hard_irqs
echo 1 >threaded
)";

std::string format_end_script(const std::string& name, const std::string& ip,
                              const Moderation& moderation) {
  return fmt::format(kEndScript, fmt::arg("name", name), fmt::arg("ip", ip),
                     fmt::arg("interval_ns", moderation.interval.count()),
                     fmt::arg("idle_poll_count", moderation.idle_poll_count));
}

/// Gives the NAPI threads of `interface_name` their priority, and returns them in queue order.
Result<std::vector<pid_t>> prioritize_napi_threads(const std::string& interface_name,
                                                   int priority) {
  const std::string prefix = "napi/" + interface_name + "-";
  std::map<uint64_t, pid_t> threads_by_napi_id;
  for (const auto& process : std::filesystem::directory_iterator("/proc")) {
    std::string name;
    std::ifstream(process.path() / "comm") >> name;
    if (!name.starts_with(prefix)) continue;
    threads_by_napi_id[std::stoull(name.substr(prefix.size()))] =
        std::stoi(process.path().filename());
  }
  std::vector<pid_t> thread_ids;
  for (const auto& [napi_id, thread_id] : threads_by_napi_id) {
    const sched_param parameters{.sched_priority = priority};
    if (sched_setscheduler(thread_id, SCHED_FIFO, &parameters) != 0) {
      return platform::make_errno_error("give a NAPI thread real-time priority");
    }
    thread_ids.push_back(thread_id);
  }
  if (!thread_ids.empty()) return thread_ids;
  return Error{ErrorCode::kUnavailable,
               "/proc shows no NAPI thread of " + interface_name + "; is this a PID namespace?"};
}

/// Attaches steer_queue.bpf.c to an interface of the calling thread's namespace, for its lifetime.
Status attach_steering_program(const std::string& interface_name, uint32_t first_port) {
  const Result<platform::BpfObject> object = platform::open_bpf_object(get_steering_object());
  if (!object) return object.error();
  bpf_tc_hook hook{.sz = sizeof(hook),
                   .ifindex = static_cast<int>(if_nametoindex(interface_name.c_str())),
                   .attach_point = BPF_TC_EGRESS};
  if (bpf_map__set_initial_value(bpf_object__find_map_by_name(object->get(), ".rodata"),
                                 &first_port, sizeof(first_port)) == 0 &&
      bpf_object__load(object->get()) == 0 && bpf_tc_hook_create(&hook) == 0) {
    bpf_tc_opts options{
        .sz = sizeof(options),
        .prog_fd = bpf_program__fd(bpf_object__next_program(object->get(), nullptr))};
    if (bpf_tc_attach(&hook, &options) == 0) return {};
  }
  return platform::make_errno_error("attach the queue steering program to " + interface_name);
}

void replace_ip(std::string& address, const std::string& ip) {
  address = fmt::format("{}:{}", ip, parse_socket_address(address)->port);
}

}  // namespace

Result<std::unique_ptr<XdpNetwork>> XdpNetwork::create() {
  Result<NetworkNamespace> original = NetworkNamespace::open_current();
  if (!original) return original.error();
  Result<NetworkNamespace> hub = NetworkNamespace::create();
  if (!hub) return hub.error();
  if (const Status status = hub->run_script(std::string(kHubScript)); !status)
    return status.error();
  return std::make_unique<XdpNetwork>(std::move(*original), std::move(*hub));
}

XdpNetwork::XdpNetwork(NetworkNamespace original, NetworkNamespace hub)
    : original_(std::move(original)), hub_(std::move(hub)) {
  hub_.enter_namespace();
}

XdpNetwork::~XdpNetwork() { original_.enter_namespace(); }

Status XdpNetwork::add_mixer(local_cluster::LocalCluster::Node& mixer,
                             const std::vector<int>& hub_cores) {
  const size_t index = mixers_.size();
  Result<NetworkNamespace> created = NetworkNamespace::create();
  if (!created) return created.error();
  const NetworkNamespace& network_namespace =
      mixers_.emplace_back(std::move(*created)).network_namespace;
  const auto format_ip = [&](std::string_view prefix, size_t host) {
    return fmt::format("{}.{}.{}", prefix, index / 64, index % 64 * 4 + host);
  };
  const std::string control_ip = format_ip("127.1", 2);
  const std::string hub_ip = format_ip("198.18", 1);
  const std::string media_ip = format_ip("198.18", 2);
  // NAPI threads are found by their interface's name, among those of all namespaces.
  const std::string suffix = fmt::format("{:08x}", static_cast<uint32_t>(SecureRandom()()));
  const std::string hub_end = "hub" + suffix;
  const std::string mixer_end = "mix" + suffix;

  config::NodeConfig& config = mixer.config;
  Status status = hub_.run_script(
      fmt::format(kPairScript, fmt::arg("index", index), fmt::arg("control_ip", control_ip),
                  fmt::arg("namespace", network_namespace.get_path()), fmt::arg("hub_end", hub_end),
                  fmt::arg("mixer_end", mixer_end), fmt::arg("queue_count", config.threads)) +
      format_end_script(hub_end, hub_ip, kHubModeration));
  if (!status) return status;
  status = network_namespace.run_script(
      format_end_script(mixer_end, media_ip, kMixerModeration) +
      fmt::format(kMixerScript, fmt::arg("control_ip", control_ip), fmt::arg("hub_ip", hub_ip)));
  if (status) {
    status =
        attach_steering_program(hub_end, parse_socket_address(config.media_listen.front())->port);
  }
  if (!status) return status;

  const Result<std::vector<pid_t>> hub_threads = prioritize_napi_threads(hub_end, kHubNapiPriority);
  if (!hub_threads) return hub_threads.error();
  for (const pid_t thread_id : *hub_threads) platform::pin_thread(hub_cores, thread_id);
  const Result<std::vector<pid_t>> mixer_threads =
      prioritize_napi_threads(mixer_end, kMixerNapiPriority);
  if (!mixer_threads) return mixer_threads.error();
  std::vector<int> cores = mixer.process.cores;
  std::ranges::sort(cores);
  for (size_t queue = 0; queue < mixer_threads->size(); ++queue) {
    // As the mixer pins its threads.
    platform::pin_thread(cores.size() == config.threads ? std::vector{cores[queue]} : cores,
                         (*mixer_threads)[queue]);
  }
  mixers_.back().napi_thread_ids = *mixer_threads;

  mixer.process.command_prefix = {"nsenter", "--net=" + network_namespace.get_path()};
  replace_ip(config.listen, control_ip);
  replace_ip(config.metrics_listen, control_ip);
  replace_ip(config.media_listen.front(), media_ip);
  config.xdp_interface = mixer_end;
  return {};
}

Duration XdpNetwork::measure_napi_cpu_time(size_t mixer_index) const {
  Duration cpu_time{};
  for (const pid_t thread_id : mixers_.at(mixer_index).napi_thread_ids) {
    cpu_time += platform::measure_process_usage(thread_id).cpu_time;
  }
  return cpu_time;
}

}  // namespace cuckoo::process
