#include "platform/server/child_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/text.h"
#include "platform/files.h"
#include "platform/server/scheduling.h"

namespace cuckoo::platform {
namespace {

using platform::FileDescriptor;

Result<pid_t> spawn_process(const ProcessOptions& options) {
  const FileDescriptor log(
      options.log_file.empty()
          ? dup(STDERR_FILENO)
          : open(options.log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!log) return platform::make_errno_error("open " + quote_text(options.log_file.string()));
  const FileDescriptor input(open("/dev/null", O_RDONLY | O_CLOEXEC));
  const std::string action = "run " + quote_text(options.command.front());
  std::vector<char*> arguments(options.command.size() + 1);
  std::ranges::transform(options.command, arguments.begin(),
                         [](const std::string& text) { return const_cast<char*>(text.c_str()); });
  std::vector<char*> environment;
  for (char** entry = environ; *entry != nullptr; ++entry) environment.push_back(*entry);
  for (const std::string& entry : options.default_environment) {
    if (secure_getenv(entry.substr(0, entry.find('=')).c_str()) == nullptr)
      environment.push_back(const_cast<char*>(entry.c_str()));
  }
  environment.push_back(nullptr);
  // The child writes errno to this pipe if it cannot execute the program.
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return platform::make_errno_error(action);
  const FileDescriptor error_reader(pipe_ends[0]);
  FileDescriptor error_writer(pipe_ends[1]);

  const pid_t parent_pid = getpid();
  // fork() would write-protect all of this process's memory, which stalls the load generator for up
  // to a second. posix_spawn() cannot set the parent-death signal.
  // NOLINTBEGIN(bugprone-unsafe-functions,clang-analyzer-*): the child makes only system calls.
  const pid_t pid = vfork();
  if (pid < 0) return platform::make_errno_error(action);
  if (pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    prctl(PR_SET_TIMERSLACK, options.timer_slack / 1ns);
    setpgid(0, 0);  // A terminal's Ctrl-C then reaches only the parent.
    dup2(input.get(), STDIN_FILENO);
    dup2(log.get(), STDOUT_FILENO);
    dup2(log.get(), STDERR_FILENO);
    close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);  // Asio's sockets are inheritable.
    for (const int descriptor : options.inherited_descriptors) fcntl(descriptor, F_SETFD, 0);
    if (getppid() == parent_pid) execvpe(arguments[0], arguments.data(), environment.data());
    std::ignore = write(error_writer.get(), &errno, sizeof(errno));
    _exit(EXIT_FAILURE);
  }
  // NOLINTEND(bugprone-unsafe-functions,clang-analyzer-*)
  error_writer = FileDescriptor();
  int child_errno = 0;
  if (TEMP_FAILURE_RETRY(read(error_reader.get(), &child_errno, sizeof(errno))) == 0) return pid;
  waitpid(pid, nullptr, 0);
  errno = child_errno;
  return platform::make_errno_error(action);
}

}  // namespace

ProcessUsage measure_process_usage(pid_t pid) {
  ProcessUsage usage;
  clockid_t clock{};
  if (clock_getcpuclockid(pid, &clock) == 0) usage.cpu_time = read_cpu_time(clock);
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string name, value; std::getline(status, name, ':') && std::getline(status, value);) {
    if (name == "VmRSS") usage.memory_bytes = std::stoull(value) << 10;
    if (name == "VmHWM") usage.peak_memory_bytes = std::stoull(value) << 10;
  }
  return usage;
}

std::filesystem::path get_program_path() { return std::filesystem::read_symlink("/proc/self/exe"); }

Result<std::unique_ptr<ChildProcess>> ChildProcess::start(const ProcessOptions& options) {
  auto process = std::make_unique<ChildProcess>();
  std::promise<Result<pid_t>> spawn_promise;
  std::future<Result<pid_t>> spawn_result = spawn_promise.get_future();
  // PR_SET_PDEATHSIG fires when the forking thread ends, so that thread lives as long as the child.
  process->exit_status_ =
      std::async(std::launch::async, [&options, promise = std::move(spawn_promise)]() mutable {
        pin_thread(options.cores);
        const Result<pid_t> pid = spawn_process(options);
        promise.set_value(pid);
        siginfo_t exit{};
        if (pid) TEMP_FAILURE_RETRY(waitid(P_PID, *pid, &exit, WEXITED | WNOWAIT));
        return exit.si_code == CLD_EXITED ? exit.si_status : 128 + exit.si_status;
      });
  const Result<pid_t> pid = spawn_result.get();
  if (!pid) return pid.error();
  process->pid_ = *pid;
  return process;
}

ChildProcess::~ChildProcess() {
  if (pid_ == 0) return;
  send_signal(SIGKILL);
  exit_status_.wait();
  waitpid(pid_, nullptr, 0);
}

void ChildProcess::send_signal(int signal_number) const { kill(pid_, signal_number); }

void ChildProcess::pause() const {
  send_signal(SIGSTOP);
  siginfo_t change{};
  TEMP_FAILURE_RETRY(waitid(P_PID, pid_, &change, WSTOPPED | WEXITED | WNOWAIT));
}

std::optional<int> ChildProcess::wait_for_exit(Duration timeout) {
  if (exit_status_.wait_for(timeout) != std::future_status::ready) return std::nullopt;
  return exit_status_.get();
}

}  // namespace cuckoo::platform
