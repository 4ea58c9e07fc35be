// Replaces a program's operator new and delete with a cache of small blocks for each thread.
// Frames are freed in bursts, long after they have left the CPU's caches, and free() reads and
// writes each block and its neighbors. A sized delete here touches none of them.
// See journal/load-generator.md.

#include <array>
#include <cstdlib>
#include <new>
#include <utility>

#include "base/prefetch.h"

namespace {

/// The sizes that glibc's chunks hold, so that rounding up to one costs no memory.
constexpr size_t kSizeStep = 16;
constexpr size_t kSmallestBytes = 8;
constexpr size_t kSizeClassCount = 33;
/// A burst frees about 15 frames of each of a thread's clients, twice.
constexpr size_t kMaxBlockCount = 1 << 15;

constexpr size_t get_size_class(size_t size) { return (size + kSmallestBytes - 1) / kSizeStep; }
constexpr size_t get_class_bytes(size_t size_class) {
  return size_class * kSizeStep + kSmallestBytes;
}

struct BlockStack {
  void** blocks = nullptr;
  size_t count = 0;
  size_t capacity = 0;
};

constinit thread_local std::array<BlockStack, kSizeClassCount> stacks;
/// Later deletes of an exiting thread go to free().
constinit thread_local bool is_thread_exiting = false;

struct StackOwner {
  ~StackOwner() {
    is_thread_exiting = true;
    for (BlockStack& stack : stacks) {
      while (stack.count > 0) std::free(stack.blocks[--stack.count]);
      std::free(static_cast<void*>(std::exchange(stack, {}).blocks));
    }
  }
};

/// Returns false if `stack` stays full.
bool reserve_stack(BlockStack& stack) {
  if (stack.blocks != nullptr || is_thread_exiting) return false;
  thread_local const StackOwner owner;
  stack.blocks = static_cast<void**>(std::malloc(kMaxBlockCount * sizeof(void*)));
  stack.capacity = stack.blocks != nullptr ? kMaxBlockCount : 0;
  return stack.capacity != 0;
}

}  // namespace

void* operator new(size_t size) {
  if (size <= get_class_bytes(kSizeClassCount - 1)) {
    BlockStack& stack = stacks[get_size_class(size)];
    size = get_class_bytes(get_size_class(size));
    if (stack.count > 1) {
      const auto* next_block = static_cast<const char*>(stack.blocks[stack.count - 2]);
      cuckoo::prefetch_range(next_block, next_block + size);
    }
    if (stack.count > 0) return stack.blocks[--stack.count];
  }
  void* block = std::malloc(size);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

void operator delete(void* block) noexcept { std::free(block); }

void operator delete(void* block, size_t size) noexcept {
  if (block == nullptr || size > get_class_bytes(kSizeClassCount - 1)) return std::free(block);
  BlockStack& stack = stacks[get_size_class(size)];
  if (stack.count == stack.capacity && !reserve_stack(stack)) return std::free(block);
  stack.blocks[stack.count++] = block;
}
