#pragma once

#include "store/client/annotations.pb.h"

namespace cuckoo::store {

inline constexpr size_t kMaxMixBytes = 4096;
/// A writer adds no id to this many.
inline constexpr int kMaxRevokedLinks = 256;
/// Only concurrent writers on as many coordinators can exceed this. The merge then revokes all
/// links of the generation, which bounds the size without restoring a link.
inline constexpr int kMaxMergedRevokedLinks = 2 * kMaxRevokedLinks;

inline auto get_ballot_rank(const pb::MixBallot& ballot) {
  return std::pair(ballot.number(), ballot.nonce());
}

/// Returns the earliest annotations that are at or past both. Commutative, associative and
/// idempotent.
pb::TakeAnnotations merge_annotations(const pb::TakeAnnotations& left,
                                      const pb::TakeAnnotations& right);
/// True if merging `part` into `whole` changes nothing. The mixes' bytes are not compared.
bool includes_annotations(const pb::TakeAnnotations& whole, const pb::TakeAnnotations& part);

bool is_link_revoked(const pb::TakeAnnotations& annotations, uint32_t generation, uint64_t link_id,
                     uint64_t generation_nonce = 0);

}  // namespace cuckoo::store
