#include "app/cli/upload_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "client/spool_directory/spool_upload.h"
#include "platform/files.h"
#include "protocol/crypto.h"

namespace cuckoo::cli {
namespace {

struct UploadArguments {
  std::string spool_directory;
  int timeout_s = 120;
};

Status upload_and_print(const Context& context, const UploadArguments& arguments) {
  const auto config = context.load_client_config();
  if (!config) return config.error();
  const Result<spool::SpoolStatus> status = spool::upload_spool_directory(
      {.coordinators = config->coordinators,
       .ca_file = config->ca_file,
       .directory = arguments.spool_directory.empty() ? get_default_spool_directory(context)
                                                      : arguments.spool_directory,
       .timeout = arguments.timeout_s * 1s});
  if (!status) return status.error();
  if (Status outcome = spool::get_upload_outcome(*status); !outcome) return outcome;
  fmt::print(fmt::runtime(context.is_json() ? "{{\"frames_saved\":{}}}\n" : "{} frames saved\n"),
             status->totals.saved_count);
  return {};
}

}  // namespace

std::string get_default_spool_directory(const Context& context) {
  std::error_code ignored;
  const std::string config_path = std::filesystem::canonical(context.get_config_path(), ignored);
  const protocol::Key hash = protocol::compute_sha256(as_byte_span(config_path));
  return platform::get_state_directory() / "cuckoo" /
         fmt::format("spool-{:02x}", fmt::join(std::span(hash).first(8), ""));
}

void add_spool_option(CLI::App& command, std::string& spool_directory) {
  command
      .add_option("--spool-dir", spool_directory,
                  "Directory of unsaved frames; by default under ~/.local/state/cuckoo")
      ->type_name("DIR");
}

void register_upload_command(CLI::App& app, Context& context) {
  CLI::App& command =
      *app.add_subcommand("upload", "Save the frames that an interrupted `sing` left in the spool");
  const auto arguments = std::make_shared<UploadArguments>();
  add_spool_option(command, arguments->spool_directory);
  command
      .add_option("--timeout-s", arguments->timeout_s, "Exit after this long; a rerun continues")
      ->check(CLI::Range(1, 7 * 24 * 3600))
      ->capture_default_str();
  context.set_action(command,
                     [&context, arguments] { return upload_and_print(context, *arguments); });
}

}  // namespace cuckoo::cli
