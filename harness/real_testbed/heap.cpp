#include "harness/real_testbed/heap.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

namespace cuckoo::load {
namespace {
/// glibc's size of one heap of a thread, and the highest threshold for using mmap() instead.
constexpr int kHeapBytes = 64 << 20;
constexpr int kMaxMmapThreshold = 32 << 20;
constexpr size_t kBlockBytes = 15 << 20;
}  // namespace

void configure_heaps() {
  mallopt(M_TOP_PAD, kHeapBytes);
  mallopt(M_TRIM_THRESHOLD, -1);
  mallopt(M_MMAP_THRESHOLD, kMaxMmapThreshold);
}

void prefault_heap(size_t byte_count) {
  using Block = std::array<char, kBlockBytes>;
  std::vector<std::unique_ptr<Block>> blocks(byte_count / kBlockBytes + 1);
  const auto advise_kernel = [&](int advice) {
    for (const auto& block : blocks) {
      const size_t page_offset = reinterpret_cast<uintptr_t>(block->data()) % getpagesize();
      madvise(block->data() - page_offset, page_offset + kBlockBytes, advice);
    }
  };
  for (auto& block : blocks) block = std::make_unique_for_overwrite<Block>();
  advise_kernel(MADV_HUGEPAGE);
  advise_kernel(MADV_POPULATE_WRITE);
}

}  // namespace cuckoo::load
