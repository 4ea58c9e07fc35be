#pragma once

#include <filesystem>
#include <memory>

#include "client/spool/spool_storage.h"
#include "platform/event_loop.h"

namespace cuckoo::spool {

/// Returns storage in a new private subdirectory of `directory`, which is created if needed. It
/// takes over the files of every subdirectory that no running app has locked, so apps can share
/// `directory`. Blocks while it reads them. The destructor waits for pending writes.
Result<std::unique_ptr<SpoolStorage>> open_spool_directory(platform::EventLoop& loop,
                                                           const std::filesystem::path& directory);

}  // namespace cuckoo::spool
