#pragma once

#include <cstddef>

namespace cuckoo::test {

/// The number of heap allocations that the calling thread has made, those of C libraries included.
size_t get_allocation_count();

}  // namespace cuckoo::test
