#include "platform/server/cpu_quota.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <fstream>
#include <vector>

namespace cuckoo::platform {
namespace {

namespace fs = std::filesystem;

std::vector<std::string> split_fields(const std::string& text, const char* separators) {
  std::vector<std::string> fields;
  boost::split(fields, text, boost::is_any_of(separators));
  return fields;
}

bool has_cpu_controller(const std::string& names) {
  return std::ranges::count(split_fields(names, ","), "cpu") != 0;
}

/// Returns the path of this process's cgroup within the v2 hierarchy, or that of v1's controller.
std::optional<fs::path> find_cgroup(const fs::path& root_directory, bool is_v2) {
  std::ifstream file(root_directory / "proc/self/cgroup");
  for (std::string id, controllers, path; std::getline(file, id, ':') &&
                                          std::getline(file, controllers, ':') &&
                                          std::getline(file, path);) {
    if (is_v2 ? controllers.empty() : has_cpu_controller(controllers)) return path;
  }
  return std::nullopt;
}

/// "max" and -1 mean no quota.
std::optional<double> read_directory_quota(const fs::path& directory, bool is_v2) {
  double quota_us = 0;
  double period_us = 0;
  if (is_v2) {
    std::ifstream(directory / "cpu.max") >> quota_us >> period_us;
  } else {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;
    std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
  }
  return quota_us > 0 && period_us > 0 ? std::optional(quota_us / period_us) : std::nullopt;
}

}  // namespace

std::optional<double> read_cpu_quota(const fs::path& root_directory) {
  std::optional<double> min_quota;
  std::ifstream mounts(root_directory / "proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    // See proc(5): the fourth field is the mounted cgroup, and the fifth its mount point.
    const std::vector<std::string> fields = split_fields(line, " ");
    if (fields.size() < 10) continue;
    const std::string& type = fields[fields.size() - 3];
    const bool is_v2 = type == "cgroup2";
    if (!is_v2 && (type != "cgroup" || !has_cpu_controller(fields.back()))) continue;
    const std::optional<fs::path> cgroup = find_cgroup(root_directory, is_v2);
    if (!cgroup) continue;
    fs::path directory = root_directory / fs::path(fields[4]).relative_path();
    for (const fs::path& name : fs::path(".") / cgroup->lexically_relative(fields[3])) {
      if (name == "..") break;
      directory /= name;
      if (const std::optional<double> quota = read_directory_quota(directory, is_v2))
        min_quota = std::min(min_quota.value_or(*quota), *quota);
    }
  }
  return min_quota;
}

}  // namespace cuckoo::platform
