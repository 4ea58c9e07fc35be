#pragma once

#include <cstddef>

namespace cuckoo::load {

/// Makes malloc grow its heaps in large steps and never shrink them. By default it calls mprotect()
/// for every page, which blocks the page faults of all other threads.
void configure_heaps();

/// Faults in `byte_count` bytes of the calling thread's heap, as huge pages where possible. The
/// first touch of a page can stall a virtual machine for milliseconds. Requires configure_heaps().
void prefault_heap(size_t byte_count);

}  // namespace cuckoo::load
