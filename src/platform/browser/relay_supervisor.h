#pragma once

#include <thread>

#include "platform/browser/relay.pb.h"
#include "platform/browser/relay_counters.h"
#include "platform/server/child_process.h"
#include "platform/tls.h"

namespace cuckoo::platform {

/// Runs a relay process, and replaces it when it exits or hangs. The process ends with this object
/// or this process. The sockets stay bound in between, so no other program can take the port.
class RelaySupervisor {
 public:
  /// `command` gets one more argument: the path of a file that holds `settings`, completed by the
  /// descriptors. Every relay process has the calling thread's priority.
  static Result<std::unique_ptr<RelaySupervisor>> start(std::vector<std::string> command,
                                                        pb::RelaySettings settings,
                                                        std::vector<FileDescriptor> sockets);

  /// These are callable from any thread.
  [[nodiscard]] const RelayCounters& get_counters() const { return *counters_; }
  [[nodiscard]] uint64_t get_restart_count() const { return restart_count_; }
  /// Of the latest process.
  [[nodiscard]] pid_t get_pid() const { return pid_; }

 private:
  void run_processes(const std::stop_token& stop_token, const std::string& name);
  /// Returns why the process must be replaced.
  std::string run_process(const std::stop_token& stop_token);

  /// Sends the last valid content of `tls_files_`, if it has changed or the process is new.
  void send_identity(bool is_new_process);

  TlsFiles tls_files_;
  /// Is open only with `tls_files_`.
  FileDescriptor identity_socket_;
  std::string identity_;
  ProcessOptions process_options_;
  std::vector<FileDescriptor> inherited_files_;
  std::shared_ptr<RelayCounters> counters_;
  std::atomic<uint64_t> restart_count_ = 0;
  std::atomic<pid_t> pid_ = 0;
  std::jthread thread_;
};

}  // namespace cuckoo::platform
