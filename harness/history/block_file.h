#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"

namespace cuckoo::history {

/// Covers the history, the summary and tap files.
inline constexpr uint32_t kFormatVersion = 9;

/// A versioned file of checksummed blocks. `kind` is "history", "summary" or "tap".
Status write_block_file(const std::filesystem::path& path, std::string_view kind,
                        std::span<const std::string> blocks);
/// Returns at least one block.
Result<std::vector<std::string>> read_block_file(const std::filesystem::path& path,
                                                 std::string_view kind);

}  // namespace cuckoo::history
