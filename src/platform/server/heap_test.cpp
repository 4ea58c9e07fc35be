#include "platform/server/heap.h"

#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/resource.h>

#include <cstring>
#include <memory>
#include <vector>

namespace cuckoo::platform {
namespace {

/// Returns the number of page faults that writing to the range causes.
int64_t count_write_faults(char* start, size_t size) {
  rusage before{};
  rusage after{};
  getrusage(RUSAGE_THREAD, &before);
  explicit_bzero(start, size);
  getrusage(RUSAGE_THREAD, &after);
  return after.ru_minflt - before.ru_minflt;
}

TEST(HeapTest, SpareBytesAreResidentAndReservedOnesAreNot) {
  if (mallinfo2().arena == 0) GTEST_SKIP() << "a sanitizer replaces glibc's allocator";
  constexpr size_t kMebibyte = 1 << 20;
  std::unique_ptr<char[]> reserved;
  allocate_in_huge_pages(
      32 * kMebibyte, [&] { reserved = std::make_unique_for_overwrite<char[]>(64 * kMebibyte); });

  std::vector<std::unique_ptr<char[]>> blocks;
  int64_t spare_fault_count = 0;
  while (blocks.size() < 24) {
    blocks.push_back(std::make_unique_for_overwrite<char[]>(kMebibyte));
    spare_fault_count += count_write_faults(blocks.back().get(), kMebibyte);
  }
  // Without the spare bytes, each block would cause 256 faults.
  EXPECT_LT(spare_fault_count, 10);
  EXPECT_GE(count_write_faults(&reserved[8 * kMebibyte], 48 * kMebibyte), 24);
}

}  // namespace
}  // namespace cuckoo::platform
