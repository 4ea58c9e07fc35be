#include "app/local_cluster/local_cluster.h"

#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <csignal>

#include "app/config/secret_file.h"
#include "app/local_cluster/cluster_administration.h"
#include "base/check.h"
#include "platform/http_client.h"

namespace cuckoo::local_cluster {
namespace {

using config::Role;

constexpr Duration kReadyTimeout = 120s;
constexpr Duration kStopTimeout = 3s;

SocketAddress get_base_address(const ClusterOptions& options) {
  return *parse_socket_address(
      fmt::format("{}:{}", options.uses_ipv6 ? "[::1]" : "127.0.0.1", options.base_port));
}

}  // namespace

LocalCluster::LocalCluster(const ClusterOptions& options)
    : options_(options),
      directory_(std::filesystem::current_path() / options.data_directory),
      ports_(get_base_address(options)),
      etcd_(directory_) {}

// The members' destructors kill what remains. That includes etcd, which is crash-safe and would
// otherwise spend seconds on handing its leadership to members that are stopping too.
LocalCluster::~LocalCluster() {
  for (const Node& node : nodes_) {
    node.process.send_signal(SIGINT);
    node.process.send_signal(SIGCONT);
  }
  const Time deadline = platform::read_monotonic_clock() + kStopTimeout;
  for (const Node& node : nodes_) {
    if (node.process.child)
      node.process.child->wait_for_exit(deadline - platform::read_monotonic_clock());
  }
}

Status LocalCluster::lock_directory() {
  if (Status status = platform::create_directories(directory_); !status) return status;
  directory_lock_ = platform::FileDescriptor(open(directory_.c_str(), O_DIRECTORY | O_CLOEXEC));
  if (!directory_lock_) return platform::make_errno_error("open " + directory_.string());
  if (flock(directory_lock_.get(), LOCK_EX | LOCK_NB) == 0) return {};
  return Error{ErrorCode::kUnavailable, "another cluster is running in " + directory_.string()};
}

Status LocalCluster::plan_nodes() {
  if (Status status = lock_directory(); !status) return status;
  if (Status status = etcd_.load_state(ports_); !status) return status;
  std::vector<std::string> api_addresses;
  while (api_addresses.size() < options_.coordinator_count) {
    const Result<SocketAddress> address = ports_.allocate_ports(1);
    if (!address) return address.error();
    api_addresses.push_back(format_socket_address(*address));
    client_config_.coordinators.push_back("http://" + api_addresses.back());
  }
  if (Status status = etcd_.plan_members(options_.coordinator_count, ports_,
                                         options_.mixer_count * options_.mixer_thread_count);
      !status)
    return status;
  for (const auto& [role, count] : {std::pair(Role::kCoordinator, options_.coordinator_count),
                                    {Role::kStore, options_.store_count},
                                    {Role::kMixer, options_.mixer_count}}) {
    for (size_t index = 0; index < count; ++index) {
      if (Status status = plan_node(role, index); !status) return status;
      if (role == Role::kCoordinator) nodes_.back().config.api_listen = api_addresses[index];
    }
  }
  const auto api_keys = config::load_secrets("api_key_file", etcd_.get_credentials().api_key);
  if (!api_keys) return api_keys.error();
  client_config_.api_key = api_keys->front();
  return {};
}

Status LocalCluster::plan_node(Role role, size_t index) {
  const size_t media_port_count = role == Role::kMixer ? options_.mixer_thread_count : 0;
  Result<SocketAddress> address = ports_.allocate_ports(2 + media_port_count);
  if (!address) return address.error();
  const std::string id = fmt::format("{}-{}", config::get_role_name(role), index);
  Node node{{id, directory_ / id}, etcd_.create_node_config(role)};
  config::NodeConfig& config = node.config;
  config.id = id;
  config.rack = fmt::format("rack-{}", index);
  config.threads = options_.mixer_thread_count;
  config.data_dir = node.process.get_data_directory();
  config.objects_dir = directory_ / "objects";
  // Without the setting, deletions and erasures could not reach the takes that are archived.
  std::error_code ignored;
  config.archive =
      options_.archives_takes || exists(config.objects_dir / "archive" / "takes", ignored);
  for (std::string* setting :
       {&config.listen, &config.metrics_listen, config.media_listen.data()}) {
    *setting = format_socket_address(*address);
    ++address->port;
  }
  nodes_.push_back(std::move(node));
  return {};
}

Status LocalCluster::start_nodes() {
  const bool is_new = std::ranges::none_of(nodes_, [](const Node& node) {
    std::error_code ignored;
    return exists(node.get_config_file(), ignored) || exists(node.config.data_dir, ignored);
  });
  Status status = etcd_.start_members();
  if (status && is_new) status = initialize_cluster();
  for (Node& node : nodes_) {
    if (status) status = start_node(node);
  }
  return status;
}

Status LocalCluster::start_node(Node& node) const {
  Status status = platform::create_directories(node.process.directory);
  if (status) status = save_settings(node.get_config_file(), bind_node_settings(node.config));
  if (!status) return status;
  return node.process.start({options_.node_program, config::get_role_name(node.config.role),
                             "--config", node.get_config_file()});
}

Status LocalCluster::initialize_cluster() const {
  const Status status = local_cluster::initialize_cluster(etcd_.create_node_config());
  // An earlier start can have ended before it started a node.
  return status.has_error(ErrorCode::kConflict) ? Status() : status;
}

Status LocalCluster::recover_cluster() const {
  store::RecoveryOptions options;
  for (const Node& node : nodes_) {
    if (node.config.role == Role::kStore && node.process.is_running())
      options.store_ids.insert(node.config.id);
  }
  const auto map = local_cluster::recover_cluster(etcd_.create_node_config(), options);
  return map ? Status() : map.error();
}

Status LocalCluster::wait_until_ready(const std::function<bool()>& is_cancelled) {
  platform::EventLoop loop;
  const auto client = platform::create_http_client(loop);
  const Time deadline = loop.now() + kReadyTimeout;
  const auto is_ready = [&](const Node& node) {
    const Result<http::Response> response = loop.run_until_ready(
        (*client)->send_request("http://" + node.config.metrics_listen, {.target = "/readyz"}, 1s));
    return response && response->status == 200;
  };
  for (const Node& node : nodes_) {
    while (!is_ready(node)) {
      for (const ManagedProcess* process : get_processes()) {
        if (!process->is_running()) return Error{ErrorCode::kUnavailable, process->describe_exit()};
      }
      if (loop.now() > deadline || (is_cancelled && is_cancelled())) {
        return Error{ErrorCode::kUnavailable,
                     fmt::format("{} did not become ready; see {}", node.process.id,
                                 node.process.get_log_file().string())};
      }
      loop.run_until_ready(loop.sleep_for(30ms));
    }
  }
  return {};
}

LocalCluster::Node& LocalCluster::get_node(const std::string& id) {
  const auto node = std::ranges::find(nodes_, id, [](const Node& node) { return node.config.id; });
  CUCKOO_CHECK(node != nodes_.end());
  return *node;
}

std::vector<ManagedProcess*> LocalCluster::get_processes() {
  std::vector<ManagedProcess*> processes;
  for (LocalEtcd::Member& member : etcd_.get_members()) processes.push_back(&member.process);
  for (Node& node : nodes_) processes.push_back(&node.process);
  return processes;
}

}  // namespace cuckoo::local_cluster
