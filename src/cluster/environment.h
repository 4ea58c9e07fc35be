#pragma once

#include "base/random.h"
#include "base/scheduler.h"
#include "cluster/etcd_guard.h"
#include "cluster/transport.h"

namespace cuckoo {

/// Everything that a server node's control logic can reach, real or simulated. All of it is used on
/// the scheduler's thread. A node stops its event loop before it destroys its services.
struct Environment {
  Scheduler& scheduler;
  Random& random;
  Transport& transport;
  /// `etcd_guard`, or a store that calls it.
  cluster::KeyValueStore& key_value_store;
  cluster::EtcdGuard& etcd_guard;
};

}  // namespace cuckoo
