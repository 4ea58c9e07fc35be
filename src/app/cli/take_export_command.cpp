#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <fstream>
#include <future>
#include <thread>

#include "app/cli/api_connection.h"
#include "app/cli/diagnostics.h"
#include "base/text.h"
#include "coordinator/export/export.h"
#include "platform/files.h"
#include "protocol/api/frames.h"
#include "protocol/api/target.h"

namespace cuckoo::cli {
namespace {

constexpr unsigned kMaxExportThreads = 8;
/// Covers the wait for the frames of a member who is unreachable.
constexpr Duration kFinishTimeout = 40s;

struct ExportArguments {
  std::string output_directory;
  std::string stem_format = "wav";
  std::string mix_format = "wav";
  std::string backing_path;
  double backing_gain_db = 0;
  double backing_offset_ms = 0;
  std::vector<std::string> gains_db;
  std::vector<std::string> offsets_ms;
  std::vector<std::string> passes;
  bool overwrites = false;
  uint32_t revision = 0;
};

struct SingerValue {
  MemberId member_id = 0;
  std::string value;
};

/// Splits "SINGER=VALUE".
Result<SingerValue> parse_singer_item(const std::string& option_name, const std::string& item,
                                      const api::Take& take) {
  const size_t separator = item.rfind('=');
  const std::string singer = item.substr(0, separator);
  std::vector<MemberId> matches;
  for (const pb::Participant& participant : take.description().participants()) {
    if (singer == participant.name() || singer == std::to_string(participant.member_id())) {
      matches.push_back(participant.member_id());
    }
  }
  if (separator == std::string::npos || matches.size() != 1) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("{} {} must be SINGER=VALUE, where SINGER is the name or member id "
                             "of exactly one singer in `cuckoo take show`",
                             option_name, quote_text(item))};
  }
  return SingerValue{
      matches.front(),
      item.substr(std::min(item.find_first_not_of('+', separator + 1), item.size()))};
}

/// Reads `items`, each "SINGER=NUMBER", into `field` of the adjustments.
Status parse_singer_values(const std::string& option_name, const std::vector<std::string>& items,
                           double exporting::SingerAdjustment::* field, const api::Take& take,
                           exporting::MixOptions& options) {
  for (const std::string& item : items) {
    const Result<SingerValue> singer = parse_singer_item(option_name, item, take);
    if (!singer) return singer.error();
    const auto value = api::parse_number<double>(singer->value);
    if (!value) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("{} {} must be SINGER=NUMBER", option_name, quote_text(item))};
    }
    options.adjustments[singer->member_id].*field = *value;
  }
  return {};
}

Result<exporting::ExportOptions> make_export_options(const ExportArguments& arguments,
                                                     const api::Take& take) {
  using exporting::SingerAdjustment;
  exporting::ExportOptions options{
      .stem_format = *exporting::parse_audio_format(arguments.stem_format),
      .mix_format = *exporting::parse_audio_format(arguments.mix_format),
      .mix = {.backing_path = arguments.backing_path,
              .backing_gain_db = arguments.backing_gain_db,
              .backing_offset_ms = arguments.backing_offset_ms},
      .overwrites = arguments.overwrites};
  options.mix.report_timing_warning = [](const std::string& warning) {
    print_diagnostic(
        "warning: --backing may be off the beat: {}; --backing-offset-ms corrects it\n", warning);
  };
  Status status = parse_singer_values("--gain-db", arguments.gains_db, &SingerAdjustment::gain_db,
                                      take, options.mix);
  if (status) {
    status = parse_singer_values("--offset-ms", arguments.offsets_ms, &SingerAdjustment::offset_ms,
                                 take, options.mix);
  }
  if (!status) return status.error();
  if (isatty(STDERR_FILENO) != 0) {
    options.report_progress = [](double fraction) {
      print_diagnostic("\rexporting: {:3.0f}%{}", 100 * fraction, fraction >= 1 ? "\n" : "");
    };
  }
  return options;
}

/// Renders on another thread, while this one runs the event loop that fetches the frames.
Result<std::vector<std::filesystem::path>> render_take_files(
    const ApiConnection& connection, TakeId take_id, const api::Take& take,
    const ExportArguments& arguments, const exporting::ExportOptions& options) {
  const auto read_frames = [&](const exporting::FrameRange& range) {
    api::FrameRun run;
    run.set_segment(range.segment);
    run.set_first_frame_index(range.first_frame_index);
    run.set_frame_count(range.frame_count);
    const auto reply = std::make_shared<std::promise<Result<api::FramePage>>>();
    auto page = reply->get_future();
    connection.loop.post_callback([=, &connection, revision = take.revision()] {
      connection.client.read_frames(take_id, range.member_id, run, revision)
          .then([reply](Result<api::FramePage> result) { reply->set_value(std::move(result)); });
    });
    return api::extract_packets<exporting::StoredPacket>(page.get());
  };
  exporting::Take source{take.description(),
                         read_frames,
                         std::clamp(std::thread::hardware_concurrency(), 1U, kMaxExportThreads),
                         {exporting::list_passes(take)}};
  for (const std::string& item : arguments.passes) {
    const Result<SingerValue> choice = parse_singer_item("--pass", item, take);
    if (!choice) return choice.error();
    if (Status status = exporting::choose_pass(source.passes, choice->member_id, choice->value);
        !status)
      return status.error();
  }
  // A failed export deletes its temporary files, which the default action of a signal would not.
  // A second signal ends one that is blocked in a read.
  const auto is_interrupted = std::make_shared<std::atomic<bool>>();
  connection.loop.set_termination_handler([is_interrupted](int) {
    if (is_interrupted->exchange(true)) std::_Exit(EXIT_FAILURE);
  });
  source.check_cancelled = [is_interrupted]() -> Status {
    if (*is_interrupted) return Error{ErrorCode::kUnavailable, "a signal interrupted the export"};
    return {};
  };
  auto paths = std::async(std::launch::async, [&] {
    auto result = exporting::export_take(source, arguments.output_directory, options);
    connection.loop.stop();
    return result;
  });
  connection.loop.run();
  return paths.get();
}

