#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <nlohmann/json.hpp>

#include "app/cli/commands.h"
#include "app/cli/performance.h"
#include "app/cli/upload_command.h"
#include "base/text.h"

namespace cuckoo::cli {
namespace {

CLI::Option* add_number_option(CLI::App& command, const std::string& name, double& value,
                               double minimum, double maximum, const std::string& description) {
  // CLI::Range accepts NaN.
  const auto set_value = [&value, name, minimum, maximum](double given) {
    const bool is_in_range = given >= minimum && given <= maximum;
    if (!is_in_range) {
      throw CLI::ValidationError(name,
                                 fmt::format("{} is not in [{}, {}]", given, minimum, maximum));
    }
    value = given;
  };
  return command.add_option_function<double>(name, set_value, description);
}

void add_link_option(CLI::App& command, const std::string& name, double& value, double minimum,
                     double maximum, const std::string& description) {
  add_number_option(command, name, value, minimum, maximum, description)->group("Link emulation");
}

Status sing_on_device(const Context& context, const config::ClientConfig& config,
                      const PerformanceOptions& options) {
  const Result<DeviceSummary> summary = run_device_performance(config, options);
  if (!summary) return summary.error();
  if (context.is_json()) {
    const nlohmann::json json{{"take_ids", summary->take_ids},
                              {"frames_saved", summary->saved_frame_count}};
    fmt::print("{}\n", json.dump());
  } else {
    for (const std::string& take_id : summary->take_ids) fmt::print("take {}\n", take_id);
    fmt::print("{} frames saved\n", summary->saved_frame_count);
  }
  return {};
}

/// The options for the virtual sound card and the emulated link must have been added.
void add_device_options(CLI::App& command, PerformanceOptions& options) {
  CLI::Option* device = command.add_flag(
      "--device", options.uses_device,
      "Sing through the computer's microphone and speaker, and stay for the next songs");
  device->excludes("--input", "--output");
  for (CLI::Option* option : command.get_options()) {
    if (option->get_group() == "Link emulation") device->excludes(option);
  }
  command.add_option("--microphone", options.microphone_name, "Name of the input device")
      ->needs(device);
  command.add_option("--speaker", options.speaker_name, "Name of the output device")->needs(device);
}

Status perform_and_print(const Context& context, PerformanceOptions options) {
  // `$(cat FILE)` keeps the carriage return and byte order mark of a file from Windows.
  options.ticket = boost::trim_copy(std::string(remove_byte_order_mark(options.ticket)));
  if (options.name.empty() && options.ticket.empty()) {
    return Error{ErrorCode::kInvalidArgument, "--name or --ticket is required"};
  }
  if (options.is_singer && !options.uses_device && options.input_path.empty())
    return Error{ErrorCode::kInvalidArgument, "--input is required, unless --device is given"};
  const auto config = context.load_client_config();
  if (!config) return config.error();
  if (options.is_singer) options.default_spool_directory = get_default_spool_directory(context);
  if (options.uses_device) return sing_on_device(context, *config, options);
  const Result<PerformanceSummary> summary = run_performance(*config, options);
  if (!summary) return summary.error();
  const char* format =
      context.is_json()
          ? R"({{"take_id":"{}","frames_saved":{},"frames_played":{},"frames_concealed":{},)"
            R"("transport":"{}"}})"
          : "take {}: {} frames saved, {} played, {} of them with concealment";
  if (!context.is_json() && summary->take_id.empty())
    format = "the room closed before a take began";
  fmt::print(fmt::runtime(format), summary->take_id, summary->saved_frame_count,
             summary->played_frame_count, summary->concealed_frame_count, summary->transport);
  fmt::print("\n");
  return {};
}

void add_performance_options(CLI::App& command, Context& context, bool is_singer) {
  const auto options = std::make_shared<PerformanceOptions>();
  options->is_singer = is_singer;
  command.add_option("ROOM", options->room, "Room id")->required();
  command.add_option("--name", options->name, "Member name, also used as the user id");
  command
      .add_option("--ticket", options->ticket,
                  "Join with this ticket, which sets the name and role, instead of the API key")
      ->envname("CUCKOO_TICKET");
  if (is_singer) {
    command.add_option("--input", options->input_path, "Voice file; time 0 is song position 0")
        ->check(CLI::ExistingFile);
    add_number_option(command, "--input-offset-ms", options->input_offset_ms, -1000, 1000,
                      "Delay of the voice; negative advances it");
    add_spool_option(command, options->spool_directory);
  }
  command.add_option("--backing", options->backing_path, "Backing track file")
      ->check(CLI::ExistingFile);
  add_number_option(command, "--backing-offset-ms", options->backing_offset_ms, -1000, 1000,
                    "Delay of --backing; negative advances it");
  command
      .add_option("--output", options->output_path,
                  "WAV file for the mix and backing track that were heard, by song position")
      ->required(!is_singer);
  command.add_flag("--overwrite", options->overwrites_output, "Replace an existing --output file");
  command.add_flag("--data-saver", options->saves_data, "Send and receive each frame only once");

  emulation::LinkProfile& link = options->link;
  add_link_option(command, "--delay-ms", link.delay_ms, 0, 800, "Delay each way");
  add_link_option(command, "--jitter-ms", link.jitter_ms, 0, 500,
                  "Standard deviation of the delay");
  add_link_option(command, "--loss-percent", link.loss_percent, 0, 100, "Packets lost each way");
  add_link_option(command, "--reorder-percent", link.reorder_percent, 0, 100,
                  "Packets that arrive 20 ms late");
  add_link_option(command, "--skew-ppm", options->sound_card.skew_ppm, -500, 500,
                  "Rate error of the virtual sound card");
  command.add_option("--seed", options->seed, "Seed of the link's random events")
      ->capture_default_str()
      ->group("Link emulation");
  if (is_singer) add_device_options(command, *options);
  context.set_action(command, [&context, options] { return perform_and_print(context, *options); });
}

}  // namespace

void register_audio_commands(CLI::App& app, Context& context) {
  add_performance_options(
      *app.add_subcommand("sing", "Sing in a room, from a file or a microphone"), context, true);
  add_performance_options(*app.add_subcommand("listen", "Record a room's live mix, for one take"),
                          context, false);
  register_upload_command(app, context);
}

}  // namespace cuckoo::cli
