#pragma once

#include "platform/server/child_process.h"

namespace cuckoo::local_cluster {

/// One node or etcd member of a local cluster, across its restarts.
struct ManagedProcess {
  /// Ends the last run, if any, and runs `command`.
  Status start(std::vector<std::string> command);
  /// Kills the process, if any, and waits for it.
  void kill();

  void send_signal(int signal_number) const;
  [[nodiscard]] bool is_running() const { return child && !child->wait_for_exit({}); }
  [[nodiscard]] std::filesystem::path get_log_file() const { return directory / "log"; }
  [[nodiscard]] std::filesystem::path get_data_directory() const { return directory / "data"; }
  /// Gives the exit status and the last line of the log. Requires a child that has exited.
  [[nodiscard]] std::string describe_exit() const;
  /// Returns the CPU time of all runs, and the highest peak memory that any call saw.
  platform::ProcessUsage measure_usage();

  std::string id;
  std::filesystem::path directory;
  /// Empty: the affinity mask of the thread that starts it.
  std::vector<int> cores;
  std::vector<std::string> default_environment;
  Duration timer_slack{};
  /// A program and its arguments, such as nsenter, that executes each command.
  std::vector<std::string> command_prefix;
  std::unique_ptr<platform::ChildProcess> child;
  Duration earlier_cpu_time{};
  uint64_t peak_memory_bytes = 0;
};

}  // namespace cuckoo::local_cluster
