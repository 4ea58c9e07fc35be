#include "harness/process/process_faults.h"

#include <algorithm>
#include <csignal>

#include "harness/process/process_staller.h"

namespace cuckoo::process {
namespace {

using workload::Fault;
using workload::PeerGroup;
using enum workload::FaultAction;

constexpr Duration kDrainExitTimeout = 10s;

std::vector<uint16_t> list_ports(const config::NodeConfig& config) {
  std::vector<uint16_t> ports{parse_socket_address(config.listen)->port};
  for (size_t index = 0; config.role == config::Role::kMixer && index < config.threads; ++index) {
    ports.push_back(parse_socket_address(config.media_listen.front())->port + index);
  }
  return ports;
}

bool involves_coordinator_partition(const Fault& fault) {
  return fault.action == kPartition && !fault.target.starts_with("mixer") &&
         !fault.target.starts_with("store");
}

}  // namespace

bool ProcessFaults::needs_fault_node(const Fault& fault) {
  if (fault.action == kPause || fault.action == kDrain || fault.action == kStealCpu) return false;
  const bool has_no_store =
      fault.target.starts_with("mixer") || fault.target.starts_with("coordinator");
  return !(has_no_store && (fault.action == kKill || fault.action == kWipe));
}

ProcessFaults::ProcessFaults(local_cluster::LocalCluster& cluster, uint64_t seed)
    : cluster_(cluster), random_(seed) {
  clients_.switches = std::make_shared<FaultSwitches>();
}

Status ProcessFaults::prepare_faults(const std::vector<Fault>& faults) {
  for (local_cluster::LocalCluster::Node& node : cluster_.get_nodes()) {
    constexpr std::array kGroups{PeerGroup::kMixers, PeerGroup::kStores, PeerGroup::kCoordinators};
    peers_[node.process.id] = {kGroups.at(static_cast<size_t>(node.config.role)),
                               list_ports(node.config), &node.process};
  }
  for (local_cluster::LocalEtcd::Member& member : cluster_.get_etcd().get_members()) {
    peers_[member.process.id] = {
        PeerGroup::kCoordinators, {member.client_address.port}, &member.process};
  }
  for (local_cluster::ManagedProcess* process : cluster_.get_processes()) {
    const auto switches = map_fault_switches(process->directory);
    if (!switches) return switches.error();
    peers_.at(process->id).switches = *switches;
  }
  return std::ranges::any_of(faults, involves_coordinator_partition) ? insert_proxies() : Status();
}

// Each proxy takes over the address that callers know, and the server moves to a new port.
Status ProcessFaults::insert_proxies() {
  std::vector<local_cluster::LocalEtcd::Member>& members = cluster_.get_etcd().get_members();
  etcd_pids_ = std::vector<std::atomic<pid_t>>(members.size());
  const auto find_member = [this, &members](const SocketAddress& source,
                                            const SocketAddress& address) -> const FaultSwitches* {
    for (size_t index = 0; index < members.size(); ++index) {
      if (!owns_tcp_connection(etcd_pids_[index], source, address)) continue;
      return peers_.at(members[index].process.id).switches.get();
    }
    return nullptr;
  };
  const auto find_clients = [this](const SocketAddress&, const SocketAddress&) {
    return clients_.switches.get();
  };
  const auto move_server = [&](const std::string& id, SocketAddress& address,
                               const PartitionProxy::CallerLookup& find_caller) -> Status {
    const Result<SocketAddress> new_address = cluster_.get_ports().allocate_ports(1);
    if (!new_address) return new_address.error();
    peers_.at(id).ports.push_back(new_address->port);
    return proxy_.add_route(std::exchange(address, *new_address), *new_address, find_caller);
  };
  for (size_t index = 0; index < members.size(); ++index) {
    config::NodeConfig& coordinator =
        cluster_.get_node(load::NodeRef{load::Role::kCoordinator, index}.get_id()).config;
    SocketAddress api_address = *parse_socket_address(coordinator.api_listen);
    Status status = move_server(coordinator.id, api_address, find_clients);
    coordinator.api_listen = format_socket_address(api_address);
    if (status) {
      status =
          move_server(members[index].process.id, members[index].peer_listen_address, find_member);
    }
    if (!status) return status;
  }
  proxy_.start();
  return {};
}

void ProcessFaults::record_etcd_pids() {
  for (size_t index = 0; index < etcd_pids_.size(); ++index) {
    const auto& child = cluster_.get_etcd().get_members()[index].process.child;
    etcd_pids_[index] = child ? child->get_pid() : 0;
  }
}

bool ProcessFaults::has_etcd_member(const load::NodeRef& node) const {
  return node.role == load::Role::kCoordinator &&
         node.index < cluster_.get_etcd().get_members().size();
}

std::vector<ProcessFaults::Peer*> ProcessFaults::find_peers(const Nodes& nodes) {
  std::vector<Peer*> peers;
  for (const load::NodeRef& node : nodes) {
    peers.push_back(&peers_.at(node.get_id()));
    if (!has_etcd_member(node)) continue;
    peers.push_back(&peers_.at(load::NodeRef{load::Role::kEtcd, node.index}.get_id()));
  }
  return peers;
}

void ProcessFaults::Peer::record_crash() {
  if (!is_killed && !is_draining && process->child && !process->is_running())
    crash_description = process->describe_exit();
}

std::string ProcessFaults::describe_crash(const load::NodeRef& node) {
  Peer& peer = peers_.at(node.get_id());
  peer.record_crash();
  return peer.crash_description;
}

Status ProcessFaults::change_without_stallers(const Nodes& nodes,
                                              const std::function<Status()>& change) {
  const std::vector<Peer*> peers = find_peers(nodes);
  for (Peer* peer : peers) peer->staller = {};
  Status status = change();
  for (Peer* peer : peers) {
    if (peer->stolen_cpu_fraction > 0 && !peer->is_killed && !peer->is_paused &&
        peer->process->child)
      peer->staller =
          start_process_staller(*peer->process->child, peer->stolen_cpu_fraction, random_());
  }
  return status;
}

Status ProcessFaults::apply_fault(const Fault& fault, const Nodes& nodes) {
  return change_without_stallers(nodes, [&] { return start_fault(fault, nodes); });
}

Status ProcessFaults::undo_fault(const Fault& fault, const Nodes& nodes) {
  return change_without_stallers(nodes, [&] { return end_fault(fault, nodes); });
}

Status ProcessFaults::start_fault(const Fault& fault, const Nodes& nodes) {
  const std::vector<Peer*> peers = find_peers(nodes);
  for (Peer* peer : peers) {
    peer->record_crash();
    peer->is_draining |= fault.action == kDrain;
    peer->is_paused |= fault.action == kPause;
  }
  // The other faults concern a node's machine, and stay in force when the node restarts.
  const bool needs_live_process = fault.action == kKill || fault.action == kPause ||
                                  fault.action == kDrain || fault.action == kHangThread ||
                                  fault.action == kSlowCpu || fault.action == kStealCpu;
  const auto is_live = [](const Peer* peer) {
    return !peer->is_killed && peer->process->is_running();
  };
  if (needs_live_process && std::ranges::none_of(peers, is_live)) {
    return Error{ErrorCode::kConflict, fault.target + " is not running"};
  }
  if (set_switches(fault, nodes, true)) return {};
  // A killed process is never resumed. Its sockets stay open, so the kernel sends no reset and
  // no ICMP error. SIGKILL follows only just before the restart.
  for (const Peer* peer : peers)
    peer->process->send_signal(fault.action == kDrain ? SIGTERM : SIGSTOP);
  if (fault.action == kDrain) return {};
  for (Peer* peer : peers) {
    if (peer->process->child) peer->process->child->pause();
    if (fault.action == kPause) continue;
    peer->is_killed |= fault.action != kCopyDisk;
    if (Status status = damage_disk(fault.action, *peer); !status) return status;
    if (!peer->is_killed) peer->process->send_signal(SIGCONT);
  }
  return {};
}

Status ProcessFaults::damage_disk(workload::FaultAction action, const Peer& peer) {
  const std::filesystem::path data = peer.process->get_data_directory();
  const std::filesystem::path copy = peer.process->directory / "old-data";
  if (action == kCopyDisk) {
    harness::copy_data_directory(data, copy);
    return {};
  }
  if (peer.group == PeerGroup::kStores && exists(data)) harness::drop_unsynced_writes(data);
  if (action == kWipe) remove_all(data);
  if ((action == kRestoreOldDisk && !exists(copy)) ||
      (action == kFlipBits && !harness::flip_file_bits(data, random_, load::kFlippedBitCount)) ||
      (action == kTruncateFile && !harness::truncate_random_file(data, random_))) {
    return Error{ErrorCode::kNotFound,
                 peer.process->id + " has no data or copy for the disk fault"};
  }
  if (action == kRestoreOldDisk) harness::copy_data_directory(copy, data);
  return {};
}

Status ProcessFaults::end_fault(const Fault& fault, const Nodes& nodes) {
  if (set_switches(fault, nodes, false) || fault.action == kCopyDisk) return {};
  for (Peer* peer : find_peers(nodes)) {
    if (fault.action == kDrain && !peer->is_killed &&
        !peer->process->child->wait_for_exit(kDrainExitTimeout)) {
      return Error{ErrorCode::kUnavailable, peer->process->id + " did not finish draining"};
    }
    peer->is_paused = false;
    if (fault.action != kPause) peer->is_killed = peer->is_draining = false;
    if (fault.action == kPause && !peer->is_killed) peer->process->send_signal(SIGCONT);
  }
  if (fault.action == kPause) return {};
  const bool has_lost_etcd =
      fault.action == kWipe &&
      std::cmp_equal(
          std::ranges::count_if(nodes, std::bind_front(&ProcessFaults::has_etcd_member, this)),
          cluster_.get_etcd().get_members().size());
  const Status status = restart_nodes(nodes);
  return status && has_lost_etcd ? cluster_.recover_cluster() : status;
}

Status ProcessFaults::restart_nodes(const Nodes& nodes) {
  local_cluster::LocalEtcd& etcd = cluster_.get_etcd();
  std::vector<local_cluster::LocalEtcd::Member*> members;
  for (const load::NodeRef& node : nodes) {
    if (node.role == load::Role::kEtcd) continue;
    if (Status status = cluster_.start_node(cluster_.get_node(node.get_id())); !status)
      return status;
    if (has_etcd_member(node)) members.push_back(&etcd.get_members()[node.index]);
  }
  Status status = etcd.start_members(members);
  record_etcd_pids();
  return status;
}

bool ProcessFaults::set_switches(const Fault& fault, const Nodes& nodes, bool is_active) {
  const std::vector<Peer*> targets = find_peers(nodes);
  if (fault.action == kPartition) {
    const Partition partition{{targets.begin(), targets.end()}, fault.from, fault.one_way};
    if (is_active) {
      partitions_.push_back(partition);
    } else if (const auto found = std::ranges::find(partitions_, partition);
               found != partitions_.end()) {
      partitions_.erase(found);
    }
    publish_partitions();
    return true;
  }
  const double delay_ms = is_active ? fault.fsync_delay_ms : 0;
  for (Peer* target : targets) {
    FaultSwitches& switches = *target->switches;
    if (fault.action == kSlowDisk && target->group == PeerGroup::kCoordinators) {
      for (auto& [id, peer] : peers_) peer.switches->commit_delay = from_milliseconds(delay_ms);
    } else if (fault.action == kSlowDisk) {
      switches.disk.sync_delay_ms = static_cast<uint32_t>(delay_ms);
    } else if (fault.action == kFullDisk) {
      switches.disk.is_full = is_active;
    } else if (fault.action == kHangThread) {
      switches.hangs_first_mix_thread = is_active;
    } else if (fault.action == kSlowCpu) {
      switches.cpu_load = is_active ? fault.cpu_load : 0;
    } else if (fault.action == kStealCpu) {
      target->stolen_cpu_fraction = is_active ? fault.cpu_fraction : 0;
    } else if (fault.action == kJumpClock) {
      switches.wall_clock_offset = switches.wall_clock_offset.load() +
                                   from_seconds(is_active ? fault.jump_s : -fault.jump_s);
    } else {
      return false;
    }
  }
  return true;
}

bool ProcessFaults::is_blocked(const Peer& sender, const Peer& receiver) const {
  return std::ranges::any_of(partitions_, [&](const Partition& partition) {
    const auto separates = [&](const Peer& target, const Peer& other) {
      return partition.targets.contains(&target) && !partition.targets.contains(&other) &&
             std::ranges::count(partition.groups, other.group) != 0;
    };
    return separates(receiver, sender) || (!partition.is_one_way && separates(sender, receiver));
  });
}

void ProcessFaults::publish_partitions() {
  const auto get_directions = [&](const Peer& self, const Peer& remote) -> uint8_t {
    return (is_blocked(self, remote) ? FaultSwitches::kSending : 0) |
           (is_blocked(remote, self) ? FaultSwitches::kReceiving : 0);
  };
  for (const auto& [id, self] : peers_) {
    std::vector<uint8_t> directions(FaultSwitches::kPortCount, get_directions(self, clients_));
    for (const auto& [remote_id, remote] : peers_) {
      for (const uint16_t port : remote.ports) directions[port] = get_directions(self, remote);
    }
    for (size_t port = 0; port < directions.size(); ++port) {
      self.switches->blocked_directions[port].store(directions[port], std::memory_order_relaxed);
    }
  }
}

}  // namespace cuckoo::process
