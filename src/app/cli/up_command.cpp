#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "app/cli/commands.h"
#include "app/config/secret_file.h"
#include "app/local_cluster/lan_access.h"
#include "base/log.h"
#include "platform/event_loop.h"

namespace cuckoo::cli {
namespace {

using local_cluster::LocalCluster;

constexpr int kMaxMixerCount = 1000;
constexpr int kMaxStoreCount = 100;
constexpr int kMaxCoordinatorCount = 9;
constexpr Duration kSlowStartDuration = 10s;

struct UpOptions {
  local_cluster::ClusterOptions cluster{.base_port = 7400};
  std::string data_directory;
  std::string engine;
  std::filesystem::path webhook_directory;
  uint32_t thread_seat_limit = 0;
  bool uses_lan = false;
  std::optional<std::string> lan_ip;
};

/// Reports each process that has exited. The rest of the cluster runs on.
void reap_processes(LocalCluster& cluster) {
  for (local_cluster::ManagedProcess* process : cluster.get_processes()) {
    if (!process->child || process->is_running()) continue;
    log_warning("{}", process->describe_exit());
    process->kill();
  }
}

/// Counts up to the highest index, because a lost directory leaves a gap.
uint32_t count_node_directories(const std::filesystem::path& data_directory, std::string_view role,
                                uint32_t max_count) {
  std::error_code ignored;
  uint32_t count = max_count;
  while (count > 0 && !exists(data_directory / fmt::format("{}-{}", role, count - 1), ignored))
    --count;
  return count;
}

/// Of the last start. Their directories remain when a count is lowered, and can be lost.
struct NodeCounts {
  static std::filesystem::path get_path(const UpOptions& options) {
    return std::filesystem::path(options.data_directory) / "node-counts.toml";
  }

  std::vector<config::Setting> bind_settings() {
    return {
        {"mixers", &mixer_count}, {"coordinators", &coordinator_count}, {"stores", &store_count}};
  }

