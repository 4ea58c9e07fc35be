#include "harness/process/network_namespace.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include "base/check.h"
#include "platform/server/child_process.h"

namespace cuckoo::process {

Result<NetworkNamespace> NetworkNamespace::open_current() {
  platform::FileDescriptor descriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  if (!descriptor) return platform::make_errno_error("open this thread's network namespace");
  return NetworkNamespace(std::move(descriptor));
}

Result<NetworkNamespace> NetworkNamespace::create() {
  return std::async(
             std::launch::async,
             []() -> Result<NetworkNamespace> {
               if (unshare(CLONE_NEWNET) == 0) return open_current();
               return platform::make_errno_error("create a network namespace, which needs root");
             })
      .get();
}

void NetworkNamespace::enter_namespace() const {
  CUCKOO_CHECK(setns(descriptor_.get(), CLONE_NEWNET) == 0);
}

Status NetworkNamespace::run_script(const std::string& script) const {
  const auto directory = platform::create_temporary_directory();
  if (!directory) return directory.error();
  const std::filesystem::path log_file = **directory / "log";
  const auto shell = platform::ChildProcess::start(
      {{"nsenter", "--net=" + get_path(), "unshare", "--mount", "sh", "-ec",
        "PATH=$PATH:/usr/sbin:/sbin; mount -t sysfs sysfs /sys\n" + script},
       log_file});
  if (!shell) return shell.error();
  if ((*shell)->wait_for_exit(60s) == 0) return {};
  const Result<std::string> output = platform::read_file(log_file);
  return Error{ErrorCode::kUnavailable,
               "cannot configure a network namespace: " + (output ? *output : "no output")};
}

std::string NetworkNamespace::get_path() const {
  return fmt::format("/proc/{}/fd/{}", getpid(), descriptor_.get());
}

}  // namespace cuckoo::process
