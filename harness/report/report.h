#pragma once

#include <filesystem>
#include <span>

#include "harness/checker/checker.h"

namespace cuckoo::report {

/// Checks `history` and writes history.bin, summary.bin, report.json and report.html to
/// `output_directory`, which must exist.
Result<checker::Verdict> check_and_write_run(const history::History& history,
                                             const std::filesystem::path& output_directory,
                                             size_t thread_count);

/// Merges and evaluates all shards of a run. A directory's history.bin is checked again if it is
/// there; otherwise its summary.bin is used, which is all that another machine needs to send.
Result<checker::Verdict> check_directories(std::span<const std::filesystem::path> directories,
                                           size_t thread_count);

/// Writes report.json and report.html.
Status write_reports(const checker::Verdict& verdict,
                     const std::filesystem::path& output_directory);

std::string format_json(const checker::Verdict& verdict);
std::string format_html(const checker::Verdict& verdict);
/// For the terminal. For a real run, the last line gives server CPU microseconds per singer-frame.
std::string format_text(const checker::Verdict& verdict);

}  // namespace cuckoo::report
