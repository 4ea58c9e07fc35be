#include "harness/process/process_cluster.h"

#include <cmath>
#include <fstream>

#include "app/config/etcd_connection.h"
#include "harness/cpu_probe/cpu_probe.h"
#include "harness/process/core_layout.h"
#include "harness/process/process_faults.h"
#include "harness/process/xdp_network.h"
#include "platform/etcd/client.h"
#include "platform/server/scheduling.h"

namespace cuckoo::process {
namespace {

using load::NodeRef;
using load::Role;

void pin_all_threads(const std::vector<int>& cores, const std::string& process_id = "self") {
  std::error_code error;  // The process may have exited.
  for (std::filesystem::directory_iterator task("/proc/" + process_id + "/task", error);
       task != end(task); task.increment(error)) {
    platform::pin_thread(cores, std::stoi(task->path().filename()));
  }
}

class ProcessCluster final : public load::Cluster {
 public:
  ProcessCluster(const workload::Workload& workload, const local_cluster::ClusterOptions& options,
                 std::optional<HostShare> share)
      : workload_(workload),
        share_(std::move(share)),
        host_layout_{workload.cluster, share_ ? share_->addresses.size() : 0},
        directory_(options.data_directory),
        cluster_(options),
        injector_(cluster_, workload.seed) {
    std::ifstream interrupts("/proc/interrupts");
    layout_ = plan_core_layout(allowed_cores_,
                               std::ranges::count(list_nodes(), Role::kMixer, &NodeRef::role) *
                                   workload.cluster.mixer_cores,
                               interrupts);
    pin_all_threads(layout_.shared_cores);
  }

  ~ProcessCluster() override { pin_all_threads(allowed_cores_); }

  Result<load::ClusterAccess> start_nodes() override {
    if (exists(directory_) && !std::filesystem::is_empty(directory_)) {
      return Error{ErrorCode::kInvalidArgument, directory_.string() + " is not empty"};
    }
    if (workload_.cluster.archive)
      return Error{ErrorCode::kInvalidArgument, "only the simulator supports [archive]"};
    platform::raise_open_file_limit();
    if (workload_.cluster.packet_io == workload::PacketIo::kXdp) {
      Result<std::unique_ptr<XdpNetwork>> network = XdpNetwork::create();
      if (!network) return network.error();
      xdp_network_ = std::move(*network);
    }
    if (share_) copy(share_->secrets_directory, directory_ / "secrets");
    Status status = cluster_.plan_nodes();
    if (!status) return status.error();
    const config::ClientConfig& config = cluster_.get_client_config();
    const load::ClusterAccess access{
        share_ ? keep_own_nodes(cluster_, host_layout_, *share_) : config.coordinators,
        config.api_key};
    configure_nodes();
    for (local_cluster::LocalCluster::Node& node : cluster_.get_nodes()) {
      if (status && xdp_network_ && node.config.role == config::Role::kMixer)
        status = xdp_network_->add_mixer(
            node, layout_.client_cores.empty() ? layout_.shared_cores : layout_.client_cores);
    }
    if (status) status = injector_.prepare_faults(workload_.faults);
    if (status) status = share_ ? injector_.restart_nodes(list_nodes()) : cluster_.start_nodes();
    if (status && share_ && share_->own_index == 0) status = cluster_.initialize_cluster();
    injector_.record_etcd_pids();
    if (status && !share_) status = cluster_.wait_until_ready();
    if (!status) return status.error();
    const config::NodeConfig etcd_config = cluster_.get_etcd().create_node_config();
    etcd_endpoints_ = etcd_config.etcd_endpoints;
    etcd_client_ = std::make_unique<etcd::Client>(loop_, create_tcp_connector(loop_),
                                                  *create_etcd_tls_context(etcd_config),
                                                  etcd_config.etcd_endpoints);
    return access;
  }

  [[nodiscard]] std::optional<load::ClientNetworkPrefix> get_client_network() const override {
    if (share_) return {};
    return xdp_network_ ? load::ClientNetworkPrefix{198, 19} : load::ClientNetworkPrefix{127, 64};
  }

  [[nodiscard]] std::vector<int> get_client_cores() const override { return layout_.client_cores; }

  Status apply_fault(const workload::Fault& fault, const std::vector<NodeRef>& nodes) override {
    has_faulted_coordinator_ |= std::ranges::count(nodes, Role::kCoordinator, &NodeRef::role) != 0;
    const std::vector<NodeRef> own_nodes = select_own_nodes(nodes);
    // The peak memory of a node that exits by itself can no longer be read afterwards.
    for (const NodeRef& node : own_nodes) get_process(node).measure_usage();
    return own_nodes.empty() ? Status() : injector_.apply_fault(fault, own_nodes);
  }

  Status undo_fault(const workload::Fault& fault, const std::vector<NodeRef>& nodes) override {
    const std::vector<NodeRef> own_nodes = select_own_nodes(nodes);
    return own_nodes.empty() ? Status() : injector_.undo_fault(fault, own_nodes);
  }

  Result<size_t> find_etcd_leader() override {
    const Promise<Result<size_t>> leader;
    // Without a coordinator fault there is a leader, however slowly a busy machine reports it.
    loop_.schedule_after(has_faulted_coordinator_ ? 100ms : 2s, [=] {
      leader.resolve(Error{ErrorCode::kUnavailable, "etcd has no leader"});
    });
    // Runs after the timers that came due between calls, which close idle connections.
    loop_.schedule_after({}, [=, this] {
      for (size_t index = 0; index < etcd_endpoints_.size(); ++index) query_member(index, leader);
    });
    return loop_.run_until_ready(leader.get_future());
  }

