#pragma once

#include "platform/etcd/client.h"

// Replaces a member that lost its data. The replacement has a new identity, so it inherits no vote
// and no acknowledgement, and it is a learner, which does not vote, until it has caught up.

namespace cuckoo::etcd {

struct Learner {
  uint64_t id = 0;
  /// The value for the new member's --initial-cluster.
  std::string initial_cluster;
};

/// Removes the member at `peer_url`, if there is one, and adds a learner there. Retries until
/// `deadline`. Fails with kConflict, changing nothing, if that member still answers.
Future<Result<Learner>> replace_with_learner(Scheduler& scheduler, Client& client, std::string name,
                                             std::string peer_url, Time deadline);

Future<Result<std::vector<std::string>>> list_peer_urls(Client& client);

/// Makes one attempt to turn the learner into a voter. etcd refuses until it has caught up.
Future<Status> promote_learner(Client& client, Learner learner);

}  // namespace cuckoo::etcd
