#pragma once

#include <filesystem>
#include <memory>

#include "store_node/chunk_store.h"

namespace cuckoo::store {

/// Runs a callback on the node's event loop. Callable from any thread.
using PostFunction = std::function<void(std::function<void()>)>;

/// Opens or creates the store's files under `data_directory`, and starts its disk threads. Destroy
/// the result after the event loop has stopped, and before `post` becomes invalid.
Result<std::unique_ptr<ChunkStore>> open_disk_chunk_store(
    const std::filesystem::path& data_directory, PostFunction post);

}  // namespace cuckoo::store
