#include "platform/server/heap.h"

#include <linux/mman.h>
#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <memory>

namespace cuckoo::platform {

void allocate_in_huge_pages(size_t spare_bytes, const std::function<void()>& allocate) {
  constexpr int kDefaultMaxMappingCount = 65536;
  // By default, glibc returns the pages of each batch of chunks and faults them in again.
  constexpr int kMappingThresholdBytes = 4 << 20;
  constexpr size_t kRetainedFreeBytes = 16 << 20;
  mallopt(M_MMAP_THRESHOLD, kMappingThresholdBytes);
  mallopt(M_TRIM_THRESHOLD,
          static_cast<int>(std::min<size_t>(spare_bytes + kRetainedFreeBytes, INT_MAX)));

  auto* start = static_cast<char*>(sbrk(0));
  start -= reinterpret_cast<uintptr_t>(start) % getpagesize();
  // Without separate mappings, every allocation lies below the program break.
  mallopt(M_MMAP_MAX, 0);
  allocate();
  const auto spare = std::make_unique_for_overwrite<char[]>(spare_bytes);
  explicit_bzero(spare.get(), spare_bytes);
  mallopt(M_MMAP_MAX, kDefaultMaxMappingCount);
  // It reports an error for a huge page of which nothing is resident, and continues with the next.
  madvise(start, static_cast<char*>(sbrk(0)) - start, MADV_COLLAPSE);
}

}  // namespace cuckoo::platform
