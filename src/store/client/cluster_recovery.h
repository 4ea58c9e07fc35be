#pragma once

#include <set>

#include "base/random.h"
#include "base/scheduler.h"
#include "store/client/placement_map.h"

namespace cuckoo::store {

struct RecoveryOptions {
  /// Every store that still has its data. Only the operator can tell stores that were all restored
  /// from old backups from the whole cluster.
  std::set<std::string> store_ids;
  /// Also replaces a cluster that no node has found to be in need of it.
  bool is_forced = false;
  /// Goes on if two replicas of a group are missing. That group waits for them.
  bool accepts_missing_quorum = false;
  /// For etcd and the stores to answer.
  Duration timeout = 1min;
};

/// Starts the cluster's next incarnation in `etcd`, which is empty or a backup, and returns its
/// placement map: the newest that it or a store has. It deletes the rooms, nodes and events, and
/// keeps every key that it does not list as disposable. After a failure no node uses `etcd`, and
/// the call can be repeated.
Future<Result<MapPointer>> recover_cluster(Scheduler& scheduler, Random& random,
                                           cluster::KeyValueStore& etcd, RecoveryOptions options);

}  // namespace cuckoo::store
