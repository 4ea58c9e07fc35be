#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "app/cli/archive_command.h"
#include "app/cli/commands.h"
#include "app/local_cluster/cluster_administration.h"
#include "app/local_cluster/credentials.h"
#include "app/local_cluster/etcd_rejoin.h"
#include "app/node/browser_listeners.h"
#include "app/node/node.h"
#include "base/log.h"
#include "platform/block_cache/block_cache.h"

namespace cuckoo::cli {
namespace {

using config::NodeConfig;
using config::Setting;

/// Adds the flag of one setting.
struct FlagAdder {
  void operator()(bool* variable) const { command.add_flag(name, *variable, help); }
  void operator()(std::filesystem::path* variable) const {
    const auto assign = [variable](const std::string& text) { *variable = text; };
    command.add_option_function<std::string>(name, assign, help)->type_name("PATH");
  }
  void operator()(std::vector<std::string>* variable) const {
    command.add_option(name, *variable, help)->delimiter(',')->capture_default_str();
  }
  void operator()(auto* variable) const {
    command.add_option(name, *variable, help)->capture_default_str();
  }

  CLI::App& command;
  std::string name;
  const std::string& help;
};

void add_setting_flags(CLI::App& command, const std::vector<Setting>& settings) {
  for (const Setting& setting : settings) {
    std::visit(FlagAdder{command, config::get_flag_name(setting.key), setting.help},
               setting.variable);
  }
}

void apply_given_flags(const CLI::App& command, const std::vector<Setting>& flags,
                       const std::vector<Setting>& settings) {
  for (size_t index = 0; index < settings.size(); ++index) {
    if (command.count(config::get_flag_name(flags[index].key)) == 0) continue;
    std::visit([&]<typename T>(T* variable) { *variable = *std::get<T*>(flags[index].variable); },
               settings[index].variable);
  }
}

/// Runs the node with the settings of `file`, overridden by the flags that were given.
Status run_configured_node(const CLI::App& command, NodeConfig& flag_values,
                           const std::string& file) {
  NodeConfig config(flag_values.role);
  const std::vector<Setting> settings = config::bind_node_settings(config);
  if (!file.empty()) {
    if (Status status = config::load_settings(file, settings); !status) return status;
  }
  apply_given_flags(command, config::bind_node_settings(flag_values), settings);
  // At most 2.2 MB a thread.
  constexpr size_t kCachedBlocksPerSize = 256;
  platform::enable_block_cache(kCachedBlocksPerSize);
  return node::run_node(config);
}

void register_node_command(CLI::App& app, Context& context, config::Role role) {
  const std::string name = config::get_role_name(role);
  CLI::App& command = *app.add_subcommand(name, "Run one " + name + " node");
  const auto file = std::make_shared<std::string>();
  const auto flag_values = std::make_shared<NodeConfig>(role);
  command
      .add_option("--config", *file, "TOML file of these flags, with _ for -. Flags override it")
      ->type_name("FILE");
  add_setting_flags(command, config::bind_node_settings(*flag_values));
  context.set_action(command,
                     [=, &command] { return run_configured_node(command, *flag_values, *file); });
}

void register_relay_command(CLI::App& app, Context& context) {
  CLI::App& command = *app.add_subcommand("relay", "Run by a mixer, for browsers")->group("");
  const auto file = std::make_shared<std::string>();
  command.add_option("settings", *file)->required();
  context.set_action(command, [=] { return node::run_relay_command(*file); });
}

void register_secrets_command(CLI::App& app, Context& context) {
  CLI::App& group = *app.add_subcommand("secrets", "Create a cluster's credentials");
  CLI::App& command = *group.require_subcommand(1)->add_subcommand(
      "generate", "Write a cluster secret, an API key, a metrics token and etcd certificates");
  const auto directory = std::make_shared<std::string>();
  const auto etcd_hosts = std::make_shared<std::vector<std::string>>();
  command.add_option("--output-dir", *directory, "A new or empty directory")->required();
  command.add_option("--etcd-hosts", *etcd_hosts, "Names or IP addresses of the etcd members")
      ->delimiter(',');
  context.set_action(command,
                     [=] { return local_cluster::generate_credentials(*directory, *etcd_hosts); });
}

void register_etcd_command(CLI::App& app, Context& context) {
  CLI::App& group = *app.add_subcommand("etcd", "Repair the etcd cluster");
  CLI::App& command = *group.require_subcommand(1)->add_subcommand(
      "rejoin", "Rebuild the data directory of a stopped member that lost its disk");
  const auto config = std::make_shared<NodeConfig>(config::Role::kCoordinator);
  const auto options = std::make_shared<local_cluster::RejoinOptions>();
  add_setting_flags(command, {{"name", &options->name, "The member's name"},
                              {"peer_url", &options->peer_url, "The member's advertised peer URL"},
                              {"data_dir", &options->data_directory, "Its empty data directory"}});
  for (const char* name : {"--name", "--peer-url", "--data-dir"})
    command.get_option(name)->required();
  add_setting_flags(command, config::bind_etcd_settings(*config));
  command
      .add_option("command", options->etcd.command, "After --, etcd with its listen and TLS flags")
      ->required();
  context.set_action(command, [=]() -> Status {
    options->timeout = 10min;
    const auto member = local_cluster::rejoin_etcd_member(*config, *options);
    if (!member) return member.error();
    log_info("{} has caught up and is a voting member; start it as usual", options->name);
    return {};
  });
}

/// Adds a command that needs only etcd, and `action` with the etcd settings and the timeout.
CLI::App& add_cluster_command(CLI::App& group, Context& context, const std::string& name,
                              const std::string& help,
                              const std::function<Status(const NodeConfig&, Duration)>& action) {
  struct Arguments {
    std::string file;
    NodeConfig flag_values{config::Role::kStore};
    uint32_t timeout_s = 60;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *group.add_subcommand(name, help);
  command.add_option("--config", arguments->file, "Any node's TOML file, for its etcd settings")
      ->type_name("FILE");
  add_setting_flags(command, config::bind_etcd_settings(arguments->flag_values));
  add_setting_flags(command,
                    {{"timeout_s", &arguments->timeout_s, "How long to wait for answers"}});
  context.set_action(command, [=, &command]() -> Status {
    NodeConfig config(config::Role::kStore);
    if (!arguments->file.empty()) {
      Status status = config::load_settings(arguments->file, config::bind_all_settings(config));
      if (!status) return status;
    }
    apply_given_flags(command, config::bind_etcd_settings(arguments->flag_values),
                      config::bind_etcd_settings(config));
    return action(config, std::chrono::seconds(arguments->timeout_s));
  });
  return command;
}

Status run_recovery(const NodeConfig& config, const store::RecoveryOptions& options) {
  const Result<store::MapPointer> map = local_cluster::recover_cluster(config, options);
  if (!map) return map.error();
  std::vector<std::string> store_ids;
  for (const pb::PlacedStore& store : (*map)->stores()) store_ids.push_back(store.node_id());
  log_info(
      "incarnation {} has begun with the stores {}. If the cluster had others with data, their "
      "takes are not found until they run. If several stores have restarted since their last "
      "reports, they wait for an accepted loss (docs/runbooks/etcd-lost.md)",
      (*map)->incarnation(), fmt::join(store_ids, ", "));
  return {};
}

void register_cluster_commands(CLI::App& app, Context& context) {
  CLI::App& group = *app.add_subcommand("cluster", "Create a cluster, or replace its etcd");
  group.require_subcommand(1);
  add_cluster_command(group, context, "init", "Create a new cluster in an empty etcd",
                      [](const NodeConfig& config, Duration timeout) {
                        Status status = local_cluster::initialize_cluster(config, timeout);
                        if (status) log_info("created a cluster; it needs three running stores");
                        return status;
                      });
  const auto options = std::make_shared<store::RecoveryOptions>();
  CLI::App& recover = add_cluster_command(
      group, context, "recover", "Continue on an empty or restored etcd. Ends all open rooms",
      [options](const NodeConfig& config, Duration timeout) {
        options->timeout = timeout;
        return run_recovery(config, *options);
      });
  recover.add_option("--stores", options->store_ids, "The ids of all stores that have their data")
      ->delimiter(',')
      ->required();
  add_setting_flags(
      recover, {{"force", &options->is_forced, "Also if no node has found that etcd lacks data"},
                {"accept_missing_quorum", &options->accepts_missing_quorum,
                 "Also if two replicas of a placement group are gone. That group waits for them"}});
}

void register_archive_command(CLI::App& app, Context& context) {
  struct Arguments {
    std::string file;
    NodeConfig flag_values{config::Role::kCoordinator};
    bool purges = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& group = *app.add_subcommand("archive", "Check the archive of takes");
  CLI::App& command = *group.require_subcommand(1)->add_subcommand(
      "verify", "Read every archived take and song, and check their hashes. Needs no cluster");
  command.add_option("--config", arguments->file, "A coordinator's TOML file")->type_name("FILE");
  add_setting_flags(command, config::bind_object_store_settings(arguments->flag_values));
  add_setting_flags(command, {{"purge", &arguments->purges,
                               "Delete the files that remain of deleted takes and erased users"}});
  context.set_action(command, [=, &command, &context]() -> Status {
    NodeConfig config(config::Role::kCoordinator);
    if (!arguments->file.empty()) {
      Status status = config::load_settings(arguments->file, config::bind_node_settings(config));
      if (!status) return status;
    }
    apply_given_flags(command, config::bind_object_store_settings(arguments->flag_values),
                      config::bind_object_store_settings(config));
    return run_archive_verification(config, arguments->purges, context.is_json());
  });
}

}  // namespace

void register_server_commands(CLI::App& app, Context& context) {
  using enum config::Role;
  for (const config::Role role : {kMixer, kStore, kCoordinator}) {
    register_node_command(app, context, role);
  }
  register_relay_command(app, context);
  register_secrets_command(app, context);
  register_cluster_commands(app, context);
  register_etcd_command(app, context);
  register_archive_command(app, context);
}

}  // namespace cuckoo::cli
