#include "store/client/take_state.h"

#include <fmt/core.h>

#include <set>
#include <tuple>

#include "protocol/capture.h"
#include "protocol/crypto.h"
#include "store/client/blob_format.h"
#include "store/client/erasure_record.h"
#include "store/client/placement_map.h"
#include "store/client/take_annotations.h"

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

void merge_erasures(const pb::TakeState& left, const pb::TakeState& right, pb::TakeState& merged) {
  std::set<MemberId> erased_ids(left.erased_member_ids().begin(), left.erased_member_ids().end());
  erased_ids.insert(right.erased_member_ids().begin(), right.erased_member_ids().end());
  merged.mutable_erased_member_ids()->Assign(erased_ids.begin(), erased_ids.end());
  for (const MemberId member_id : erased_ids) remove_member(*merged.mutable_users(), member_id);
}

void merge_state_annotations(const pb::TakeState& left, const pb::TakeState& right,
                             pb::TakeState& merged) {
  if (left.has_annotations() || right.has_annotations())
    *merged.mutable_annotations() = merge_annotations(left.annotations(), right.annotations());
  if (left.archive().has_annotations() || right.archive().has_annotations()) {
    *merged.mutable_archive()->mutable_annotations() =
        merge_annotations(left.archive().annotations(), right.archive().annotations());
  }
}

BlobRuns unite_runs(const BlobRuns& left, const BlobRuns& right) {
  std::vector<const pb::BlobRun*> runs;
  for (const BlobRuns* source : {&left, &right}) {
    for (const pb::BlobRun& run : *source) runs.push_back(&run);
  }
  const auto get_first_key = [](const pb::BlobRun* run) {
    return BlobKey{run->segment(), run->block_index(), run->first_id()};
  };
  std::ranges::sort(runs, {}, get_first_key);
  BlobRuns united;
  pb::BlobRun* last = nullptr;
  for (const pb::BlobRun* run : runs) {
    if (last != nullptr && get_first_key(last).has_same_block(get_first_key(run)) &&
        run->first_id() - last->first_id() <= last->count()) {
      last->set_count(
          std::max<uint32_t>(last->count(), run->first_id() - last->first_id() + run->count()));
    } else {
      last = &(*united.Add() = *run);
    }
  }
  return united;
}

/// Keeps the earlier position, so that an erasure which covers either state covers the result.
void merge_end_positions(const pb::TakeState& left, const pb::TakeState& right,
                         pb::TakeState& merged) {
  const auto get_rank = [](const pb::TakeState& state) {
    const pb::ClusterPosition& position = state.end_position();
    return std::tuple(!state.has_end_position(), position.cluster_id(), position.incarnation(),
                      position.revision());
  };
  const pb::TakeState& source = get_rank(left) <= get_rank(right) ? left : right;
  if (source.has_end_position()) *merged.mutable_end_position() = source.end_position();
}

void merge_state_fences(const pb::TakeState& left, const pb::TakeState& right,
                        pb::TakeState& merged) {
  merged.clear_capture_fences();
  merge_capture_fences(left.capture_fences(), *merged.mutable_capture_fences());
  merge_capture_fences(right.capture_fences(), *merged.mutable_capture_fences());
}

void merge_users(const pb::TakeState& left, const pb::TakeState& right, pb::TakeState& merged) {
  add_missing_users(left, merged);
  add_missing_users(right, merged);
  std::ranges::sort(*merged.mutable_users(), {}, &pb::TakeState::User::member_id);
  merge_erasures(left, right, merged);
}

/// The archive indexes the users of its members. An erasure finds any other one through `marker`.
void merge_unarchived_users(const pb::TakeState& left, const pb::TakeState& right,
                            pb::TakeState& marker) {
  std::set<MemberId> archived_ids;
  for (const pb::TakeState* state : {&left, &right})
    archived_ids.insert(state->archive().member_ids().begin(), state->archive().member_ids().end());
  marker.mutable_archive()->mutable_member_ids()->Assign(archived_ids.begin(), archived_ids.end());
  merge_users(left, right, marker);
  for (const MemberId member_id : archived_ids) remove_member(*marker.mutable_users(), member_id);
}

/// A deletion outranks a move. Both keep the capture fences, which a former primary can still read.
pb::TakeState merge_into_tombstone(const pb::TakeState& left, const pb::TakeState& right) {
  auto tombstone = make_take_message<pb::TakeState>(to_take_id(left.take()));
  tombstone.set_is_fenced(true);
  tombstone.set_is_deleted(true);
  merge_state_fences(left, right, tombstone);
  merge_erasure_records(left, right, tombstone);
  if (left.is_deleted() == is_moved(left) && right.is_deleted() == is_moved(right)) {
    merge_end_positions(left, right, tombstone);
    merge_unarchived_users(left, right, tombstone);
    merge_state_annotations(left, right, tombstone);
    tombstone.mutable_archive()->set_is_moved(true);
    *tombstone.mutable_archive()->mutable_chunks() =
        unite_runs(left.archive().chunks(), right.archive().chunks());
    tombstone.mutable_archive()->set_erasure_count(
        std::max(left.archive().erasure_count(), right.archive().erasure_count()));
  } else if (left.archive().has_tombstone() || right.archive().has_tombstone()) {
    tombstone.mutable_archive()->set_has_tombstone(true);
    tombstone.mutable_archive()->set_expired_unix_ms(
        std::max(left.archive().expired_unix_ms(), right.archive().expired_unix_ms()));
  }
  if (const int64_t unix_ms =
          std::max(left.archive().finish_unix_ms(), right.archive().finish_unix_ms()))
    tombstone.mutable_archive()->set_finish_unix_ms(unix_ms);
  return tombstone;
}

