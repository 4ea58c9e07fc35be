#include "store/client/take_annotations.h"

#include <algorithm>
#include <set>

namespace cuckoo::store {

namespace {

/// An earlier release drops `former_mix_nonces` from the annotations that it copies.
auto get_saved_mix_rank(const pb::TakeAnnotations& annotations) {
  return std::pair(get_ballot_rank(annotations.mix_ballot()), annotations.former_mix_nonces_size());
}

auto get_proposal_rank(const pb::TakeAnnotations& annotations) {
  return std::pair(get_ballot_rank(annotations.mix_ballot()),
                   get_ballot_rank(annotations.proposal().ballot()));
}

}  // namespace

pb::TakeAnnotations merge_annotations(const pb::TakeAnnotations& left,
                                      const pb::TakeAnnotations& right) {
  pb::TakeAnnotations merged;
  merged.set_link_generation(std::max(left.link_generation(), right.link_generation()));
  std::set<uint64_t> link_ids;
  std::set<uint64_t> nonces;
  for (const pb::TakeAnnotations* source : {&left, &right}) {
    if (get_saved_mix_rank(*source) > get_saved_mix_rank(merged)) {
      *merged.mutable_mix_ballot() = source->mix_ballot();
      merged.set_mix(source->mix());
      *merged.mutable_former_mix_nonces() = source->former_mix_nonces();
    }
    if (get_ballot_rank(source->promised_ballot()) > get_ballot_rank(merged.promised_ballot()))
      *merged.mutable_promised_ballot() = source->promised_ballot();
    if (source->link_generation() == merged.link_generation()) {
      link_ids.insert(source->revoked_link_ids().begin(), source->revoked_link_ids().end());
      nonces.insert(source->generation_nonces().begin(), source->generation_nonces().end());
    }
  }
  const pb::TakeAnnotations& later =
      get_proposal_rank(left) < get_proposal_rank(right) ? right : left;
  if (later.has_proposal()) *merged.mutable_proposal() = later.proposal();
  if (link_ids.size() + nonces.size() > kMaxMergedRevokedLinks) {
    merged.set_link_generation(merged.link_generation() + 1);
  } else {
    merged.mutable_revoked_link_ids()->Assign(link_ids.begin(), link_ids.end());
    merged.mutable_generation_nonces()->Assign(nonces.begin(), nonces.end());
  }
  return merged;
}

bool includes_annotations(const pb::TakeAnnotations& whole, const pb::TakeAnnotations& part) {
  const bool includes_revocations =
      whole.link_generation() == part.link_generation()
          ? std::ranges::includes(whole.revoked_link_ids(), part.revoked_link_ids()) &&
                std::ranges::includes(whole.generation_nonces(), part.generation_nonces())
          : whole.link_generation() > part.link_generation();
  return includes_revocations && get_saved_mix_rank(whole) >= get_saved_mix_rank(part) &&
         get_proposal_rank(whole) >= get_proposal_rank(part) &&
         get_ballot_rank(whole.promised_ballot()) >= get_ballot_rank(part.promised_ballot());
}

bool is_link_revoked(const pb::TakeAnnotations& annotations, uint32_t generation, uint64_t link_id,
                     uint64_t generation_nonce) {
  const auto& nonces = annotations.generation_nonces();
  return generation < annotations.link_generation() ||
         (!nonces.empty() && !std::ranges::binary_search(nonces, generation_nonce)) ||
         std::ranges::binary_search(annotations.revoked_link_ids(), link_id);
}

}  // namespace cuckoo::store
