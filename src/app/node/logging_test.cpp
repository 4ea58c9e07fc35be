#include "app/node/logging.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>

#include "base/check.h"
#include "base/log.h"

namespace cuckoo::node {
namespace {

/// Logs several megabytes to a pipe that nobody reads, and returns its read end.
int fill_log_pipe() {
  alarm(20);
  std::array<int, 2> pipe_ends{};
  CUCKOO_CHECK(pipe(pipe_ends.data()) == 0 && dup2(pipe_ends[1], STDERR_FILENO) >= 0);
  CUCKOO_CHECK(configure_logging("text", "node"));
  for (int index = 0; index < 4000; ++index) log_info("{:1000}", index);
  return pipe_ends[0];
}

TEST(LoggingDeathTest, AFullPipeBlocksNeitherLoggingNorTheExit) {
  EXPECT_EXIT((fill_log_pipe(), std::exit(0)), testing::ExitedWithCode(0), "");
}

TEST(LoggingDeathTest, ReportsDroppedMessagesOnceThePipeIsRead) {
  const auto read_until_reported = [] {
    const int descriptor = fill_log_pipe();
    std::array<char, 1 << 16> block{};
    for (std::string text; text.find("log messages were dropped") == std::string::npos;) {
      log_info("next");
      text.append(block.data(), read(descriptor, block.data(), block.size()));
    }
    std::_Exit(0);
  };
  EXPECT_EXIT(read_until_reported(), testing::ExitedWithCode(0), "");
}

TEST(LoggingDeathTest, WritesTheLastMessageBeforeTheExit) {
  const auto log_and_exit = [] {
    CUCKOO_CHECK(configure_logging("json", "node"));
    log_error("the cause");
    std::exit(1);
  };
  EXPECT_EXIT(log_and_exit(), testing::ExitedWithCode(1), R"("message":"the cause")");
}

}  // namespace
}  // namespace cuckoo::node
