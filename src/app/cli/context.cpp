#include "app/cli/context.h"

#include <CLI/CLI.hpp>
#include <cstdio>
#include <system_error>

#include "platform/files.h"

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

Status Context::run_action() const {
  try {
    Status status = action_();
    if (!status || std::fflush(stdout) == 0) return status;
  } catch (const std::system_error& error) {
    // fmt::print() throws if a write fails.
    if (std::ferror(stdout) == 0) throw;
    errno = error.code().value();
  }
  return platform::make_errno_error("write to standard output");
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
