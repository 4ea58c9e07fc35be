#include "platform/server/child_process.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <algorithm>

namespace cuckoo::platform {
namespace {

long count_page_faults() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;
}

TEST(RealProcessChildTest, LeavesTheParentsMemoryWritable) {
  std::vector<char> memory(128 << 20, 1);
  const auto child = ChildProcess::start({.command = {"true"}});
  ASSERT_TRUE(child);
  const long count_before = count_page_faults();
  std::ranges::fill(memory, 2);
  // Copy-on-write would cost 64 faults even with huge pages.
  EXPECT_LT(count_page_faults() - count_before, 32);
  EXPECT_EQ(std::ranges::count(memory, 2), std::ssize(memory));
}

}  // namespace
}  // namespace cuckoo::platform
