#pragma once

#include "archive/archived_takes.h"
#include "store/client/blob_format.h"

// The bucket outranks the stores, whose disks can be older ones: its removals apply to them, and a
// take of which it has a revision that they lack has moved.

namespace cuckoo::archive {

/// True if the take has moved, or the stores have never heard of it, as in a restored cluster.
inline bool is_left_to_archive(const store::QuorumState& current) {
  return store::is_moved(current.state) ||
         (store::is_open(current.state) && !current.has_open_replica);
}

/// True if the bucket has nothing of the room that the stores' `answer` does not account for.
bool is_registered(const auto& answer) { return answer.registration_count >= store::kWriteQuorum; }

/// For a first quorum with one registration. Returns `checked_read`, which needs the bucket, unless
/// `repeated_read` finds a second registration before that has succeeded.
template <typename T>
Future<Result<T>> select_read(Future<Result<T>> checked_read, Future<Result<T>> repeated_read) {
  const Promise<Result<T>> result;
  const Promise<> repetition_end;
  repeated_read.then([=](Result<T> answer) {
    if (answer && is_registered(*answer)) result.resolve(std::move(answer));
    repetition_end.resolve({});
  });
  checked_read.then([=](Result<T> answer) {
    if (answer) return result.resolve(std::move(answer));
    repetition_end.get_future().then([=](Unit) { result.resolve(answer); });
  });
  return result.get_future();
}

class StateChecker {
 public:
  StateChecker(store::TakeCatalog& catalog, objects::ObjectStore& bucket, ArchivedTakes& takes)
      : catalog_(catalog), bucket_(bucket), reader_(bucket), takes_(takes) {}

  /// Returns the take's state as the bucket corrects it, and gives the stores the removals and
  /// annotations that they lack.
  Future<Result<store::QuorumState>> read_checked_state(TakeId take_id);

 private:
  struct ArchivedState {
    TakeListing listing;
    pb::TakeAnnotations annotations;
  };

  Future<Result<ArchivedState>> read_archived_state(pb::TakeState state);
  Future<Result<store::QuorumState>> check_state(store::QuorumState current);
  /// False if etcd is silent.
  Future<bool> is_open_in_room_record(TakeId take_id);
  Future<Result<store::QuorumState>> correct_state(store::QuorumState current, TakeListing listing,
                                                   pb::TakeAnnotations annotations);

  store::TakeCatalog& catalog_;
  objects::ObjectStore& bucket_;
  ArchiveReader reader_;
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
