#include "harness/cli/commands.h"

#include <fmt/core.h>

#include <fstream>
#include <iostream>
#include <regex>

#include "harness/history/history_file.h"
#include "harness/load/fault_injector.h"
#include "harness/random_faults/random_workload.h"
#include "harness/random_faults/seed_runner.h"
#include "harness/report/report.h"
#include "harness/tap/tap_merge.h"
#include "harness/workload/workload_file.h"
#include "platform/event_loop.h"
#include "platform/files.h"
#include "platform/parallel.h"

namespace cuckoo::harness_cli {
namespace {

Result<history::History> read_run(const Arguments& arguments) {
  return history::read_history(arguments.run_directories.front() / history::kHistoryFileName,
                               arguments.thread_count);
}

}  // namespace

Result<int> print_verdict(const Result<checker::Verdict>& verdict) {
  if (!verdict) return verdict.error();
  std::cout << report::format_text(*verdict) << std::flush;
  return verdict->get_exit_status();
}

Result<int> check_runs(const Arguments& arguments) {
  const auto verdict = report::check_directories(arguments.run_directories, arguments.thread_count);
  if (verdict && !arguments.output_directory.empty()) {
    const Status status = report::write_reports(*verdict, arguments.output_directory);
    if (!status) return status.error();
  }
  return print_verdict(verdict);
}

Result<int> add_faults(const Arguments& arguments) {
  const auto workload = workload::load_workload(arguments.workload_path, arguments.overrides);
  if (!workload) return workload.error();
  Result<history::History> history = read_run(arguments);
  const Status status =
      history ? load::record_external_faults(*workload, history->run) : history.error();
  if (!status) return status.error();
  history->run.leaderless_intervals.clear();
  for (const auto& [start_s, end_s] : arguments.leaderless_intervals_s) {
    if (end_s <= start_s)
      return Error{
          ErrorCode::kInvalidArgument,
          fmt::format("--leaderless: the end {} is not after the start {}", end_s, start_s)};
    history->run.leaderless_intervals.push_back(
        {history::to_timestamp(from_seconds(start_s)), history::to_timestamp(from_seconds(end_s))});
  }
  return print_verdict(report::check_and_write_run(*history, arguments.run_directories.front(),
                                                   arguments.thread_count));
}

Result<int> run_tap(const Arguments& arguments) {
  Result<tap::PacketTap> tap = tap::PacketTap::open_tap(arguments.tap_options);
  if (!tap) return tap.error();
  platform::EventLoop loop;
  bool is_stopping = false;
  loop.set_termination_handler([&](int) { is_stopping = true; });
  while (!is_stopping) {
    loop.run_until_ready(loop.sleep_for(tap::kReadInterval));
    if (const Status status = tap->read_packets(); !status) return status.error();
  }
  const Status status = tap->write_files(arguments.output_directory);
  if (!status) return status.error();
  return 0;
}

Result<int> add_taps(const Arguments& arguments) {
  Result<history::History> history = read_run(arguments);
  if (!history) return history.error();
  std::vector<tap::TapFile> taps;
  for (const std::filesystem::path& path : arguments.tap_paths) {
    Result<tap::TapFile> file = tap::read_tap_file(path);
    if (!file) return file.error();
    taps.push_back(std::move(*file));
  }
  const Result<size_t> lost_count =
      tap::merge_taps(std::move(taps), *history, arguments.thread_count);
  if (!lost_count) return lost_count.error();
  std::cout << *lost_count << " transmissions of frames reached no mixer's machine\n";
  return print_verdict(report::check_and_write_run(*history, arguments.run_directories.front(),
                                                   arguments.thread_count));
}

Result<int> dump_history(const Arguments& arguments) {
  const Result<history::History> history = read_run(arguments);
  if (!history) return history.error();
  history::dump_run(history->run, std::cout);
  for (const history::RoomHistory& room : history->rooms) {
    if (arguments.room_index.value_or(room.room_index) == room.room_index)
      history::dump_room(room, std::cout);
  }
  return 0;
}

Result<int> run_seeds(const Arguments& arguments) {
  const bool has_file = !arguments.workload_path.empty();
  const Result<std::string> file_text =
      has_file ? platform::read_file(arguments.workload_path) : std::string();
  if (!file_text) return file_text.error();
  const auto store_faults = arguments.has_store_outages ? random_faults::StoreFaults::kLongOutages
                                                        : random_faults::StoreFaults::kShort;
  using enum random_faults::ArchiveFaults;
  const auto archive_faults = arguments.has_archive_outage ? kLongOutage
                              : arguments.has_archive      ? kShort
                                                           : kNoArchive;
  random_faults::SeedBatch batch(arguments.seed_count);
  std::atomic<size_t> failure_count = 0;
  platform::run_in_parallel(
      arguments.seed_count, arguments.thread_count, [&](size_t index, size_t) {
        const uint64_t seed = arguments.seed.value_or(1) + index;
        const std::string text =
            has_file ? std::regex_replace(*file_text, std::regex(R"((^|\n)seed\s*=.*)"),
                                          fmt::format("$1seed = {}", seed))
                     : random_faults::generate_workload(seed, store_faults, archive_faults);
        // Written first, so that it is there if the seed crashes the process.
        const std::filesystem::path path =
            arguments.output_directory / fmt::format("seed-{}.toml", seed);
        std::ofstream(path) << text;
        const std::string failures = batch.add_run(index, workload::parse_workload(text, path));
        if (failures.empty()) {
          std::filesystem::remove(path);
        } else {
          ++failure_count;
          std::cout << fmt::format("{}\n{}", path.string(), failures) << std::flush;
        }
      });
  const std::string pooled_failures = batch.find_pooled_failures();
  if (!pooled_failures.empty()) std::cout << "all seeds pooled\n" << pooled_failures;
  const checker::Histogram latency = batch.get_slow_etcd_command_latency();
  std::cout << fmt::format(
      "{} command latencies under slow etcd commits are counted apart (p99 {:.0f} "
      "ms)\n",
      latency.count, latency.get_percentile_ms(0.99));
  std::cout << fmt::format("{} of {} seeds failed\n", failure_count.load(), arguments.seed_count);
  return failure_count == 0 && pooled_failures.empty() ? 0 : kFailedStatus;
}

}  // namespace cuckoo::harness_cli
