#pragma once

#include "archive/archive_guard.h"
#include "archive/archive_writer.h"
#include "base/semaphore.h"
#include "store/client/take_catalog.h"

namespace cuckoo::archive {

/// Brings one take from the stores to the archive. Any number of movers can work on a take at once,
/// and each can stop at any point. models/archive.pml checks the order of the steps.
class TakeMover {
 public:
  /// Unless the bucket `is_durable`, copy_take() and record_removals() make the stores drop
  /// nothing. Every write to the stores follows guard.confirm_identity().
  TakeMover(store::TakeCatalog& catalog, objects::ObjectStore& bucket, ArchiveGuard& guard,
            bool is_durable)
      : catalog_(catalog),
        bucket_(bucket),
        guard_(guard),
        reader_(bucket),
        writer_(catalog.get_environment().scheduler, bucket),
        is_durable_(is_durable),
        audio_permits_(catalog.get_environment().scheduler, kMaxAudioTransfers) {}

  /// Gives the archive the revisions and removals that it lacks, and records that on the stores.
  /// Returns the take's state.
  Future<Result<pb::TakeState>> copy_take(TakeId take_id);
  /// Like copy_take(), but only for the removals.
  Future<Result<pb::TakeState>> record_removals(TakeId take_id) {
    return record_progress(take_id, pb::ArchiveProgress(), {}, false);
  }
  /// Verifies the archive's copy, and then has the stores drop the take. Returns false if the take
  /// is not in `queue`, lacks a lost chunk, or has changed meanwhile.
  Future<Result<bool>> move_take(TakeId take_id, pb::ArchiveQueue queue);

  [[nodiscard]] uint64_t get_copied_revision_count() const { return copied_revision_count_; }

 private:
  /// Bounds the audio in memory, and the reads that compete with saves.
  static constexpr size_t kMaxAudioTransfers = 16;

  Future<Result<std::vector<uint32_t>>> list_revisions(store::QuorumState current);
  /// Copies what `listing` lacks. Returns the progress that the newest revision stands for, or an
  /// empty one if the take has changed meanwhile.
  Future<Result<pb::ArchiveProgress>> copy_revisions(store::QuorumState current,
                                                     TakeListing listing);
  /// Adds their parts to `members`.
  Future<Status> copy_stems(store::QuorumState current, uint32_t number, TakeListing& listing,
                            std::span<pb::ArchivedMember*> members);
  /// `stems` has the parts of the stems that are copied already, by hash and member. Fails with
  /// kConflict if the bucket has that revision.
  Future<Status> copy_revision(store::QuorumState current, pb::Manifest manifest,
                               TakeListing& listing,
                               std::map<std::string, pb::ArchivedMember>& stems);
  Future<Result<pb::TakeState>> copy_take_files(store::QuorumState current, TakeListing listing);
  /// Exchanges removals between the stores and the bucket, purges `entries` if those mask them, and
  /// records `progress`.
  Future<Result<pb::TakeState>> record_progress(TakeId take_id,
                                                Result<pb::ArchiveProgress> progress,
                                                std::set<IndexEntry> entries,
                                                bool writes_annotations = true);
  /// The last use of the bucket before a move: gives it the erasures and annotations of `state`,
  /// unless it has them, reads them back, and confirms its identity. `listing` is the bucket's.
  Future<Status> verify_records(pb::TakeState state, TakeListing listing, bool replaces_damage);
  /// Moves a take that is_superseded(), or that is damaged on the stores. All of its chunks then
  /// count as late ones.
  Future<Status> move_superseded_take(pb::TakeState state, TakeListing listing);
  /// Returns every revision, oldest first.
  Future<Result<std::vector<pb::Manifest>>> read_manifests(store::QuorumState current);
  Future<Status> verify_copy(pb::TakeState state, std::vector<pb::Manifest> manifests,
                             TakeListing listing);
  Future<Status> finalize_take(store::QuorumState current);

  store::TakeCatalog& catalog_;
  objects::ObjectStore& bucket_;
  ArchiveGuard& guard_;
  ArchiveReader reader_;
  ArchiveWriter writer_;
  const bool is_durable_;
  Semaphore audio_permits_;
  uint64_t copied_revision_count_ = 0;
};

}  // namespace cuckoo::archive
