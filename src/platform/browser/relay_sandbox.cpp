#include "platform/browser/relay_sandbox.h"

#include <netinet/in.h>
#include <seccomp.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "base/check.h"
#include "platform/files.h"

namespace cuckoo::platform {

Status enter_relay_sandbox() {
  const std::shared_ptr<void> filter(seccomp_init(SCMP_ACT_ERRNO(EPERM)), seccomp_release);
  CUCKOO_CHECK(filter && seccomp_attr_set(filter.get(), SCMP_FLTATR_CTL_TSYNC, 1) == 0);
  const auto allow_call = [&](const char* name, std::initializer_list<scmp_arg_cmp> conditions) {
    CUCKOO_CHECK(seccomp_rule_add_array(filter.get(), SCMP_ACT_ALLOW,
                                        seccomp_syscall_resolve_name(name), conditions.size(),
                                        conditions.begin()) == 0);
  };
  // clang-format off
  for (const char* name : {
           "close", "epoll_ctl", "epoll_pwait", "epoll_wait", "read", "recvfrom", "recvmsg",
           "sendmsg", "sendto", "timerfd_settime", "write", "writev",
           "brk", "madvise", "mmap", "mprotect", "mremap", "munmap",
           "clock_gettime", "getrandom", "gettimeofday", "time",
           "exit", "exit_group", "futex", "getpid", "gettid", "restart_syscall", "rseq",
           "rt_sigaction", "rt_sigprocmask", "rt_sigreturn", "sched_yield", "set_robust_list",
           // UndefinedBehaviorSanitizer probes memory through a pipe.
           "pipe2"})
    allow_call(name, {});
  // clang-format on
  for (const scmp_datum_t family : {AF_INET, AF_INET6})
    allow_call("socket", {{0, SCMP_CMP_EQ, family}, {1, SCMP_CMP_EQ, SOCK_DGRAM}});
  allow_call("ioctl", {{1, SCMP_CMP_EQ, FIONBIO}});
  allow_call("tgkill", {{0, SCMP_CMP_EQ, static_cast<scmp_datum_t>(getpid())}});
  errno = -seccomp_load(filter.get());
  return errno == 0 ? Status() : make_errno_error("load the relay's seccomp filter");
}

}  // namespace cuckoo::platform
