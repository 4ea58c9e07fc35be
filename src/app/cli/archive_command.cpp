#include "app/cli/archive_command.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "app/config/object_store.h"
#include "archive/verification.h"
#include "coordinator/songs/song_verification.h"

namespace cuckoo::cli {

Status run_archive_verification(const config::NodeConfig& config, bool purges, bool is_json) {
  // Opening a directory would create it.
  std::error_code ignored;
  if (!config.objects_dir.empty() && !is_directory(config.objects_dir, ignored))
    return config::make_setting_error("objects_dir", "is no directory");
  platform::EventLoop loop;
  const auto bucket = config::open_object_store(loop, config);
  if (!bucket) return bucket.error();
  if (!*bucket) return config::make_setting_error("s3_url", "is required without objects_dir");
  archive::VerificationOptions options{.purges = purges};
  options.report_problem = [](const std::string& message) { fmt::print(stderr, "{}\n", message); };
  Time next_report_time = loop.now();
  options.report_progress = [&](const archive::VerificationReport& report, double fraction) {
    if (loop.now() < next_report_time) return;
    next_report_time = loop.now() + 2s;
    fmt::print(stderr, "{} takes are intact and {} damaged, after about {:.0f}% of the archive\n",
               report.intact_take_count, report.damaged_take_count, 100 * fraction);
  };
  const auto report = loop.run_until_ready(archive::verify_archive(loop, **bucket, options));
  if (!report) return report.error();
  uint64_t damaged_song_count = 0;
  const auto report_song = [&](const std::string& song_id, const Error& error) {
    ++damaged_song_count;
    fmt::print(stderr, "song {} is damaged: {}\n", song_id, error.message);
  };
  const auto song_count = loop.run_until_ready(coordinator::verify_songs(**bucket, report_song));
  if (!song_count) return song_count.error();
  const nlohmann::ordered_json counts = {{"intact_take_count", report->intact_take_count},
                                         {"revision_count", report->revision_count},
                                         {"frame_count", report->frame_count},
                                         {"deleted_take_count", report->deleted_take_count},
                                         {"unfinished_take_count", report->unfinished_take_count},
                                         {"damaged_take_count", report->damaged_take_count},
                                         {"unpurged_take_count", report->unpurged_take_count},
                                         {"song_count", *song_count},
                                         {"damaged_song_count", damaged_song_count}};
  if (is_json) {
    fmt::print("{}\n", counts.dump());
  } else {
    for (const auto& entry : counts.items())
      fmt::print("{:<23}{}\n", entry.key(), entry.value().dump());
  }
  if (report->damaged_take_count + report->unpurged_take_count + damaged_song_count == 0) return {};
  return Error{
      ErrorCode::kDataLoss,
      fmt::format(
          "{} takes and {} songs are damaged, and {} takes have files that --purge would delete",
          report->damaged_take_count, damaged_song_count, report->unpurged_take_count)};
}

}  // namespace cuckoo::cli
