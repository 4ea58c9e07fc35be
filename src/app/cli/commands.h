#pragma once

#include "app/cli/context.h"

// Each function adds subcommands to `app` and gives them actions through Context::set_action().

namespace cuckoo::cli {

/// up
void register_up_command(CLI::App& app, Context& context);

/// mixer, store, coordinator
void register_server_commands(CLI::App& app, Context& context);

/// status, room, song, take, node
void register_api_commands(CLI::App& app, Context& context);

/// sing, listen, upload
void register_audio_commands(CLI::App& app, Context& context);

}  // namespace cuckoo::cli
