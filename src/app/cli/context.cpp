#include "app/cli/context.h"

#include <CLI/CLI.hpp>

namespace cuckoo::cli {

Context::Context(CLI::App& app) {
  app.fallthrough();
  app.add_option("--config", config_path_, "The cluster's client.toml, which `cuckoo up` writes")
      ->envname("CUCKOO_CONFIG")
      ->type_name("FILE");
  app.add_flag("--json", is_json_, "Print one JSON value");
}

void Context::set_action(CLI::App& command, std::function<Status()> action) {
  command.callback([this, action = std::move(action)] { action_ = action; });
}

Result<config::ClientConfig> Context::load_client_config() const {
  if (config_path_.empty()) {
    return Error{ErrorCode::kInvalidArgument,
                 "no cluster is configured: pass --config DIR/client.toml or set CUCKOO_CONFIG "
                 "(`cuckoo up --data-dir DIR` writes that file)"};
  }
  return config::load_client_config(config_path_);
}

}  // namespace cuckoo::cli
