#pragma once

#include "base/random.h"
#include "cluster/cluster_record.pb.h"
#include "cluster/key_value_store.h"

namespace cuckoo::cluster {

/// The key that exists while nodes may write in the incarnation. Its revision is the record's.
std::string get_incarnation_key(uint64_t incarnation_id);

/// Returns the transaction that writes `record` if kClusterKey is at `expected_revision`, and
/// creates or deletes the key of its incarnation.
Transaction make_record_update(const pb::ClusterRecord& record, Revision expected_revision);

/// Returns the record of an incarnation with a new random id.
pb::ClusterRecord make_cluster_record(uint64_t cluster_id, uint64_t incarnation, Random& random);

/// Creates a cluster, whose stores then write its first placement map. Fails with kConflict if
/// `etcd` has another cluster. After kUnknownOutcome, call it again with the same `record`.
Future<Status> initialize_cluster(KeyValueStore& etcd, pb::ClusterRecord record);

}  // namespace cuckoo::cluster
