#pragma once

#include <filesystem>
#include <iosfwd>

#include "harness/history/records.h"

namespace cuckoo::history {

inline constexpr std::string_view kHistoryFileName = "history.bin";

/// Both process rooms on `thread_count` threads.
Status write_history(const History& history, const std::filesystem::path& path,
                     size_t thread_count);
Result<History> read_history(const std::filesystem::path& path, size_t thread_count);

/// Writes one JSON object per record, each on its own line.
void dump_run(const RunHistory& run, std::ostream& output);
void dump_room(const RoomHistory& room, std::ostream& output);

}  // namespace cuckoo::history
