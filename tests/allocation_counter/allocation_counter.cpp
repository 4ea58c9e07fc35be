#include "tests/allocation_counter/allocation_counter.h"

namespace {
thread_local size_t allocation_count = 0;
}  // namespace

size_t cuckoo::test::get_allocation_count() { return allocation_count; }

#ifdef __has_feature
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
#define CUCKOO_HAS_SANITIZER_ALLOCATOR
#endif
#endif

extern "C" {

#ifdef CUCKOO_HAS_SANITIZER_ALLOCATOR

// NOLINTNEXTLINE(readability-identifier-naming): the sanitizer runtime calls this name.
void __sanitizer_malloc_hook(const volatile void* /*pointer*/, size_t /*size*/) {
  ++allocation_count;
}

#else

// NOLINTBEGIN(readability-identifier-naming): glibc's names.
void* __libc_malloc(size_t size);
void* __libc_calloc(size_t count, size_t size);
void* __libc_realloc(void* pointer, size_t size);
// NOLINTEND(readability-identifier-naming)

void* malloc(size_t size) noexcept {
  ++allocation_count;
  return __libc_malloc(size);
}

void* calloc(size_t count, size_t size) noexcept {
  ++allocation_count;
  return __libc_calloc(count, size);
}

void* realloc(void* pointer, size_t size) noexcept {
  ++allocation_count;
  return __libc_realloc(pointer, size);
}

#endif
}
