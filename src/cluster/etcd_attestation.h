#pragma once

#include "cluster/etcd_confirmation.h"
#include "protocol/records.pb.h"

// kAttestationKey states the revision up to which etcd's history is accounted for: it has had no
// restore, or the event `history_unverified` follows each possible one (docs/etcd.md).

namespace cuckoo::cluster {

/// Stops the cluster if etcd's Raft log is shorter than when the attestation was written, as after
/// `etcdctl snapshot restore`.
Future<Status> verify_log_index(Environment environment);

/// Succeeds once a node has shown that it has been connected to etcd since the attested revision,
/// or else the feed has the event `history_unverified`. `self` describes this node.
Future<Status> account_for_history(Environment environment, pb::NodeRecord self);

/// Advances the attestation while `confirmation` holds, so that newer nodes can show that too.
/// `confirmation` must rest on account_for_history(). Skips a renewal unless `is_writer()`.
Detached renew_attestation(EtcdConfirmation& confirmation, std::string rpc_address,
                           std::function<bool()> is_writer);

/// Makes this node answer the other nodes' account_for_history().
void serve_continuity_requests(Environment environment);

}  // namespace cuckoo::cluster
