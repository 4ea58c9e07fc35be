#pragma once

#include <filesystem>
#include <optional>

namespace cuckoo::platform {

/// Returns how many cores' worth of time the cgroups of this process allow, as a container's CPU
/// limit sets it: the lowest quota of its cgroup (v1 or v2) and of the visible ancestors.
std::optional<double> read_cpu_quota(const std::filesystem::path& root_directory = "/");

}  // namespace cuckoo::platform