pb::ArchiveProgress merge_progress(const pb::ArchiveProgress& left,
                                   const pb::ArchiveProgress& right) {
  pb::ArchiveProgress merged = std::max(left, right, [](const auto& first, const auto& second) {
    return std::pair(first.revision(), first.awaits_uploads()) <
           std::pair(second.revision(), second.awaits_uploads());
  });
  merged.set_erasure_count(std::max(left.erasure_count(), right.erasure_count()));
  merged.set_is_frozen(left.is_frozen() || right.is_frozen());
  return merged;
}

}  // namespace

const Duration kUploadEnd = protocol::kUploadPeriod + 24h;

TakeId get_expiry_take_id(RoomId room_id) {
  return {get_first_room_id(get_group_index(room_id)), UINT32_MAX};
}

bool has_unarchived_removal(const pb::TakeState& state) {
  if (is_open(state) || state.archive().has_tombstone()) return false;
  return state.is_deleted() != is_moved(state) ||
         get_erased_members(state).size() > state.archive().erasure_count();
}

std::optional<pb::ArchiveQueue> find_archive_queue(const pb::TakeState& state) {
  const pb::ArchiveProgress& progress = state.archive();
  if (is_open(state)) return std::nullopt;
  if (has_unarchived_removal(state) ||
      !includes_annotations(progress.annotations(), state.annotations()))
    return pb::ARCHIVE_QUEUE_CHANGED;
  if (state.is_deleted()) {
    if (progress.finish_unix_ms() == 0 || progress.expired_unix_ms() != 0) return std::nullopt;
    return pb::ARCHIVE_QUEUE_EXPIRING;
  }
  if (get_revision(state) > progress.revision() || progress.is_frozen())
    return pb::ARCHIVE_QUEUE_CHANGED;
  return progress.awaits_uploads() ? pb::ARCHIVE_QUEUE_INCOMPLETE : pb::ARCHIVE_QUEUE_COMPLETE;
}

std::string make_user_sort_key(int64_t started_unix_ms, TakeId take_id) {
  std::string key;
  append_big_endian(key, ~static_cast<uint64_t>(started_unix_ms));
  append_take_id(key, take_id);
  return key;
}

pb::TakeKey to_take_key(TakeId take_id) {
  pb::TakeKey key;
  key.set_room_id(take_id.room_id);
  key.set_number(take_id.number);
  return key;
}

pb::TakeState merge_states(const pb::TakeState& left, const pb::TakeState& right) {
  if (left.is_deleted() || right.is_deleted()) return merge_into_tombstone(left, right);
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
  merge_end_positions(left, right, merged);
  merge_state_fences(left, right, merged);
  merge_users(left, right, merged);
  if (left.has_archive() || right.has_archive())
    *merged.mutable_archive() = merge_progress(left.archive(), right.archive());
  merge_state_annotations(left, right, merged);
  return merged;
}

pb::TakeState annotate_state(const pb::TakeState& state, const pb::TakeAnnotations& annotations) {
  auto update = make_take_message<pb::TakeState>(to_take_id(state.take()));
  if (annotations.ByteSizeLong() != 0) *update.mutable_annotations() = annotations;
  return merge_states(state, update);
}

uint32_t get_fence_number(const CaptureFences& fences, MemberId member_id) {
  const auto fence = std::ranges::find(fences, member_id, &pb::CaptureFence::member_id);
  return fence == fences.end() ? 0 : fence->number();
}

void merge_capture_fences(const CaptureFences& source, CaptureFences& target) {
  for (const pb::CaptureFence& fence : source) {
    const auto known = std::ranges::find(target, fence.member_id(), &pb::CaptureFence::member_id);
    if (known != target.end()) {
      known->set_number(std::max(known->number(), fence.number()));
      known->set_committed_number(std::max(known->committed_number(), fence.committed_number()));
    } else if (fence.number() != 0) {
      *target.Add() = fence;
    }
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

Error make_no_archive_error() {
  return {ErrorCode::kUnavailable,
          "takes have moved to an archive, which this coordinator's settings lack"};
}

Error make_unreadable_take_error(const pb::TakeState& state) {
  const TakeId take_id = to_take_id(state.take());
  if (!is_moved(state)) return make_no_take_error(take_id);
  return {ErrorCode::kUnavailable, "take " + format_take_id(take_id) + " has moved to the archive"};
}

Error make_no_revision_error(TakeId take_id, uint32_t revision, uint32_t newest_revision) {
  return {ErrorCode::kNotFound, fmt::format("take {} has no revision {}; the newest is {}",
                                            format_take_id(take_id), revision, newest_revision)};
}

Error make_no_stem_error(TakeId take_id, MemberId member_id) {
  return {ErrorCode::kNotFound,
          fmt::format("take {} has no stem of member {}", format_take_id(take_id), member_id)};
}

Error make_erased_member_error(TakeId take_id, MemberId member_id) {
  return {ErrorCode::kPermissionDenied,
          fmt::format("member {} is erased from take {}", member_id, format_take_id(take_id))};
}

std::string hash_user_id(std::string_view user_id) {
  const protocol::Key digest = protocol::compute_sha256(as_byte_span(user_id));
  return std::string(as_string_view(digest).substr(0, kUserHashBytes));
}

}  // namespace cuckoo::store
