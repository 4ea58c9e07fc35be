#pragma once

#include "store/replica/blob_service.h"
#include "store/replica/change_feed.h"
#include "store/replica/sealer.h"
#include "store/replica/synchronizer.h"

// Periodic passes over a store's takes. Each runs as long as the event loop.

namespace cuckoo::store {

/// Deletes the takes of groups that this store no longer holds, each only after all three current
/// replicas have confirmed a complete copy.
Detached hand_off_takes(Replica& replica, std::string own_address);

/// Seals idle open takes that no room record lists, as after a loss of etcd, and finishes seals
/// whose key was left in etcd.
Detached seal_orphaned_takes(Replica& replica, BlobService& blob_service, Sealer& sealer);

/// Gives each finished take that has chunks outside its manifest a new manifest with them.
Detached revise_takes(Replica& replica, Sealer& sealer);

/// Commits and announces the revisions whose sealer stopped after their decision.
Detached finish_decided_revisions(Replica& replica, Sealer& sealer);

/// Deletes the finished takes that have expired according to both this store and a peer.
Detached delete_expired_takes(Replica& replica, ChangeFeed& change_feed,
                              const Synchronizer& synchronizer);

}  // namespace cuckoo::store
