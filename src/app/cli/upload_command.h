#pragma once

#include "app/cli/context.h"

namespace cuckoo::cli {

/// Each configuration file has its own, so that no cluster is sent another's frames.
std::string get_default_spool_directory(const Context& context);

void add_spool_option(CLI::App& command, std::string& spool_directory);

void register_upload_command(CLI::App& app, Context& context);

}  // namespace cuckoo::cli
