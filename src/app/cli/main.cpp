#include <fmt/core.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "app/cli/commands.h"
#include "app/cli/decimal_flags.h"
#include "app/cli/diagnostics.h"
#include "app/cli/directory_flags.h"

namespace {
constexpr int kFailureStatus = 1;
constexpr int kBadInputStatus = 2;
}  // namespace

int main(int argument_count, char** arguments) {
  using namespace cuckoo;
  spdlog::set_default_logger(spdlog::stderr_logger_mt("cuckoo"));
  spdlog::set_pattern("cuckoo: %l: %v");

  CLI::App app("Cuckoo Stage: a karaoke mixer and take recorder", "cuckoo");
  app.set_version_flag("--version", "cuckoo " CUCKOO_VERSION);
  cli::Context context(app);
  cli::register_up_command(app, context);
  cli::register_api_commands(app, context);
  cli::register_server_commands(app, context);
  cli::register_audio_commands(app, context);
  app.require_subcommand(1);
  cli::make_integer_flags_decimal(app);
  cli::refuse_tilde_in_directory_flags(app);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    // CLI11 reports a misspelt command only as a missing one.
    if (error.get_name() == "RequiredError" && !app.remaining(true).empty()) {
      app.exit(CLI::ExtrasError(app.remaining(true)));
      return kBadInputStatus;
    }
    if (argument_count == 1) cli::print_diagnostic("{}", app.help());
    return app.exit(error) == 0 ? 0 : kBadInputStatus;
  }

  const Status status = context.run_action();
  if (status) return 0;
  cli::print_diagnostic("cuckoo: error: {}\n", status.error().message);
  return status.has_error(ErrorCode::kInvalidArgument) ? kBadInputStatus : kFailureStatus;
}
