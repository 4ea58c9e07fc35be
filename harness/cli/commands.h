#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/result.h"
#include "harness/checker/checker.h"
#include "harness/tap/packet_tap.h"

// The subcommands of cuckoo-harness. Each returns the exit status.

namespace cuckoo::harness_cli {

inline constexpr int kFailedStatus = 1;
inline constexpr int kBadInputStatus = 2;
inline constexpr int kInvalidRunStatus = 3;

struct Arguments {
  std::filesystem::path workload_path;
  std::vector<std::string> overrides;
  std::filesystem::path output_directory;
  bool is_simulated = false;
  bool keeps_data = false;
  std::optional<uint64_t> seed;
  std::filesystem::path config_path;
  std::vector<std::string> hosts;
  std::filesystem::path secrets_directory;
  size_t shard_index = 0;
  size_t shard_count = 1;
  std::optional<double> start_unix_s;
  std::vector<std::filesystem::path> run_directories;
  std::optional<size_t> room_index;
  std::vector<std::pair<double, double>> leaderless_intervals_s;
  tap::TapOptions tap_options;
  std::vector<std::filesystem::path> tap_paths;
  size_t run_count = 3;
  size_t seed_count = 100;
  bool has_store_outages = false;
  bool has_archive = false;
  bool has_archive_outage = false;
  size_t thread_count = 1;
};

/// Prints the verdict's report and returns its exit status.
Result<int> print_verdict(const Result<checker::Verdict>& verdict);

Result<int> run_workload(const Arguments& arguments);
Result<int> find_capacity(const Arguments& arguments);
Result<int> check_runs(const Arguments& arguments);
Result<int> add_faults(const Arguments& arguments);
Result<int> run_tap(const Arguments& arguments);
Result<int> add_taps(const Arguments& arguments);
Result<int> dump_history(const Arguments& arguments);
Result<int> run_seeds(const Arguments& arguments);

}  // namespace cuckoo::harness_cli
