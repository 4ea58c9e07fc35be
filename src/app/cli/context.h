#pragma once

#include <functional>

#include "app/config/client_config.h"

namespace CLI {
class App;
}

namespace cuckoo::cli {

/// The global options, and the action of the command that was given.
class Context {
 public:
  /// Adds the global options to `app`. They are accepted before or after a command's name.
  explicit Context(CLI::App& app);

  /// If `command` is given, `action` runs after parsing. An error is printed to standard error; the
  /// exit status is then 2 for kInvalidArgument and otherwise 1.
  void set_action(CLI::App& command, std::function<Status()> action);
  /// Also fails if standard output cannot be written.
  [[nodiscard]] Status run_action() const;

  /// Whether standard output must be exactly one JSON value.
  [[nodiscard]] bool is_json() const { return is_json_; }
  /// Loads the file named by --config or CUCKOO_CONFIG.
  [[nodiscard]] Result<config::ClientConfig> load_client_config() const;
  [[nodiscard]] const std::string& get_config_path() const { return config_path_; }

 private:
  std::string config_path_;
  bool is_json_ = false;
  std::function<Status()> action_;
};

}  // namespace cuckoo::cli