  uint32_t mixer_count = 0;
  uint32_t coordinator_count = 0;
  uint32_t store_count = 0;
};

Status save_node_counts(const UpOptions& options) {
  NodeCounts counts{static_cast<uint32_t>(options.cluster.mixer_count),
                    static_cast<uint32_t>(options.cluster.coordinator_count),
                    static_cast<uint32_t>(options.cluster.store_count)};
  return config::save_settings(NodeCounts::get_path(options), counts.bind_settings());
}

/// A restarted cluster keeps the node counts that `command` does not give, and all its stores.
Status restore_node_counts(const CLI::App& command, UpOptions& options) {
  local_cluster::ClusterOptions& cluster = options.cluster;
  NodeCounts earlier{
      count_node_directories(options.data_directory, "mixer", kMaxMixerCount),
      count_node_directories(options.data_directory, "coordinator", kMaxCoordinatorCount)};
  const std::filesystem::path counts_file = NodeCounts::get_path(options);
  if (std::error_code ignored; exists(counts_file, ignored)) {
    if (Status status = config::load_settings(counts_file, earlier.bind_settings()); !status)
      return status;
  }
  if (command.count("--mixers") == 0 && earlier.mixer_count != 0)
    cluster.mixer_count = earlier.mixer_count;
  if (command.count("--coordinators") == 0 && earlier.coordinator_count != 0)
    cluster.coordinator_count = earlier.coordinator_count;
  const size_t store_count =
      count_node_directories(options.data_directory, "store", kMaxStoreCount);
  if (command.count("--stores") == 0)
    cluster.store_count = std::max<size_t>({cluster.store_count, store_count, earlier.store_count});
  if (cluster.store_count >= store_count) return {};
  return Error{
      ErrorCode::kInvalidArgument,
      fmt::format("--stores is {}, but {} holds the takes of {} stores; omit the option, or "
                  "drain the last stores and delete their directories",
                  cluster.store_count, options.data_directory, store_count)};
}

/// True if `client_file` is, byte for byte, what `up` writes for this directory's cluster on some
/// ports of loopback or of --lan. A killed `up` leaves such a file.
bool is_own_client_file(const std::filesystem::path& client_file) {
  const Result<std::string> text = platform::read_file(client_file);
  const Result<config::ClientConfig> client = config::load_client_config(client_file);
  const std::filesystem::path secrets_directory = client_file.parent_path() / "secrets";
  const auto api_keys = config::load_secrets(
      "api_key_file", local_cluster::CredentialFiles(secrets_directory).api_key);
  std::error_code ignored;
  const bool is_lan =
      client && equivalent(client->ca_file.parent_path().parent_path(), secrets_directory, ignored);
  const auto is_local = [](const std::string& url) {
    return url.starts_with("http://127.0.0.1:") || url.starts_with("http://[::1]:");
  };
  return text && client && api_keys && std::ranges::count(*api_keys, client->api_key) != 0 &&
         (is_lan ||
          (client->ca_file.empty() && std::ranges::all_of(client->coordinators, is_local))) &&
         *text == config::format_client_config(*client);
}

std::string format_recovery_command(LocalCluster& cluster) {
  std::vector<std::string> store_ids;
  for (const LocalCluster::Node& node : cluster.get_nodes()) {
    if (node.config.role == config::Role::kStore) store_ids.push_back(node.config.id);
  }
  return fmt::format("cuckoo cluster recover --config {} --stores {}",
                     cluster.get_node(store_ids.front()).get_config_file().string(),
                     fmt::join(store_ids, ","));
}

/// Any origin is allowed, because the API's credentials are not cookies.
Status enable_browsers(LocalCluster& cluster) {
  for (LocalCluster::Node& node : cluster.get_nodes()) {
    node.config.allowed_origins = {"*"};
    if (node.config.role != config::Role::kMixer) continue;
    const Result<SocketAddress> address = cluster.get_ports().allocate_ports(1);
    if (!address) return address.error();
    node.config.browser_port = address->port;
  }
  return {};
}

Status apply_lan_options(const UpOptions& options, LocalCluster& cluster) {
  if (!options.uses_lan && !options.lan_ip) return {};
  const Result<std::string> ip = options.lan_ip ? *options.lan_ip : local_cluster::find_lan_ip();
  if (!ip) return ip.error();
  return local_cluster::enable_lan_access(
      cluster, std::filesystem::absolute(options.data_directory) / "secrets", *ip);
}

Status run_local_cluster(UpOptions options) {
  platform::EventLoop loop;
  bool is_stopping = false;
  loop.set_termination_handler([&](int /*signal_number*/) { is_stopping = true; });
  const auto wait_for_signal = [&](Duration timeout) {
    loop.run_until_ready(loop.sleep_for(timeout));
    return is_stopping;
  };
  platform::raise_open_file_limit();
  options.cluster.data_directory = options.data_directory;
  options.cluster.node_program = platform::get_program_path();
  // The file's presence tells scripts that the cluster is ready.
  const std::filesystem::path client_file = options.cluster.data_directory / "client.toml";
  std::error_code ignored;
  if (exists(client_file, ignored) && !is_own_client_file(client_file)) {
    return Error{ErrorCode::kInvalidArgument,
                 client_file.string() +
                     " was not written by `cuckoo up`; move it, or choose another --data-dir"};
  }
  LocalCluster cluster(options.cluster);
  Status status = cluster.plan_nodes();
  if (status) status = enable_browsers(cluster);
  if (status.has_error(ErrorCode::kConflict)) {
    return Error{ErrorCode::kConflict, status.error().message + "; choose another --base-port"};
  }
  if (status) status = apply_lan_options(options, cluster);
  if (!status) return status;
  for (LocalCluster::Node& node : cluster.get_nodes()) {
    node.config.engine = options.engine;
    if (!options.webhook_directory.empty())
      node.config.webhook_dir = std::filesystem::absolute(options.webhook_directory);
    node.config.thread_seat_limit = options.thread_seat_limit;
  }

  std::filesystem::remove(client_file);
  log_info("starting {} processes; each logs to {}", cluster.get_processes().size(),
           (options.cluster.data_directory / "NODE/log").string());
  status = cluster.start_nodes();
  Time hint_time = loop.now() + kSlowStartDuration;
  const auto poll_start = [&] {
    if (loop.now() > hint_time) {
      hint_time = Time::max();
      log_warning("not ready yet. If etcd has lost its data, run in another terminal: {}",
                  format_recovery_command(cluster));
      log_warning(
          "if a store has lost its directory, stop the cluster, rename loss-id to accept-data-loss "
          "in that store's data directory, and start it again");
    }
    return wait_for_signal(1ms);
  };
  if (status) status = cluster.wait_until_ready(poll_start);
  if (is_stopping) return {};
  if (status) status = save_node_counts(options);
  if (status) status = config::save_client_config(client_file, cluster.get_client_config());
  if (!status) return status;

  log_info("ready at {}; Ctrl-C stops the cluster. In another terminal: export CUCKOO_CONFIG={}",
           cluster.get_client_config().coordinators.front(), absolute(client_file).string());
  while (!wait_for_signal(100ms)) reap_processes(cluster);
  const Result<std::string> client_text = platform::read_file(client_file);
  if (client_text && *client_text == config::format_client_config(cluster.get_client_config()))
    std::filesystem::remove(client_file);
  return {};
}

}  // namespace

void register_up_command(CLI::App& app, Context& context) {
  const auto options = std::make_shared<UpOptions>();
  local_cluster::ClusterOptions& cluster = options->cluster;
  CLI::App& command = *app.add_subcommand("up", "Run a whole cluster on this machine");
  command.option_defaults()->always_capture_default();
  command.add_option("--data-dir", options->data_directory, "Directory for data, secrets and logs")
      ->required();
  command.add_option("--mixers", cluster.mixer_count, "Mixer nodes")
      ->check(CLI::Range(1, kMaxMixerCount));
  command.add_option("--stores", cluster.store_count, "Store nodes")
      ->check(CLI::Range(3, kMaxStoreCount));
  command.add_option("--coordinators", cluster.coordinator_count, "Coordinators, and etcd members")
      ->check(CLI::Range(1, kMaxCoordinatorCount));
  command.add_option("--base-port", cluster.base_port, "First port, which serves the API. 0: any")
      ->check(CLI::Range(0, 65535));
  CLI::Option* ipv6 =
      command.add_flag("--ipv6", cluster.uses_ipv6, "Listen on [::1] instead of 127.0.0.1");
  command
      .add_flag("--lan", options->uses_lan,
                "Serve phones on this machine's network, over HTTPS with a certificate of its own")
      ->excludes(ipv6);
  command.add_option("--lan-ip", options->lan_ip, "As --lan, on this IPv4 address")->excludes(ipv6);
  command.add_flag("--archive", cluster.archives_takes,
                   "Copy finished takes to DATA_DIR/objects; implied once a take is there");
  command.add_option("--mixer-threads", cluster.mixer_thread_count, "Mix threads per mixer")
      ->check(CLI::Range(1, 256));
  command.add_option("--webhook-dir", options->webhook_directory, "As for `cuckoo coordinator`");
  command.add_option("--engine", options->engine, "As for `cuckoo mixer`");
  command.add_option("--thread-seat-limit", options->thread_seat_limit, "As for `cuckoo mixer`");
  context.set_action(command, [&command, options] {
    const Status status = restore_node_counts(command, *options);
    return status ? run_local_cluster(*options) : status;
  });
}

}  // namespace cuckoo::cli
