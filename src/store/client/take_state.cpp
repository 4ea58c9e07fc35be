#include "store/client/take_state.h"

#include <set>
#include <tuple>

#include "protocol/crypto.h"
#include "store/client/blob_format.h"

namespace cuckoo::store {
namespace {

void merge_proposals(const pb::TakeState& left, const pb::TakeState& right, pb::TakeState& merged) {
  const auto get_rank = [](const pb::TakeState& state) {
    const pb::TakeState::Proposal& proposal = state.proposal();
    return std::tuple(state.has_proposal(), proposal.manifest_index(), proposal.seal_id(),
                      proposal.ballot(), proposal.manifest_id(), proposal.is_inherited());
  };
  const pb::TakeState& source = get_rank(left) >= get_rank(right) ? left : right;
  if (source.has_proposal() &&
      (!is_readable(merged) || source.proposal().manifest_index() > merged.manifest_index())) {
    *merged.mutable_proposal() = source.proposal();
  } else {
    merged.clear_proposal();
  }
}

}  // namespace

pb::TakeKey to_take_key(TakeId take_id) {
  pb::TakeKey key;
  key.set_room_id(take_id.room_id);
  key.set_number(take_id.number);
  return key;
}

pb::TakeState merge_states(const pb::TakeState& left, const pb::TakeState& right) {
  if (left.is_deleted() || right.is_deleted()) {
    auto tombstone = make_take_message<pb::TakeState>(to_take_id(left.take()));
    tombstone.set_is_fenced(true);
    tombstone.set_is_deleted(true);
    return tombstone;
  }
  // Two manifests share an index only if etcd was lost during a seal. The replicas must still
  // converge, and the loser's chunks then make a new revision.
  const auto get_rank = [](const pb::TakeState& state) {
    return std::tuple(is_readable(state), state.manifest_index(), !state.is_recovered(),
                      state.manifest_id());
  };
  pb::TakeState merged = get_rank(left) >= get_rank(right) ? left : right;
  merged.set_is_fenced(left.is_fenced() || right.is_fenced() || is_readable(merged));
  merged.set_sealed_unix_ms(std::max(left.sealed_unix_ms(), right.sealed_unix_ms()));
  merged.set_fenced_seal_id(std::max(left.fenced_seal_id(), right.fenced_seal_id()));
  merge_proposals(left, right, merged);
  merged.clear_capture_fences();
  merge_capture_fences(left.capture_fences(), *merged.mutable_capture_fences());
  merge_capture_fences(right.capture_fences(), *merged.mutable_capture_fences());
  add_missing_users(left, merged);
  add_missing_users(right, merged);
  std::ranges::sort(*merged.mutable_users(), {}, &pb::TakeState::User::member_id);
  std::set<MemberId> erased_ids(left.erased_member_ids().begin(), left.erased_member_ids().end());
  erased_ids.insert(right.erased_member_ids().begin(), right.erased_member_ids().end());
  merged.mutable_erased_member_ids()->Assign(erased_ids.begin(), erased_ids.end());
  for (const MemberId member_id : erased_ids) remove_member(*merged.mutable_users(), member_id);
  return merged;
}

uint32_t get_fence_number(const CaptureFences& fences, MemberId member_id) {
  const auto fence = std::ranges::find(fences, member_id, &pb::CaptureFence::member_id);
  return fence == fences.end() ? 0 : fence->number();
}

void merge_capture_fences(const CaptureFences& source, CaptureFences& target) {
  for (const pb::CaptureFence& fence : source) {
    if (fence.number() <= get_fence_number(target, fence.member_id())) continue;
    remove_member(target, fence.member_id());
    *target.Add() = fence;
  }
  std::ranges::sort(target, {}, &pb::CaptureFence::member_id);
}

bool has_user(const pb::TakeState& state, MemberId member_id) {
  return std::ranges::count(state.users(), member_id, &pb::TakeState::User::member_id) != 0;
}

void add_missing_users(const pb::TakeState& source, pb::TakeState& target) {
  for (const pb::TakeState::User& user : source.users()) {
    if (!has_user(target, user.member_id())) *target.add_users() = user;
  }
}

Error make_no_take_error(TakeId take_id) {
  return {ErrorCode::kNotFound, "there is no finished take " + format_take_id(take_id)};
}

std::string hash_user_id(std::string_view user_id) {
  constexpr size_t kUserHashBytes = 16;
  const protocol::Key digest = protocol::compute_sha256(as_byte_span(user_id));
  return std::string(as_string_view(digest).substr(0, kUserHashBytes));
}

}  // namespace cuckoo::store
