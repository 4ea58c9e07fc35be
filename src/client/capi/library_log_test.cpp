#include <cuckoo/cuckoo.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>

#include "base/check.h"
#include "base/log.h"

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

TEST(LibraryLogDeathTest, AFullPipeBlocksNeitherLoggingNorTheExit) {
  EXPECT_EXIT((redirect_output_to_unread_pipe(), log_warnings_and_exit(4000)),
              testing::ExitedWithCode(0), "");
}

TEST(LibraryLogDeathTest, WritesTheLastWarningToStandardErrorBeforeTheExit) {
  EXPECT_EXIT(log_warnings_and_exit(1), testing::ExitedWithCode(0), "libcuckoo: spool error");
}

}  // namespace
}  // namespace cuckoo::capi
