#include "platform/sandbox/sandbox.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <seccomp.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <memory>
#include <system_error>

#include "base/check.h"

namespace cuckoo::platform {

Status enter_sandbox(SandboxProfile profile) {
  const std::shared_ptr<void> filter(seccomp_init(SCMP_ACT_ERRNO(EPERM)), seccomp_release);
  CUCKOO_CHECK(filter && seccomp_attr_set(filter.get(), SCMP_FLTATR_CTL_TSYNC, 1) == 0);
  const auto allow_call = [&](const char* name, std::initializer_list<scmp_arg_cmp> conditions) {
    CUCKOO_CHECK(seccomp_rule_add_array(filter.get(), SCMP_ACT_ALLOW,
                                        seccomp_syscall_resolve_name(name), conditions.size(),
                                        conditions.begin()) == 0);
  };
  const auto allow_calls = [&](std::initializer_list<const char*> names) {
    for (const char* name : names) allow_call(name, {});
  };
  // clang-format off
  allow_calls({
      "close", "read", "write", "writev",
      "brk", "madvise", "mmap", "mprotect", "mremap", "munmap",
      "clock_gettime", "getrandom", "gettimeofday", "time",
      "exit", "exit_group", "futex", "getpid", "gettid", "restart_syscall", "rseq",
      "rt_sigaction", "rt_sigprocmask", "rt_sigreturn", "sched_yield", "set_robust_list",
      // UndefinedBehaviorSanitizer probes memory through a pipe.
      "pipe2"});
  // clang-format on
  allow_call("tgkill", {{0, SCMP_CMP_EQ, static_cast<scmp_datum_t>(getpid())}});
  if (profile == SandboxProfile::kDecoder) {
    allow_calls({"fstat", "lseek", "newfstatat", "pread64"});
  } else {
    allow_calls({"epoll_ctl", "epoll_pwait", "epoll_wait", "recvfrom", "recvmsg", "sendmsg",
                 "sendto", "timerfd_settime"});
    for (const scmp_datum_t family : {AF_INET, AF_INET6})
      allow_call("socket", {{0, SCMP_CMP_EQ, family}, {1, SCMP_CMP_EQ, SOCK_DGRAM}});
    allow_call("ioctl", {{1, SCMP_CMP_EQ, FIONBIO}});
  }
  if (profile == SandboxProfile::kTcpRelay) {
    allow_calls({"accept", "accept4", "getpeername", "getsockname", "getsockopt", "poll", "ppoll",
                 "setsockopt", "shutdown"});
    allow_call("ioctl", {{1, SCMP_CMP_EQ, SIOCOUTQ}});
  }
  const int result = seccomp_load(filter.get());
  if (result == 0) return {};
  return Error{ErrorCode::kUnavailable,
               "cannot load the seccomp filter: " + std::generic_category().message(-result)};
}

}  // namespace cuckoo::platform
