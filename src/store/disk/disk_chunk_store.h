#pragma once

#include <filesystem>
#include <memory>

#include "store/replica/chunk_store.h"

namespace rocksdb {
class FileSystem;
}

namespace cuckoo::store {

/// Runs a callback on the node's event loop. Callable from any thread.
using PostFunction = std::function<void(std::function<void()>)>;

/// Opens or creates the store's files under `data_directory`, and starts its disk threads. Destroy
/// the result after the event loop has stopped, and before `post` becomes invalid. Files are
/// accessed through `file_system`, by default the operating system's.
Result<std::unique_ptr<ChunkStore>> open_disk_chunk_store(
    const std::filesystem::path& data_directory, PostFunction post,
    std::shared_ptr<rocksdb::FileSystem> file_system = nullptr);

}  // namespace cuckoo::store
