#include "app/local_cluster/managed_process.h"

#include <fmt/format.h>

#include <fstream>

#include "platform/files.h"

namespace cuckoo::local_cluster {

Status ManagedProcess::start(std::vector<std::string> command) {
  kill();
  if (Status status = platform::create_directories(directory); !status) return status;
  command.insert(command.begin(), command_prefix.begin(), command_prefix.end());
  auto started = platform::ChildProcess::start(
      {std::move(command), get_log_file(), cores, default_environment, timer_slack});
  if (!started) return started.error();
  child = std::move(*started);
  return {};
}

void ManagedProcess::kill() {
  earlier_cpu_time = measure_usage().cpu_time;
  child.reset();
}

void ManagedProcess::send_signal(int signal_number) const {
  if (child) child->send_signal(signal_number);
}

std::string ManagedProcess::describe_exit() const {
  std::ifstream log(get_log_file());
  std::string last_line;
  for (std::string line; std::getline(log, line);) last_line = line;
  return fmt::format("{} exited with status {}; the last line of {} is: {}", id,
                     *child->wait_for_exit({}), get_log_file().string(), last_line);
}

platform::ProcessUsage ManagedProcess::measure_usage() {
  platform::ProcessUsage usage;
  if (child) usage = platform::measure_process_usage(child->get_pid());
  usage.cpu_time += earlier_cpu_time;
  usage.peak_memory_bytes = peak_memory_bytes =
      std::max(peak_memory_bytes, usage.peak_memory_bytes);
  return usage;
}

}  // namespace cuckoo::local_cluster