Status run_take_export(const ApiConnection& connection, TakeId take_id,
                       const ExportArguments& arguments) {
  const Result<api::Take> take = wait_until_take_finished(connection, take_id, arguments.revision);
  if (!take) return take.error();
  if (!take->is_complete()) {
    print_diagnostic("revision {} of the take may lack audio; `cuckoo take show` tells whose\n",
                     take->revision());
  }
  const Result<exporting::ExportOptions> options = make_export_options(arguments, *take);
  if (!options) return options.error();
  const auto manifest_path = std::filesystem::path(arguments.output_directory) / "manifest.json";
  if (Status status = exporting::check_output_file(manifest_path, arguments.overwrites); !status)
    return status;
  auto paths = render_take_files(connection, take_id, *take, arguments, *options);
  if (!paths) return paths.error();

  paths->push_back(manifest_path);
  std::ofstream manifest(paths->back());
  manifest << api::format_json(*take, 2) << '\n';
  manifest.close();
  if (!manifest) return platform::make_errno_error("write " + paths->back().string());
  // The caller may delete the take next, which leaves these files as its only copy.
  if (Status status = platform::sync_path(manifest_path); !status) return status;
  if (Status status = platform::sync_path(arguments.output_directory); !status) return status;

  api::TakeExport result;
  result.set_take_id(take->take_id());
  for (const auto& path : *paths) result.add_files(path.string());
  return connection.print_reply(make_ready_future<Result<api::TakeExport>>(result),
                                [](const api::TakeExport& body) {
                                  for (const std::string& path : body.files())
                                    fmt::print("{}\n", path);
                                });
}

}  // namespace

Result<api::Take> wait_until_take_finished(const ApiConnection& connection, TakeId take_id,
                                           uint32_t revision) {
  const Time deadline = connection.loop.now() + kFinishTimeout;
  for (bool is_first = true;; is_first = false) {
    Result<api::Take> take =
        connection.loop.run_until_ready(connection.client.get_take(take_id, revision));
    const bool is_expired = connection.loop.now() >= deadline;
    if (!is_expired && connection.client.has_received_response() &&
        (take.has_error(ErrorCode::kUnavailable) || take.has_error(ErrorCode::kUnknownOutcome))) {
      if (is_first) print_diagnostic("retrying: {}\n", take.error().message);
      connection.loop.run_until_ready(connection.loop.sleep_for(1s));
      continue;
    }
    if (!take || take->state() == api::TAKE_STATE_FINISHED) return take;
    if (take->state() == api::TAKE_STATE_RECORDING || is_expired) {
      return Error{ErrorCode::kConflict,
                   fmt::format("take {} cannot be exported while its state is {}", take->take_id(),
                               api::format_enum(take->state()))};
    }
    if (is_first) print_diagnostic("waiting for the take's last frames to be saved\n");
    connection.loop.run_until_ready(connection.loop.sleep_for(100ms));
  }
}

void register_take_export_command(CLI::App& take_command, Context& context) {
  const auto arguments = std::make_shared<ExportArguments>();
  CLI::App& command = add_take_id_command(
      take_command, context, "export", "Write each singer's stem, the mix and manifest.json",
      [arguments](const ApiConnection& connection, TakeId take_id) {
        return run_take_export(connection, take_id, *arguments);
      });
  const CLI::IsMember formats({"wav", "flac", "opus"});
  command.add_option("--output-dir", arguments->output_directory, "Created if needed")
      ->required()
      ->type_name("DIR");
  command.add_option("--stem-format", arguments->stem_format, "opus keeps the original packets")
      ->check(formats)
      ->capture_default_str();
  command.add_option("--mix-format", arguments->mix_format)->check(formats)->capture_default_str();
  command.add_option("--backing", arguments->backing_path, "An audio file to add to the mix")
      ->type_name("FILE");
  command.add_option("--backing-gain-db", arguments->backing_gain_db, "The gain of --backing");
  command.add_option("--backing-offset-ms", arguments->backing_offset_ms, "The delay of --backing");
  command.add_option("--gain-db", arguments->gains_db, "A singer's gain in the mix; repeatable")
      ->type_name("SINGER=DB")
      ->allow_extra_args(false);
  command
      .add_option("--offset-ms", arguments->offsets_ms, "A singer's delay in the mix; repeatable")
      ->type_name("SINGER=MS")
      ->allow_extra_args(false);
  command
      .add_option("--pass", arguments->passes,
                  "Render a pass from `take show`, not the last one that was sung; repeatable")
      ->type_name("SINGER=SEGMENT[:START_S-END_S]")
      ->allow_extra_args(false);
  command.add_option("--revision", arguments->revision, "Default: the take's newest")
      ->check(CLI::PositiveNumber);
  command.add_flag("--overwrite", arguments->overwrites, "Replace existing files");
}

}  // namespace cuckoo::cli
