#pragma once

#include <filesystem>
#include <memory>

#include "client/spool/spool_storage.h"
#include "platform/event_loop.h"

namespace cuckoo::spool {

/// Returns storage in `directory`, which is created if needed. It takes over every subdirectory
/// that no running app has locked, so apps can share `directory`, and creates one only if there is
/// none. Blocks while it reads their files. The destructor waits up to 3 s for pending writes.
/// Neither goes on past `deadline`; a subdirectory that is not read by then has a read error.
/// First waits for the writes of ended apps: for half of the time until `deadline`, or else 3 s.
/// Fails with kNoCapacity only if there is nothing to take over and the disk is full.
Result<std::unique_ptr<SpoolStorage>> open_spool_directory(platform::EventLoop& loop,
                                                           const std::filesystem::path& directory,
                                                           Time deadline = Time::max());

}  // namespace cuckoo::spool
