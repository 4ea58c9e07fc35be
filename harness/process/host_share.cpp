#include "harness/process/host_share.h"

#include <fmt/format.h>

namespace cuckoo::process {

Status validate_hosts(const workload::Workload& workload, size_t host_count) {
  const size_t member_count = load::HostLayout{workload.cluster}.get_etcd_member_count();
  const auto make_error = [](const std::string& problem) {
    return Error{ErrorCode::kInvalidArgument, "--hosts: " + problem};
  };
  if (host_count <= member_count)
    return make_error(fmt::format("give more hosts than the {} for etcd", member_count));
  if (workload.cluster.packet_io != workload::PacketIo::kSocket)
    return make_error("cluster.packet_io must be \"socket\"");
  for (const workload::Fault& fault : workload.faults) {
    using enum workload::FaultAction;
    const std::string kind = fault.get_target_kind();
    const bool spares_etcd = kind == "mixer" || kind == "store";
    if (kind == "room" || fault.action == kPartition ||
        (!spares_etcd && (fault.action == kWipe || fault.action == kSlowDisk))) {
      return make_error(fmt::format("cannot inject {} on {} across hosts",
                                    get_action_name(fault.action), fault.target));
    }
  }
  return {};
}

std::vector<std::string> keep_own_nodes(local_cluster::LocalCluster& cluster,
                                        const load::HostLayout& layout, const HostShare& share) {
  std::vector<local_cluster::LocalEtcd::Member>& members = cluster.get_etcd().get_members();
  members.resize(layout.get_etcd_member_count());
  for (size_t index = 0; index < members.size(); ++index) {
    local_cluster::LocalEtcd::Member& member = members[index];
    member.client_address.ip = member.peer_address.ip = member.peer_listen_address.ip =
        share.addresses[index].ip;
  }
  std::vector<std::string> coordinators;
  std::map<config::Role, size_t> counts;
  std::vector<local_cluster::LocalCluster::Node> own_nodes;
  for (local_cluster::LocalCluster::Node& node : cluster.get_nodes()) {
    config::NodeConfig& config = node.config;
    constexpr std::array kRoles{load::Role::kMixer, load::Role::kStore, load::Role::kCoordinator};
    const size_t host_index =
        layout.get_host_index({kRoles.at(static_cast<size_t>(config.role)), counts[config.role]++});
    for (std::string* setting : {&config.listen, &config.api_listen, config.media_listen.data()}) {
      *setting = format_socket_address(
          {share.addresses[host_index].ip, parse_socket_address(*setting)->port});
    }
    config.etcd_endpoints = cluster.get_etcd().create_node_config().etcd_endpoints;
    config.behind_tls_proxy = true;
    if (config.role == config::Role::kCoordinator)
      coordinators.push_back("http://" + config.api_listen);
    if (host_index == share.own_index) own_nodes.push_back(std::move(node));
  }
  cluster.get_nodes() = std::move(own_nodes);
  // Where there are others, the coordinators beside etcd leave it their CPUs.
  const size_t first_index = coordinators.size() > members.size() ? members.size() : 0;
  const size_t preferred_index =
      first_index + share.own_index % (coordinators.size() - first_index);
  std::ranges::rotate(coordinators, coordinators.begin() + static_cast<ptrdiff_t>(preferred_index));
  return coordinators;
}

}  // namespace cuckoo::process
