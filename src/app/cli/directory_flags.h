#pragma once

#include <CLI/CLI.hpp>

#include "app/config/settings.h"

namespace cuckoo::cli {

/// A shell does not expand `--data-dir=~/x`, which would create a directory named "~". Call this
/// once `command` has all its options and subcommands.
inline void refuse_tilde_in_directory_flags(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (!option->get_name().ends_with("-dir")) continue;
    option->check([](const std::string& text) -> std::string {
      return config::has_unexpanded_tilde(text) ? "\"~\" is not expanded in " + text + "; use $HOME"
                                                : "";
    });
  }
  for (CLI::App* subcommand : command.get_subcommands({}))
    refuse_tilde_in_directory_flags(*subcommand);
}

}  // namespace cuckoo::cli
