#include "app/node/node.h"

#include <fmt/format.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "app/config/addresses.h"
#include "app/config/etcd_connection.h"
#include "app/config/secret_file.h"
#include "app/node/logging.h"
#include "app/node/monitoring.h"
#include "app/node/service.h"
#include "base/log.h"
#include "cluster/commit_relay.h"
#include "cluster/encrypting_store.h"
#include "cluster/keys.h"
#include "cluster/upgrading_store.h"
#include "platform/etcd/etcd_store.h"
#include "platform/files.h"
#include "platform/server/tls_transport.h"
#include "store/client/placement_map.h"

namespace cuckoo::node {
namespace {

using config::make_setting_error;
using config::NodeConfig;

struct RoleDefinition {
  pb::NodeRole record_role;
  Result<std::unique_ptr<Service>> (*create_service)(const ServiceContext&);
};

const RoleDefinition& get_role_definition(config::Role role) {
  static constexpr std::array<RoleDefinition, 3> kDefinitions{{
      {pb::NODE_ROLE_MIXER, create_mixer_service},
      {pb::NODE_ROLE_STORE, create_store_service},
      {pb::NODE_ROLE_COORDINATOR, create_coordinator_service},
  }};
  return kDefinitions.at(static_cast<size_t>(role));
}

Result<pb::NodeRecord> describe_node(const NodeConfig& config, const SocketAddress& bound_address) {
  utsname host{};
  uname(&host);
  pb::NodeRecord record;
  record.set_role(get_role_definition(config.role).record_role);
  record.set_pid(getpid());
  record.set_rack(config.rack.empty() ? host.nodename : config.rack);
  record.set_id(config.id.empty() ? fmt::format("{}-{}-{}", config::get_role_name(config.role),
                                                host.nodename, bound_address.port)
                                  : config.id);
  for (const auto& [key, name] : {std::pair("id", record.id()), {"rack", record.rack()}}) {
    const auto is_allowed = [](uint8_t character) {
      return std::isalnum(character) != 0 || character == '-' || character == '_' ||
             character == '.';
    };
    if (name.size() > 100 || !std::ranges::all_of(name, is_allowed)) {
      return make_setting_error(key, "must be at most 100 letters, digits, '-', '_' and '.'");
    }
  }
  record.set_rpc_address(config.advertise.empty() ? format_socket_address(bound_address)
                                                  : config.advertise);
  const Result<http::Origin> origin = http::parse_origin("http://" + record.rpc_address());
  const Result<SocketAddress> literal = parse_socket_address(record.rpc_address());
  if (!origin || origin->address != record.rpc_address() ||
      (literal && config::is_wildcard(*literal))) {
    return make_setting_error(
        "advertise", "must be a HOST:PORT that other nodes can reach, not " + record.rpc_address());
  }
  return record;
}

Status run_service(const ServiceContext& context, const platform::TlsTransport& transport) {
  const auto created = get_role_definition(context.config.role).create_service(context);
  if (!created) return created.error();
  Service& service = **created;
  platform::EventLoop& loop = context.platform.get_loop();
  bool is_draining = false;

  const auto collect_metrics = [&](Metrics& metrics) {
    metrics.push_back({"cuckoo_etcd_connected", "1 if the node renewed its lease recently.",
                       static_cast<double>(context.directory.is_connected())});
    const cluster::EtcdGuard& guard = context.environment.etcd_guard;
    metrics.push_back(
        {"cuckoo_etcd_refused",
         "1 while etcd is empty, a backup or another cluster's, until an operator acts.",
         static_cast<double>(!guard.get_refusal_reason().empty())});
    transport.collect_metrics(metrics);
    service.collect_metrics(metrics);
  };
  // Until the node has registered, the cluster's status describes its previous run.
  const auto is_ready = [&] {
    return !is_draining && context.directory.has_registered() && service.is_ready();
  };
  const auto monitoring_server =
      start_monitoring_server(loop, context.config, {is_ready, collect_metrics});
  if (!monitoring_server) return monitoring_server.error();

  Status status;
  loop.set_termination_handler([&](int signal_number) {
    if (signal_number != SIGTERM || std::exchange(is_draining, true)) return loop.stop();
    log_info("draining");
    service.drain().then([&](Unit) { loop.stop(); });
    loop.schedule_after(std::chrono::seconds(context.config.drain_timeout_s), [&] {
      status = Error{ErrorCode::kUnavailable, "rooms remained after drain_timeout_s"};
      loop.stop();
    });
  });
  log_info("started at {}", context.directory.get_self().rpc_address());
  loop.run();
  log_info("stopping");
  return status;
}

}  // namespace

Result<std::vector<protocol::Key>> load_secret_keys(std::string_view key,
                                                    const std::filesystem::path& path) {
  // Ignoring a real secret would make the data that it encrypts unreadable.
  const auto lines = config::load_secrets(key, path, config::AmbiguousComment::kRefuse);
  if (!lines) return lines.error();
  std::vector<protocol::Key> secrets;
  for (const std::string& line : *lines) {
    secrets.push_back(protocol::compute_sha256(as_byte_span(line)));
  }
  return secrets;
}

Status run_node(const NodeConfig& config) {
  Platform platform;
  Status status = run_node(config, platform);
  flush_log_before_exit();
  return status;
}

Status run_node(const NodeConfig& config, Platform& platform) {
  platform::raise_open_file_limit();
  std::ignore = std::signal(SIGPIPE, SIG_IGN);  // A closed log pipe must not end the node.
  const Result<SocketAddress> listen_address =
      config::parse_address_setting("listen", config.listen);
  if (!listen_address) return listen_address.error();
  const auto secrets = load_secret_keys("cluster_secret_file", config.cluster_secret_file);
  if (!secrets) return secrets.error();
  platform::EventLoop& loop = platform.get_loop();
  const auto etcd_tls = create_etcd_tls_context(config);
  if (!etcd_tls) return etcd_tls.error();

  platform::TlsTransport transport(loop, platform.create_connector(), *secrets);
  const Result<SocketAddress> bound_address = transport.listen(*listen_address);
  if (!bound_address) return bound_address.error();
  Result<pb::NodeRecord> record = describe_node(config, *bound_address);
  if (!record) return record.error();
  if (Status status = configure_logging(config.log_format, record->id()); !status) return status;

  SecureRandom random;
  std::vector<std::string> endpoints = config.etcd_endpoints;
  std::ranges::shuffle(endpoints, random);
  etcd::Client etcd_client(loop, platform.create_connector(), *etcd_tls, endpoints);
  etcd_client.maintain_connections();
  etcd_client.follow_leader();
  etcd::EtcdStore etcd_store(etcd_client, config.role == config::Role::kCoordinator
                                              ? cluster::CommitBatcher::kCoordinatorLinger
                                              : Duration());
  cluster::UpgradingStore upgrading_store(loop, etcd_store);
  cluster::EncryptingStore encrypting_store(upgrading_store, random, *secrets,
                                            {cluster::kRoomPrefix, cluster::kEventSegmentPrefix,
                                             cluster::kEventArchivePrefix, store::kSealPrefix});
  cluster::EtcdGuard guard(platform.get_scheduler(), random,
                           platform.wrap_key_value_store(encrypting_store), etcd_client);
  const Environment environment{platform.get_scheduler(), random, transport, guard, guard};
  cluster::NodeDirectory directory(environment, *record);
  etcd_client.get_selector().set_node_counter(
      [&directory] { return directory.get_nodes().size(); });
  cluster::RelayingStore relaying_store(environment, directory);
  const Environment service_environment{environment.scheduler, random, transport, relaying_store,
                                        guard};
  return run_service({config, platform, service_environment, directory, *secrets}, transport);
}

}  // namespace cuckoo::node
