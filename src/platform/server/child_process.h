#pragma once

#include <sys/types.h>

#include <filesystem>
#include <future>
#include <optional>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace cuckoo::platform {

struct ProcessUsage {
  /// User and kernel time of all threads.
  Duration cpu_time{};
  /// Resident memory. Both are 0 once the process has exited.
  uint64_t memory_bytes = 0;
  uint64_t peak_memory_bytes = 0;
};

ProcessUsage measure_process_usage(pid_t pid);

/// Returns the path of the running program.
std::filesystem::path get_program_path();

struct ProcessOptions {
  /// The program, searched in PATH, and its arguments.
  std::vector<std::string> command;
  /// Standard output and standard error are appended to this file. Empty: to our standard error.
  std::filesystem::path log_file;
  /// Empty: the affinity mask of the calling thread.
  std::vector<int> cores;
  /// NAME=VALUE entries. This process's environment takes precedence.
  std::vector<std::string> default_environment;
  /// How late the kernel may wake its threads from a timed wait. 0: the default.
  Duration timer_slack{};
  /// They keep their numbers, which exceed 2.
  std::vector<int> inherited_descriptors;
};

/// A process that is killed when this object is destroyed or this process ends. It is reaped only
/// on destruction, so its pid is never another process's.
class ChildProcess {
 public:
  static Result<std::unique_ptr<ChildProcess>> start(const ProcessOptions& options);
  ~ChildProcess();

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  void send_signal(int signal_number) const;
  /// Sends SIGSTOP, and returns once every thread has stopped.
  void pause() const;
  /// Returns the exit status, or 128 plus the signal's number, or nothing if it still runs.
  std::optional<int> wait_for_exit(Duration timeout);

 private:
  pid_t pid_ = 0;
  std::shared_future<int> exit_status_;
};

}  // namespace cuckoo::platform
