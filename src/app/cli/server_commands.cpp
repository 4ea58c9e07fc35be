#include <CLI/CLI.hpp>

#include "app/cli/commands.h"
#include "app/local_cluster/credentials.h"
#include "app/local_cluster/etcd_rejoin.h"
#include "app/node/node.h"
#include "base/log.h"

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

/// Runs the node with the settings of `file`, overridden by the flags that were given.
Status run_configured_node(const CLI::App& command, NodeConfig& flag_values,
                           const std::string& file) {
  NodeConfig config(flag_values.role);
  const std::vector<Setting> settings = config::bind_node_settings(config);
  if (!file.empty()) {
    if (Status status = config::load_settings(file, settings); !status) return status;
  }
  const std::vector<Setting> flags = config::bind_node_settings(flag_values);
  for (size_t index = 0; index < settings.size(); ++index) {
    if (command.count(config::get_flag_name(flags[index].key)) == 0) continue;
    std::visit([&]<typename T>(T* variable) { *variable = *std::get<T*>(flags[index].variable); },
               settings[index].variable);
  }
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

}  // namespace

void register_server_commands(CLI::App& app, Context& context) {
  using enum config::Role;
  for (const config::Role role : {kMixer, kStore, kCoordinator}) {
    register_node_command(app, context, role);
  }
  register_secrets_command(app, context);
  register_etcd_command(app, context);
}

}  // namespace cuckoo::cli
