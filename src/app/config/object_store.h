#pragma once

#include "app/config/node_config.h"
#include "objects/object_store.h"
#include "platform/event_loop.h"

namespace cuckoo::config {

/// Returns the object store that `config` names, or null if it names none.
Result<std::unique_ptr<objects::ObjectStore>> open_object_store(platform::EventLoop& loop,
                                                                const NodeConfig& config);

}  // namespace cuckoo::config
