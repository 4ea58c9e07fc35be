#pragma once

#include <filesystem>

#include "objects/object_store.h"
#include "platform/event_loop.h"

namespace cuckoo::objects {

/// Keeps each object in the file `directory`/KEY. Several processes can share `directory`, which is
/// created if it does not exist. Requests fail while it is missing afterwards.
Result<std::unique_ptr<ObjectStore>> open_directory_store(platform::EventLoop& loop,
                                                          const std::filesystem::path& directory);

}  // namespace cuckoo::objects
