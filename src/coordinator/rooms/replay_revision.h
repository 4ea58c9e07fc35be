#pragma once

#include "cluster/environment.h"

namespace cuckoo::coordinator {

/// Returns a revision from before the last heartbeats of the previous indexers. A feed that starts
/// there overlaps theirs, so no event is missing when one of them returns. Returns 0 if an indexer
/// still sends heartbeats, or if etcd's history since then is too long to replay.
Future<cluster::Revision> find_replay_revision(Environment environment);

}  // namespace cuckoo::coordinator
