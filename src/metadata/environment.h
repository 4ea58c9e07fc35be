#pragma once

#include "common/random.h"
#include "common/scheduler.h"
#include "metadata/key_value_store.h"
#include "metadata/transport.h"

namespace cuckoo {

/// Everything that a server node's control logic can reach, real or simulated. All of it is used on
/// the scheduler's thread. A node stops its event loop before it destroys its services.
struct Environment {
  Scheduler& scheduler;
  Random& random;
  Transport& transport;
  metadata::KeyValueStore& key_value_store;
};

}  // namespace cuckoo
