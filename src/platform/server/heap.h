#pragma once

#include <cstddef>
#include <functional>

namespace cuckoo::platform {

/// Calls `allocate`, and then moves the memory that it has written into huge pages, along with
/// `spare_bytes` of free heap for the calling thread's later allocations. Memory that was only
/// reserved stays unmapped, and later growth uses small pages, because the first access to a huge
/// page can block a core for milliseconds. Only the main thread may call it.
void allocate_in_huge_pages(size_t spare_bytes, const std::function<void()>& allocate);

}  // namespace cuckoo::platform
