#include "harness/report/report.h"

#include <fmt/core.h>

#include <fstream>
#include <optional>
#include <set>

#include "harness/history/block_file.h"
#include "harness/history/codec.h"
#include "harness/history/history_file.h"

namespace cuckoo::report {
namespace {

constexpr std::string_view kSummaryFileName = "summary.bin";

Status write_text_file(const std::filesystem::path& path, const std::string& text) {
  std::ofstream file(path);
  file << text;
  file.close();
  if (!file) return Error{ErrorCode::kUnavailable, "cannot write " + path.string()};
  return {};
}

Result<checker::Summary> load_summary(const std::filesystem::path& directory, size_t thread_count) {
  std::error_code error;
  if (std::filesystem::exists(directory / history::kHistoryFileName, error)) {
    const auto history = history::read_history(directory / history::kHistoryFileName, thread_count);
    if (!history) return history.error();
    return checker::summarize_history(*history, thread_count);
  }
  const std::filesystem::path path = directory / kSummaryFileName;
  const auto blocks = history::read_block_file(path, "summary");
  if (!blocks) return blocks.error();
  checker::Summary summary;
  if (!history::decode_value(blocks->front(), summary)) {
    return Error{ErrorCode::kInvalidArgument, path.string() + ": malformed summary"};
  }
  return summary;
}

/// Replaces `directory` by one with a history of its own for each room that has a violation.
Status write_violating_rooms(const history::History& history, const checker::Summary& summary,
                             const std::filesystem::path& directory) {
  std::set<uint32_t> room_indexes;
  for (const checker::RoomFigures& room : summary.rooms) {
    if (room.violation_count > 0) room_indexes.insert(room.room_index);
  }
  std::error_code error;  // A failure shows when the file is written.
  std::filesystem::remove_all(directory, error);
  std::array blocks{history::encode_value(history.run), std::string()};
  for (const history::RoomHistory& room : history.rooms) {
    if (!room_indexes.contains(room.room_index)) continue;
    const std::filesystem::path path = directory / fmt::format("room-{}", room.room_index);
    std::filesystem::create_directories(path, error);
    blocks[1] = history::encode_value(room);
    Status status = history::write_block_file(path / history::kHistoryFileName, "history", blocks);
    if (!status) return status;
  }
  return {};
}

}  // namespace

Status write_reports(const checker::Verdict& verdict,
                     const std::filesystem::path& output_directory) {
  Status status = write_text_file(output_directory / "report.json", format_json(verdict));
  if (!status) return status;
  return write_text_file(output_directory / "report.html", format_html(verdict));
}

Result<checker::Verdict> check_and_write_run(const history::History& history,
                                             const std::filesystem::path& output_directory,
                                             size_t thread_count) {
  Status status =
      history::write_history(history, output_directory / history::kHistoryFileName, thread_count);
  if (!status) return status.error();
  checker::Summary summary = checker::summarize_history(history, thread_count);
  status = history::write_block_file(output_directory / kSummaryFileName, "summary",
                                     std::array{history::encode_value(summary)});
  if (!status) return status.error();
  checker::Verdict verdict = checker::compute_verdict(std::move(summary));
  status = write_reports(verdict, output_directory);
  if (!status) return status.error();
  status = write_violating_rooms(history, verdict.summary, output_directory / "violating-rooms");
  if (!status) return status.error();
  return verdict;
}

Result<checker::Verdict> check_directories(std::span<const std::filesystem::path> directories,
                                           size_t thread_count) {
  std::optional<checker::Summary> total;
  for (const std::filesystem::path& directory : directories) {
    Result<checker::Summary> shard = load_summary(directory, thread_count);
    if (!shard) return shard.error();
    if (!total) {
      total = std::move(*shard);
    } else if (const Status status = checker::merge_shard(*total, *shard); !status) {
      return Error{status.error().code, directory.string() + ": " + status.error().message};
    }
  }
  if (!total) return Error{ErrorCode::kInvalidArgument, "no directory to check"};
  return checker::compute_verdict(std::move(*total));
}

}  // namespace cuckoo::report
