#include "store/client/take_annotations.h"

#include <algorithm>
#include <set>

namespace cuckoo::store {

pb::TakeAnnotations merge_annotations(const pb::TakeAnnotations& left,
                                      const pb::TakeAnnotations& right) {
  pb::TakeAnnotations merged;
  merged.set_link_generation(std::max(left.link_generation(), right.link_generation()));
  std::set<uint64_t> link_ids;
  for (const pb::TakeAnnotations* source : {&left, &right}) {
    if (get_ballot_rank(source->mix_ballot()) > get_ballot_rank(merged.mix_ballot())) {
      *merged.mutable_mix_ballot() = source->mix_ballot();
      merged.set_mix(source->mix());
    }
    if (get_ballot_rank(source->promised_ballot()) > get_ballot_rank(merged.promised_ballot()))
      *merged.mutable_promised_ballot() = source->promised_ballot();
    if (source->link_generation() == merged.link_generation())
      link_ids.insert(source->revoked_link_ids().begin(), source->revoked_link_ids().end());
  }
  if (link_ids.size() > kMaxMergedRevokedLinks) {
    merged.set_link_generation(merged.link_generation() + 1);
  } else {
    merged.mutable_revoked_link_ids()->Assign(link_ids.begin(), link_ids.end());
  }
  return merged;
}

bool includes_annotations(const pb::TakeAnnotations& whole, const pb::TakeAnnotations& part) {
  const auto is_revoked = [&](uint64_t link_id) {
    return is_link_revoked(whole, part.link_generation(), link_id);
  };
  return get_ballot_rank(whole.mix_ballot()) >= get_ballot_rank(part.mix_ballot()) &&
         get_ballot_rank(whole.promised_ballot()) >= get_ballot_rank(part.promised_ballot()) &&
         whole.link_generation() >= part.link_generation() &&
         std::ranges::all_of(part.revoked_link_ids(), is_revoked);
}

bool is_link_revoked(const pb::TakeAnnotations& annotations, uint32_t generation,
                     uint64_t link_id) {
  if (generation != annotations.link_generation())
    return generation < annotations.link_generation();
  return std::ranges::binary_search(annotations.revoked_link_ids(), link_id);
}

}  // namespace cuckoo::store
