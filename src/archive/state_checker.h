#pragma once

#include "archive/archived_takes.h"
#include "coordinator/timeout.h"
#include "store/client/blob_format.h"

// The bucket outranks the stores, whose disks can be older ones: its removals apply to them, and a
// take of which it has a revision that they lack has moved.

namespace cuckoo::archive {

/// True if the take has moved, or the stores have never heard of it, as in a restored cluster.
inline bool is_left_to_archive(const store::QuorumState& current) {
  return store::is_moved(current.state) ||
         (store::is_open(current.state) && !current.has_open_replica);
}

/// Whether an answer of the stores needs the bucket's confirmation.
enum class BucketCheck {
  kNone,
  /// A failure of the bucket is ignored, because one replica that has answered has lost nothing, or
  /// because the take is open and etcd is silent.
  kOptional,
  kRequired
};

/// Makes the `read` of an optional check fail long before a silent bucket's timeout.
template <typename T>
Future<Result<T>> limit_optional_read(Scheduler& scheduler, BucketCheck check,
                                      Future<Result<T>> read) {
  if (check != BucketCheck::kOptional) return read;
  return coordinator::limit_duration(scheduler, std::move(read), 1s, Error());
}

class StateChecker {
 public:
  StateChecker(store::TakeCatalog& catalog, objects::ObjectStore& bucket, ArchiveGuard& guard,
               ArchivedTakes& takes)
      : catalog_(catalog), reader_(bucket), guard_(guard), takes_(takes) {}

  /// Returns the take's state as the bucket corrects it, and gives the stores the removals and
  /// annotations that they lack.
  Future<Result<store::QuorumState>> read_checked_state(TakeId take_id);
  /// `take_ids` are the room's takes that the stores have listed before this call.
  Future<BucketCheck> get_room_check(RoomId room_id, std::vector<TakeId> take_ids);

 private:
  struct ArchivedState {
    TakeListing listing;
    pb::TakeAnnotations annotations;
  };

  Future<Result<ArchivedState>> read_archived_state(TakeId take_id);
  /// For what the replicas of `current` have stored from `start_unix_ms` on.
  [[nodiscard]] BucketCheck get_check(const store::QuorumState& current,
                                      int64_t start_unix_ms) const;
  [[nodiscard]] BucketCheck get_take_check(const store::QuorumState& current) const;
  Future<BucketCheck> get_open_take_check(TakeId take_id);
  /// From `take`, which is of the room, or else from the room's record. Returns 0 without either.
  Future<int64_t> find_clock_origin_unix_ms(RoomId room_id, store::QuorumState take);
  /// Returns an empty record if the room has none.
  Future<Result<pb::RoomRecord>> read_room_record(RoomId room_id);
  Future<Result<store::QuorumState>> correct_state(store::QuorumState current, TakeListing listing,
                                                   pb::TakeAnnotations annotations);

  store::TakeCatalog& catalog_;
  ArchiveReader reader_;
  ArchiveGuard& guard_;
  ArchivedTakes& takes_;
};

/// True if `listing` has a revision that the stores lack, or that differs from theirs. `current`
/// must have been read after `listing`.
Future<Result<bool>> is_superseded(store::TakeCatalog& catalog, ArchiveReader& reader,
                                   store::QuorumState current, TakeListing listing);

/// True if the bucket can answer for a take that is damaged on the stores.
bool has_newest_revision(const TakeListing& listing, const pb::TakeState& state);

/// Returns a state that has only the removals of `listing`.
pb::TakeState make_removal_state(const TakeListing& listing);
/// Returns `state` as that of a moved take, of which the archive has `chunks`.
pb::TakeState make_marker(const pb::TakeState& state, const store::BlobRuns& chunks = {});
Future<Result<pb::Manifest>> read_stored_manifest(store::TakeCatalog& catalog,
                                                  store::QuorumState current, uint32_t number);
void erase_members(pb::Manifest& manifest, const std::set<MemberId>& member_ids);
/// Ignores the members of `erased_ids`.
bool is_same_revision(pb::Manifest left, pb::Manifest right, const std::set<MemberId>& erased_ids);
Error make_unknown_member_error(MemberId member_id);

}  // namespace cuckoo::archive
