#pragma once

#include <gtest/gtest.h>

#include "app/local_cluster/managed_process.h"
#include "platform/files.h"

namespace cuckoo {

/// Runs the `cuckoo` program as a user would, with its files in a temporary directory.
class RealProcessCommandTest : public testing::Test {
 public:
  struct Outcome {
    int exit_status = 0;
    /// Standard output and standard error.
    std::string output;
  };

  local_cluster::ManagedProcess start_command(std::vector<std::string> arguments);
  static Outcome wait_for_outcome(const local_cluster::ManagedProcess& process);
  Outcome run_command(std::vector<std::string> arguments);
  /// Returns false if `condition` does not hold within two minutes.
  static bool wait_until(const std::function<bool()>& condition);

  std::filesystem::path program = platform::get_program_path().parent_path() / "cuckoo";
  platform::TemporaryDirectory directory = *platform::create_temporary_directory();
  size_t command_count = 0;
};

}  // namespace cuckoo
