#pragma once

#include "base/future.h"
#include "store/client/take_state.h"

// After a recovery of etcd or an accepted loss, a take can exist that no running store knows: on a
// frozen mixer, in a phone's spool or on a former disk. An erasure then also writes a record under
// the user's hash to every placement group. The record is a take state, so it is replicated,
// compared and handed off like one, and each replica applies it to the takes that it has or gets.
// See journal/erasure-by-subject.md.

namespace cuckoo::store {

class TakeCatalog;

/// A record's id has this many bytes of its user's hash.
inline constexpr size_t kRecordHashPrefixBytes = 3;

/// Names no take. Its state holds the user's pb::ErasureRecord in the group.
TakeId get_erasure_record_id(uint32_t group_index, std::string_view user_hash);
/// The inverse of get_erasure_record_id(), as far as the id has the hash.
std::string get_record_hash_prefix(TakeId record_id);

/// Leaves the latest record of each subject and cluster in `merged`.
void merge_erasure_records(const pb::TakeState& left, const pb::TakeState& right,
                           pb::TakeState& merged);
/// True if `record_state` has an erasure of the user at or after `end_position`. An empty position
/// is that of a take from before any record. One of another cluster has no order, and gives false.
bool is_covered_by_record(const pb::TakeState& record_state, std::string_view user_hash,
                          const pb::ClusterPosition& end_position);

/// Returns the TakeState.end_position of a take that has stopped before `current_position`.
/// `origin` is that of its description, and can be empty.
pb::ClusterPosition compute_end_position(const pb::ClusterPosition& origin,
                                         const pb::ClusterPosition& current_position);

/// Succeeds once two replicas of every group have the user's record, at the last revision of etcd
/// that this node has seen.
Future<Status> write_erasure_records(TakeCatalog& catalog, std::string user_hash);
/// True if the user was erased in a later incarnation than that of the take's room. The seal would
/// then drop the user's frames.
Future<Result<bool>> is_user_erased(TakeCatalog& catalog, pb::TakeDescription description,
                                    std::string user_id);

}  // namespace cuckoo::store