  std::vector<load::NodeUsage> measure_usage() override {
    std::vector<load::NodeUsage> usages;
    for (const NodeRef& node : list_nodes()) {
      platform::ProcessUsage usage = get_process(node).measure_usage();
      if (xdp_network_ && node.role == Role::kMixer)
        usage.cpu_time += xdp_network_->measure_napi_cpu_time(node.index);
      usages.push_back({node, to_seconds(usage.cpu_time), usage.peak_memory_bytes,
                        injector_.describe_crash(node)});
    }
    return usages;
  }

  void start_cpu_probes() override {
    for (const NodeRef& node : list_nodes()) {
      if (node.role != Role::kMixer) continue;
      const std::string& address = cluster_.get_node(node.get_id()).config.media_listen.front();
      cpu_probe::start_probes(probes_, get_process(node).child->get_pid(), node.get_id(),
                              parse_socket_address(address)->port);
    }
  }

  std::vector<history::CpuProbeRecord> stop_cpu_probes(Time origin) override {
    return cpu_probe::stop_probes(probes_, origin);
  }

  void release_mixer_cores() override {
    pin_all_threads(allowed_cores_);
    for (const local_cluster::ManagedProcess* process : cluster_.get_processes()) {
      if (process->child)
        pin_all_threads(allowed_cores_, std::to_string(process->child->get_pid()));
    }
  }

 private:
  /// Resolves `leader` if member `index` leads.
  Detached query_member(size_t index, Promise<Result<size_t>> leader) {
    const auto status = co_await etcd_client_->get_member_status(etcd_endpoints_[index]);
    if (status && status->leader_id() == status->header().member_id()) leader.resolve(index);
  }

  [[nodiscard]] std::vector<NodeRef> list_nodes() const {
    const workload::ClusterSpec& spec = workload_.cluster;
    std::vector<NodeRef> nodes;
    for (const auto& [role, count] :
         {std::pair(Role::kMixer, spec.mixers),
          {Role::kStore, spec.stores},
          {Role::kCoordinator, spec.coordinators},
          {Role::kEtcd, share_ ? host_layout_.get_etcd_member_count() : spec.coordinators}}) {
      for (size_t index = 0; index < count; ++index) nodes.push_back({role, index});
    }
    return select_own_nodes(nodes);
  }

  [[nodiscard]] std::vector<NodeRef> select_own_nodes(std::vector<NodeRef> nodes) const {
    std::erase_if(nodes, [this](const NodeRef& node) {
      return share_ && host_layout_.get_host_index(node) != share_->own_index;
    });
    return nodes;
  }

  local_cluster::ManagedProcess& get_process(const NodeRef& node) {
    return node.role == Role::kEtcd ? cluster_.get_etcd().get_members().at(node.index).process
                                    : cluster_.get_node(node.get_id()).process;
  }

  void configure_nodes() {
    const workload::ClusterSpec& spec = workload_.cluster;
    auto next_core = layout_.mixer_cores.begin();
    for (const NodeRef& node : list_nodes()) {
      std::vector<int>& cores = get_process(node).cores = layout_.shared_cores;
      if (!layout_.control_cores.empty()) {
        if (node.role == Role::kEtcd || node.role == Role::kCoordinator)
          cores = layout_.control_cores;
        // A store gets only the time that those leave on the control cores.
        if (node.role == Role::kStore) get_process(node).command_prefix = {"nice"};
      }
      if (node.role == Role::kEtcd) continue;
      if (node.role == Role::kMixer && next_core != layout_.mixer_cores.end()) {
        cores.assign(next_core, next_core + spec.mixer_cores);
        next_core += spec.mixer_cores;
      }
      config::NodeConfig& config = cluster_.get_node(node.get_id()).config;
      config.rack = node.get_rack(spec);
      config.engine = spec.engine;
      config.delay_rule = spec.delay_rule;
      config.fixed_margin_ms = std::lround(spec.fixed_margin_ms);
      config.late_frame_cost_ms = std::lround(spec.late_frame_cost_ms);
      config.thread_seat_limit = spec.thread_seat_limit;
    }
  }

  workload::Workload workload_;
  std::optional<HostShare> share_;
  load::HostLayout host_layout_;
  std::filesystem::path directory_;
  std::vector<int> allowed_cores_ = platform::get_allowed_cores();
  CoreLayout layout_;
  std::unique_ptr<XdpNetwork> xdp_network_;
  local_cluster::LocalCluster cluster_;
  ProcessFaults injector_;
  platform::EventLoop loop_;
  std::vector<std::string> etcd_endpoints_;
  std::unique_ptr<etcd::Client> etcd_client_;
  bool has_faulted_coordinator_ = false;
  std::deque<cpu_probe::CpuProbe> probes_;
};

}  // namespace

std::unique_ptr<load::Cluster> create_process_cluster(
    const workload::Workload& workload, const std::filesystem::path& data_directory,
    const std::filesystem::path& program_directory, const std::optional<HostShare>& share) {
  const bool needs_fault_node =
      std::ranges::any_of(workload.faults, ProcessFaults::needs_fault_node);
  return std::make_unique<ProcessCluster>(
      workload,
      local_cluster::ClusterOptions{
          .data_directory = data_directory,
          .node_program = program_directory / (needs_fault_node ? "cuckoo-fault-node" : "cuckoo"),
          .mixer_count = workload.cluster.mixers,
          .store_count = workload.cluster.stores,
          .coordinator_count = workload.cluster.coordinators,
          .mixer_thread_count = workload.cluster.mixer_cores,
          .base_port = static_cast<uint16_t>(share ? HostShare::kShardPort + 1 : 0)},
      share);
}

}  // namespace cuckoo::process
