#include "app/local_cluster/local_etcd.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "app/local_cluster/etcd_rejoin.h"

namespace cuckoo::local_cluster {
namespace {

constexpr const char* kPeersFile = "etcd-peers.toml";
constexpr const char* kPeersKey = "peer_addresses";
/// While any goroutine runs, Go's monitor thread otherwise wakes every 70 us.
constexpr Duration kTimerSlack = 1ms;

std::string format_url(const SocketAddress& address) {
  return "https://" + format_socket_address(address);
}

/// A fixed memory budget. By default the heap is twice the live data, which grows until the Raft
/// log has its 7,000 entries: for over ten minutes in a small cluster (journal/etcd-memory.md).
std::vector<std::string> make_go_environment(size_t mix_thread_count) {
  constexpr size_t kMinMemoryMib = 128;
  constexpr size_t kMemoryMibPerMixThread = 24;
  // Go wakes an idle thread for each goroutine that becomes runnable, so spare threads cost CPU
  // (journal/control-plane-cost.md).
  constexpr size_t kMixThreadsPerGoThread = 100;
  // GOGC bounds an etcd built with Go before 1.19, which ignores GOMEMLIMIT.
  return {fmt::format("GOMAXPROCS={}", 1 + mix_thread_count / kMixThreadsPerGoThread), "GOGC=1000",
          fmt::format("GOMEMLIMIT={}MiB",
                      std::max(kMinMemoryMib, kMemoryMibPerMixThread * mix_thread_count))};
}

bool has_member_data(const LocalEtcd::Member& member) {
  return has_etcd_data(member.process.get_data_directory());
}

}  // namespace

LocalEtcd::LocalEtcd(std::filesystem::path directory)
    : directory_(std::move(directory)), credentials_(directory_ / "secrets") {}

Status LocalEtcd::load_state(PortAllocator& ports) {
  const auto holds_member = [](const auto& entry) { return has_etcd_data(entry.path() / "data"); };
  if (std::ranges::none_of(std::filesystem::directory_iterator(directory_), holds_member))
    return {};
  std::vector<std::string> peers;
  const config::Setting setting{kPeersKey, &peers};
  if (Status status = config::load_settings(directory_ / kPeersFile, {&setting, 1}); !status)
    return status;
  for (const std::string& peer : peers) {
    const Result<SocketAddress> address = parse_socket_address(peer);
    const Result<SocketAddress> reserved = address ? ports.reserve_port(address->port) : address;
    if (!reserved) {
      return Error{ErrorCode::kUnavailable,
                   "etcd needs the peer ports of its first start: " + reserved.error().message};
    }
    members_.push_back({.peer_address = *address});
  }
  return {};
}

Status LocalEtcd::plan_members(size_t member_count, PortAllocator& ports, size_t mix_thread_count) {
  if (!std::filesystem::exists(credentials_.cluster_secret)) {
    Status status = generate_credentials(credentials_.cluster_secret.parent_path(), {});
    if (!status) return status;
  }
  if (members_.empty()) members_.resize(member_count);
  std::vector<std::string> peers;
  for (Member& member : members_) {
    member.process.id = fmt::format("etcd-{}", peers.size());
    member.process.directory = directory_ / member.process.id;
    member.process.default_environment = make_go_environment(mix_thread_count);
    member.process.timer_slack = kTimerSlack;
    for (SocketAddress* address : {&member.peer_address, &member.client_address}) {
      const Result<SocketAddress> assigned =
          address->port == 0 ? ports.allocate_ports(1) : *address;
      if (!assigned) return assigned.error();
      *address = *assigned;
    }
    member.peer_listen_address = member.peer_address;
    peers.push_back(format_socket_address(member.peer_address));
  }
  const config::Setting setting{kPeersKey, &peers};
  return config::save_settings(directory_ / kPeersFile, {&setting, 1});
}

Status LocalEtcd::start_members() {
  std::vector<Member*> members(members_.size());
  std::iota(members.begin(), members.end(), members_.data());
  return start_members(members);
}

Status LocalEtcd::start_members(const std::vector<Member*>& members) {
  const bool is_new_cluster = std::ranges::none_of(members_, has_member_data);
  std::vector<Member*> empty_members;
  for (Member* member : members) {
    member->process.kill();
    if (!is_new_cluster && !has_member_data(*member)) empty_members.push_back(member);
  }
  if (2 * empty_members.size() >= members_.size()) {
    return Error{
        ErrorCode::kDataLoss,
        fmt::format("{} of {} etcd members lost their data, so no quorum remains; delete "
                    "{}/etcd-* and follow docs/runbooks/etcd-lost.md (finished takes are kept)",
                    empty_members.size(), members_.size(), directory_.string())};
  }
  for (Member* member : members) {
    if (std::ranges::count(empty_members, member) != 0) continue;
    if (const Status status = member->process.start(get_command(*member)); !status) {
      return Error{status.error().code, status.error().message + " (Debian package etcd-server)"};
    }
  }
  for (Member* member : empty_members) {
    if (Status status = rejoin_member(*member); !status) return status;
  }
  return {};
}

Status LocalEtcd::rejoin_member(Member& member) {
  ManagedProcess& process = member.process;
  if (Status status = platform::create_directories(process.directory); !status) return status;
  auto child = rejoin_etcd_member(create_node_config(),
                                  {process.id,
                                   format_url(member.peer_address),
                                   process.get_data_directory(),
                                   {get_command(member), process.get_log_file(), process.cores,
                                    process.default_environment, process.timer_slack}});
  if (!child) return child.error();
  process.child = std::move(*child);
  return {};
}

config::NodeConfig LocalEtcd::create_node_config(config::Role role) const {
  config::NodeConfig config(role);
  config.etcd_endpoints.clear();
  for (const Member& member : members_) {
    config.etcd_endpoints.push_back(format_url(member.client_address));
  }
  config.etcd_ca_file = credentials_.etcd_client.ca_file;
  config.etcd_cert_file = credentials_.etcd_client.certificate_file;
  config.etcd_key_file = credentials_.etcd_client.key_file;
  config.cluster_secret_file = credentials_.cluster_secret;
  config.api_key_file = credentials_.api_key;
  return config;
}

std::vector<std::string> LocalEtcd::get_command(const Member& member) const {
  std::vector<std::string> peers;
  peers.reserve(members_.size());
  for (const Member& peer : members_) {
    peers.push_back(peer.process.id + "=" + format_url(peer.peer_address));
  }
  std::vector<std::string> command{
      "etcd",
      "--name=" + member.process.id,
      "--data-dir=" + member.process.get_data_directory().string(),
      "--listen-client-urls=" + format_url(member.client_address),
      "--advertise-client-urls=" + format_url(member.client_address),
      "--listen-peer-urls=" + format_url(member.peer_listen_address),
      "--initial-advertise-peer-urls=" + format_url(member.peer_address),
      fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
      "--pre-vote",
      "--strict-reconfig-check=false",
      "--auto-compaction-retention=5m",
      "--experimental-watch-progress-notify-interval=10s",
      "--quota-backend-bytes=8000000000",
      "--snapshot-count=2000",
      "--backend-batch-limit=1000",
      "--backend-batch-interval=1s",
      "--logger=zap",
      "--log-level=warn",
  };
  const platform::TlsFiles& files = credentials_.etcd_member;
  for (const std::string prefix : {"--", "--peer-"}) {
    command.insert(command.end(), {prefix + "client-cert-auth",
                                   prefix + "trusted-ca-file=" + files.ca_file.string(),
                                   prefix + "cert-file=" + files.certificate_file.string(),
                                   prefix + "key-file=" + files.key_file.string()});
  }
  return command;
}

}  // namespace cuckoo::local_cluster
