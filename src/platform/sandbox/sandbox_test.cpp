#include "platform/sandbox/sandbox.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <csignal>

#include "base/check.h"

namespace cuckoo::platform {
namespace {

void check_sandbox(SandboxProfile profile) {
  const pid_t parent_pid = getppid();
  const auto is_refused = [](int64_t result) { return result == -1 && errno == EPERM; };
  CUCKOO_CHECK(enter_sandbox(profile));
  CUCKOO_CHECK(is_refused(open("/dev/null", O_RDONLY)));
  CUCKOO_CHECK(is_refused(kill(parent_pid, 0)));
  CUCKOO_CHECK(is_refused(tgkill(parent_pid, parent_pid, 0)));
  CUCKOO_CHECK(is_refused(process_vm_readv(parent_pid, nullptr, 0, nullptr, 0, 0)));
  CUCKOO_CHECK(is_refused(syscall(SYS_execve, "", nullptr, nullptr)));
  CUCKOO_CHECK(is_refused(socket(AF_INET, SOCK_STREAM, 0)));
  CUCKOO_CHECK(is_refused(socket(AF_UNIX, SOCK_DGRAM, 0)));
  CUCKOO_CHECK((socket(AF_INET, SOCK_DGRAM, 0) >= 0) == (profile != SandboxProfile::kDecoder));
  // _exit() would run a sanitizer's checks, which open files.
  syscall(SYS_exit_group, 0);
}

TEST(RelaySandboxDeathTest, AllowsUdpButNoFileAndNoOtherProcess) {
  EXPECT_EXIT(check_sandbox(SandboxProfile::kUdpRelay), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(check_sandbox(SandboxProfile::kTcpRelay), testing::ExitedWithCode(0), "");
}

TEST(DecoderSandboxDeathTest, AllowsNoSocketNoFileAndNoOtherProcess) {
  EXPECT_EXIT(check_sandbox(SandboxProfile::kDecoder), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace cuckoo::platform
