#include <cuckoo/cuckoo.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "base/check.h"
#include "base/log.h"
#include "platform/test_thread_refusal.h"

namespace cuckoo::capi {
namespace {

void log_warnings_and_exit(int warning_count) {
  alarm(20);
  cuckoo_destroy_client(nullptr);  // Links the library's entry points.
  for (int index = 0; index < warning_count; ++index) log_warning("spool error {:1000}", index);
  std::exit(0);
}

void redirect_output_to_unread_pipe() {
  std::array<int, 2> pipe_ends{};
  CUCKOO_CHECK(pipe(pipe_ends.data()) == 0);
  CUCKOO_CHECK(dup2(pipe_ends[1], STDOUT_FILENO) >= 0 && dup2(pipe_ends[1], STDERR_FILENO) >= 0);
}

void redirect_errors_to_closed_pipe() {
  std::array<int, 2> pipe_ends{};
  CUCKOO_CHECK(pipe(pipe_ends.data()) == 0 && dup2(pipe_ends[1], STDERR_FILENO) >= 0);
  CUCKOO_CHECK(close(pipe_ends[0]) == 0 && std::signal(SIGPIPE, SIG_DFL) != SIG_ERR);
}

/// Forks while the queue's thread is blocked with queued lines. Exits with the child's status.
void log_in_forked_child() {
  // Runs after the library's handler. LeakSanitizer would report the parent's thread in the child.
  CUCKOO_CHECK(std::atexit([] { _exit(0); }) == 0);
  const int stderr_copy = dup(STDERR_FILENO);
  redirect_output_to_unread_pipe();
  for (int index = 0; index < 4000; ++index) log_warning("parent {:1000}", index);
  if (fork() == 0) {
    CUCKOO_CHECK(dup2(stderr_copy, STDERR_FILENO) >= 0);
    log_warnings_and_exit(1);
  }
  int status = 0;
  CUCKOO_CHECK(wait(&status) > 0);
  _exit(status == 0 ? 0 : 1);
}

TEST(LibraryLogDeathTest, ARefusedThreadDoesNotAbortTheApp) {
  EXPECT_EXIT(
      {
        const ThreadRefusal refusal;
        log_warnings_and_exit(1);
      },
      testing::ExitedWithCode(0), "");
}

TEST(LibraryLogDeathTest, AClosedPipeDoesNotKillTheApp) {
  EXPECT_EXIT((redirect_errors_to_closed_pipe(), log_warnings_and_exit(1)),
              testing::ExitedWithCode(0), "");
}

TEST(LibraryLogDeathTest, AForkedChildWritesOnlyItsOwnWarningsAndExits) {
  EXPECT_EXIT(log_in_forked_child(), testing::ExitedWithCode(0), "^libcuckoo: spool error +0\n$");
}

TEST(LibraryLogDeathTest, AFullPipeBlocksNeitherLoggingNorTheExit) {
  EXPECT_EXIT((redirect_output_to_unread_pipe(), log_warnings_and_exit(4000)),
              testing::ExitedWithCode(0), "");
}

TEST(LibraryLogDeathTest, WritesTheLastWarningToStandardErrorBeforeTheExit) {
  EXPECT_EXIT(log_warnings_and_exit(1), testing::ExitedWithCode(0), "libcuckoo: spool error");
}

}  // namespace
}  // namespace cuckoo::capi
