#pragma once

#include <cstddef>

// A program that links this module has an operator new and delete that can cache small blocks for
// each thread. Blocks are freed in bursts, long after they have left the CPU's caches, and free()
// reads and writes each block and its neighbors. A sized delete here touches none of them.
// See journal/block-cache.md.

namespace cuckoo::platform {

/// From now on, a thread keeps up to `max_block_count` blocks of each of 33 sizes up to 520 bytes.
/// Call it once. It has no effect under a sanitizer.
void enable_block_cache(size_t max_block_count);

}  // namespace cuckoo::platform
