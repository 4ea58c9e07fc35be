#include "harness/process/process_staller.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

namespace cuckoo::process {
namespace {

/// Blocks until `child` has the state that `option` names. Returns the si_code of that change.
int wait_for_state(const platform::ChildProcess& child, int option) {
  siginfo_t change{};
  waitid(P_PID, child.get_pid(), &change, option | WEXITED | WNOWAIT);
  return change.si_code;
}

TEST(ProcessStallerTest, StopsTheProcessAndLeavesItRunning) {
  const auto child = platform::ChildProcess::start({.command = {"sleep", "20"}});
  ASSERT_TRUE(child);
  {
    const std::jthread staller = start_process_staller(**child, 0.5, 1);
    EXPECT_EQ(wait_for_state(**child, WSTOPPED), CLD_STOPPED);
  }
  EXPECT_EQ(wait_for_state(**child, WSTOPPED | WCONTINUED), CLD_CONTINUED);
}

}  // namespace
}  // namespace cuckoo::process
