#pragma once

#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "store/client/replica.pb.h"

namespace cuckoo::store {

inline TakeId to_take_id(const pb::TakeKey& key) { return {key.room_id(), key.number()}; }
pb::TakeKey to_take_key(TakeId take_id);

/// Returns a message that has only its `take` field set. For pb::TakeState, that is an open take.
template <typename Message>
Message make_take_message(TakeId take_id) {
  Message message;
  *message.mutable_take() = to_take_key(take_id);
  return message;
}

inline bool is_readable(const pb::TakeState& state) { return state.manifest_id() != 0; }
inline bool is_open(const pb::TakeState& state) {
  return !is_readable(state) && !state.is_deleted();
}
/// The take exists, but only in the archive.
inline bool is_moved(const pb::TakeState& state) { return state.archive().is_moved(); }
/// started_unix_ms is from one mixer's clock, and sealed_unix_ms from those of two stores.
inline int64_t get_finish_unix_ms(const pb::TakeState& state) {
  return std::max(
      {state.started_unix_ms(), state.sealed_unix_ms(), state.archive().finish_unix_ms()});
}
/// How long after a take's end a client can still upload to it: a day after
/// protocol::kUploadPeriod.
extern const Duration kUploadEnd;
/// Names no take. Its state holds the ArchiveProgress.expired_unix_ms of the room's group.
TakeId get_expiry_take_id(RoomId room_id);
/// True if the take has a deletion or an erasure that the archive may lack.
bool has_unarchived_removal(const pb::TakeState& state);
/// Returns nothing if the take needs no more work from an archiver, and never expires.
std::optional<pb::ArchiveQueue> find_archive_queue(const pb::TakeState& state);
/// `state` must be readable.
inline uint32_t get_revision(const pb::TakeState& state) { return std::max(state.revision(), 1U); }
inline std::span<const MemberId> get_erased_members(const pb::TakeState& state) {
  return {state.erased_member_ids().data(), static_cast<size_t>(state.erased_member_ids_size())};
}

/// True if `state` has a deletion or erasure that `earlier_state` lacks.
inline bool has_new_removal(const pb::TakeState& earlier_state, const pb::TakeState& state) {
  return state.is_deleted() != earlier_state.is_deleted() ||
         is_moved(state) != is_moved(earlier_state) ||
         state.erased_member_ids_size() != earlier_state.erased_member_ids_size();
}

/// Equal for a state and a later one unless readers see a difference.
using VisibleVersion = std::tuple<TakeId, uint64_t, std::vector<MemberId>, bool, bool, std::string>;
inline VisibleVersion get_visible_version(const pb::TakeState& state) {
  return {to_take_id(state.take()),
          state.manifest_id(),
          {state.erased_member_ids().begin(), state.erased_member_ids().end()},
          state.is_deleted(),
          is_moved(state),
          state.annotations().SerializeAsString()};
}

/// Returns the earliest state that is at or past both. Commutative, associative and idempotent.
pb::TakeState merge_states(const pb::TakeState& left, const pb::TakeState& right);
/// Returns `state` with `annotations` merged into its own.
pb::TakeState annotate_state(const pb::TakeState& state, const pb::TakeAnnotations& annotations);

using CaptureFences = google::protobuf::RepeatedPtrField<pb::CaptureFence>;
/// For a take that admits no more frames. Only a mixer with an outdated record admits any, so this
/// fence is never lifted.
inline constexpr uint32_t kFinalFenceNumber = 1U << 31;
/// Returns 0 if the member has no fence.
uint32_t get_fence_number(const CaptureFences& fences, MemberId member_id);
/// Leaves each member's highest fence in `target`, sorted by member id.
void merge_capture_fences(const CaptureFences& source, CaptureFences& target);

bool has_user(const pb::TakeState& state, MemberId member_id);
void add_missing_users(const pb::TakeState& source, pb::TakeState& target);

Error make_no_take_error(TakeId take_id);
Error make_no_archive_error();
/// kUnavailable for a moved take, and otherwise make_no_take_error().
Error make_unreadable_take_error(const pb::TakeState& state);
Error make_no_revision_error(TakeId take_id, uint32_t revision, uint32_t newest_revision);
Error make_no_stem_error(TakeId take_id, MemberId member_id);
Error make_erased_member_error(TakeId take_id, MemberId member_id);

/// The form in which a user id appears in take states and index keys.
std::string hash_user_id(std::string_view user_id);
inline constexpr size_t kUserHashBytes = 16;
/// Every finished take is also indexed under this hash.
inline const std::string kAllUsersHash(kUserHashBytes, '\0');
/// Orders a user's takes, newest first.
std::string make_user_sort_key(int64_t started_unix_ms, TakeId take_id);

}  // namespace cuckoo::store
