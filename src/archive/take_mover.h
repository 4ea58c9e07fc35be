#pragma once

#include "archive/archive_writer.h"
#include "store/client/take_catalog.h"

namespace cuckoo::archive {

/// Brings one take from the stores to the archive. Any number of movers can work on a take at once,
/// and each can stop at any point. models/archive.pml checks the order of the steps.
class TakeMover {
 public:
  TakeMover(store::TakeCatalog& catalog, objects::ObjectStore& bucket)
      : catalog_(catalog),
        bucket_(bucket),
        reader_(bucket),
        writer_(catalog.get_environment().scheduler, bucket) {}

  /// Gives the archive the revisions and removals that it lacks, and records that on the stores.
  /// Returns the take's state.
  Future<Result<pb::TakeState>> copy_take(TakeId take_id);
  /// Verifies the archive's copy, and then has the stores drop the take. Returns false if the take
  /// is not in `queue`, lacks a lost chunk, or has changed meanwhile.
  Future<Result<bool>> move_take(TakeId take_id, pb::ArchiveQueue queue);

  [[nodiscard]] uint64_t get_copied_revision_count() const { return copied_revision_count_; }

 private:
  Future<Result<std::vector<uint32_t>>> list_revisions(store::QuorumState current);
  Future<Result<pb::Manifest>> read_manifest(store::QuorumState current, uint32_t number);
  /// Copies what `listing` lacks. Returns the progress that the newest revision stands for.
  Future<Result<pb::ArchiveProgress>> copy_revisions(store::QuorumState current,
                                                     TakeListing listing);
  /// `stems` has the parts of the stems that are copied already, by hash and member.
  Future<Status> copy_revision(store::QuorumState current, uint32_t number, TakeListing& listing,
                               std::map<std::string, pb::ArchivedMember>& stems);
  Future<Result<pb::TakeState>> copy_take_files(store::QuorumState current, TakeListing listing);
  Future<Status> verify_copy(store::QuorumState current, TakeListing listing);
  Future<Status> finalize_take(store::QuorumState current);

  store::TakeCatalog& catalog_;
  objects::ObjectStore& bucket_;
  ArchiveReader reader_;
  ArchiveWriter writer_;
  uint64_t copied_revision_count_ = 0;
};

}  // namespace cuckoo::archive
