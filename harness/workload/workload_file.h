#pragma once

#include <filesystem>

#include "harness/workload/workload.h"

namespace cuckoo::workload {

/// Parses a workload file. `path` names it in errors, and traces are relative to it. Each of
/// `overrides` is "KEY=VALUE", such as "rooms[0].count=5", and replaces or adds that key.
Result<Workload> parse_workload(std::string_view text,
                                const std::filesystem::path& path = "workload",
                                const std::vector<std::string>& overrides = {});

Result<Workload> load_workload(const std::filesystem::path& path,
                               const std::vector<std::string>& overrides = {});

}  // namespace cuckoo::workload
