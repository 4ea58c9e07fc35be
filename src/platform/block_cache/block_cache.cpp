#include "platform/block_cache/block_cache.h"

#include <malloc.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <new>
#include <utility>

#include "base/prefetch.h"

namespace {

/// The sizes that glibc's chunks hold, so that rounding up to one costs no memory.
constexpr size_t kSizeStep = 16;
constexpr size_t kSmallestBytes = 8;
constexpr size_t kSizeClassCount = 33;

constexpr size_t get_size_class(size_t size) { return (size + kSmallestBytes - 1) / kSizeStep; }
constexpr size_t get_class_bytes(size_t size_class) {
  return size_class * kSizeStep + kSmallestBytes;
}

struct BlockStack {
  void** blocks = nullptr;
  size_t count = 0;
  size_t capacity = 0;
};

constinit std::atomic<size_t> stack_capacity = 0;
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
[[maybe_unused]] bool reserve_stack(BlockStack& stack) {
  if (stack.blocks != nullptr || is_thread_exiting || stack_capacity == 0) return false;
  thread_local const StackOwner owner;
  stack.blocks = static_cast<void**>(std::malloc(stack_capacity * sizeof(void*)));
  stack.capacity = stack.blocks != nullptr ? stack_capacity.load() : 0;
  return stack.capacity != 0;
}

}  // namespace

void cuckoo::platform::enable_block_cache(size_t max_block_count) {
  stack_capacity = max_block_count;
}

// A sanitizer needs its own operator new.
#ifndef CUCKOO_HAS_SANITIZER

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

void operator delete(void* block) noexcept {
  // A block of another malloc() than glibc's can have a size between two classes.
  const size_t usable_bytes = malloc_usable_size(block);
  if (usable_bytes != get_class_bytes(get_size_class(usable_bytes))) return std::free(block);
  operator delete(block, usable_bytes);
}

void operator delete(void* block, size_t size) noexcept {
  if (block == nullptr || size > get_class_bytes(kSizeClassCount - 1)) return std::free(block);
  BlockStack& stack = stacks[get_size_class(size)];
  if (stack.count == stack.capacity && !reserve_stack(stack)) return std::free(block);
  stack.blocks[stack.count++] = block;
}

#endif
