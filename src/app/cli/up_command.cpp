#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "app/cli/commands.h"
#include "app/local_cluster/local_cluster.h"
#include "base/log.h"
#include "platform/event_loop.h"

namespace cuckoo::cli {
namespace {

using local_cluster::LocalCluster;

struct UpOptions {
  local_cluster::ClusterOptions cluster{.base_port = 7400};
  std::string data_directory;
  std::string engine;
  uint32_t thread_seat_limit = 0;
};

/// Reports each process that has exited. The rest of the cluster runs on.
void reap_processes(LocalCluster& cluster) {
  for (local_cluster::ManagedProcess* process : cluster.get_processes()) {
    if (!process->child || process->is_running()) continue;
    log_warning("{}", process->describe_exit());
    process->kill();
  }
}

size_t count_node_directories(const std::filesystem::path& data_directory, std::string_view role) {
  size_t count = 0;
  while (std::filesystem::exists(data_directory / fmt::format("{}-{}", role, count))) ++count;
  return count;
}

/// A restarted cluster keeps the node counts that `command` does not give, and all its stores.
Status restore_node_counts(const CLI::App& command, UpOptions& options) {
  local_cluster::ClusterOptions& cluster = options.cluster;
  for (const auto& [role, count] : {std::pair("mixer", &cluster.mixer_count),
                                    {"store", &cluster.store_count},
                                    {"coordinator", &cluster.coordinator_count}}) {
    const size_t earlier_count = count_node_directories(options.data_directory, role);
    if (command.count(fmt::format("--{}s", role)) == 0 && earlier_count != 0)
      *count = count == &cluster.store_count ? std::max(*count, earlier_count) : earlier_count;
  }
  const size_t store_count = count_node_directories(options.data_directory, "store");
  if (cluster.store_count >= store_count) return {};
  return Error{
      ErrorCode::kInvalidArgument,
      fmt::format("--stores is {}, but {} holds the takes of {} stores; omit the option, or "
                  "drain the last stores and delete their directories",
                  cluster.store_count, options.data_directory, store_count)};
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
  if (exists(client_file, ignored) &&
      !exists(options.cluster.data_directory / "store-0", ignored)) {
    return Error{
        ErrorCode::kInvalidArgument,
        client_file.string() + " was not written by `cuckoo up`; choose another --data-dir"};
  }
  LocalCluster cluster(options.cluster);
  Status status = cluster.plan_nodes();
  if (status.has_error(ErrorCode::kConflict)) {
    return Error{ErrorCode::kConflict, status.error().message + "; choose another --base-port"};
  }
  if (!status) return status;
  for (LocalCluster::Node& node : cluster.get_nodes()) {
    node.config.engine = options.engine;
    node.config.thread_seat_limit = options.thread_seat_limit;
  }

  std::filesystem::remove(client_file);
  log_info("starting {} processes; each logs to {}", cluster.get_processes().size(),
           (options.cluster.data_directory / "NODE/log").string());
  status = cluster.start_nodes();
  if (status) status = cluster.wait_until_ready([&] { return wait_for_signal(1ms); });
  if (is_stopping) return {};
  if (status) status = config::save_client_config(client_file, cluster.get_client_config());
  if (!status) return status;

  log_info("ready at {}; Ctrl-C stops the cluster. In another terminal: export CUCKOO_CONFIG={}",
           cluster.get_client_config().coordinators.front(), absolute(client_file).string());
  while (!wait_for_signal(100ms)) reap_processes(cluster);
  std::filesystem::remove(client_file);
  return {};
}

}  // namespace

void register_up_command(CLI::App& app, Context& context) {
  const auto options = std::make_shared<UpOptions>();
  local_cluster::ClusterOptions& cluster = options->cluster;
  CLI::App& command = *app.add_subcommand("up", "Run a whole cluster on this machine's loopback");
  command.option_defaults()->always_capture_default();
  command.add_option("--data-dir", options->data_directory, "Directory for data, secrets and logs")
      ->required();
  command.add_option("--mixers", cluster.mixer_count, "Mixer nodes")->check(CLI::Range(1, 1000));
  command.add_option("--stores", cluster.store_count, "Store nodes")->check(CLI::Range(3, 100));
  command.add_option("--coordinators", cluster.coordinator_count, "Coordinators, and etcd members")
      ->check(CLI::Range(1, 9));
  command.add_option("--base-port", cluster.base_port, "First port, which serves the API. 0: any")
      ->check(CLI::Range(0, 65535));
  command.add_flag("--ipv6", cluster.uses_ipv6, "Listen on [::1] instead of 127.0.0.1");
  command.add_option("--mixer-threads", cluster.mixer_thread_count, "Mix threads per mixer")
      ->check(CLI::Range(1, 256));
  command.add_option("--engine", options->engine, "As for `cuckoo mixer`");
  command.add_option("--thread-seat-limit", options->thread_seat_limit, "As for `cuckoo mixer`");
  context.set_action(command, [&command, options] {
    const Status status = restore_node_counts(command, *options);
    return status ? run_local_cluster(*options) : status;
  });
}

}  // namespace cuckoo::cli
