#pragma once

#include "archive/archive_guard.h"
#include "archive/archive_writer.h"
#include "archive/revision_notes.h"
#include "coordinator/downloads/render_cache.h"
#include "store/client/store_client.h"
#include "store/client/take_state.h"

namespace cuckoo::archive {

/// Serves the takes that only the archive has, with StoreClient's results. Each call lists the
/// take's tombstones first. `state` is what the stores know of the take, which can be nothing.
class ArchivedTakes {
 public:
  using RevisionPointer = std::shared_ptr<const Revision>;

  /// `bucket` must lead to guard.get_store().
  ArchivedTakes(Environment environment, objects::ObjectStore& bucket, ArchiveGuard& guard);

  /// Includes the erasures of `state`. Fails with kDataLoss if a moved or copied take is missing.
  Future<Result<TakeListing>> list_take(pb::TakeState state);
  Future<Result<store::TakeVersion>> get_version(pb::TakeState state);
  Future<Result<pb::TakeAnnotations>> get_annotations(const TakeListing& listing);
  Future<Result<RevisionPointer>> get_revision(pb::TakeState state, uint32_t number);
  Future<Result<pb::StemPage>> read_stem(pb::TakeState state, pb::ReadStemRequest request);
  /// Writes the next revision, unless the addition changes nothing.
  Future<Status> add_to_take(pb::TakeState state, pb::Participant participant, pb::StemPage frames);

 private:
  using PartPointer = std::shared_ptr<const pb::StemPage>;

  /// Repeats `attempt` after kDataLoss, which a concurrent removal or a corrupt transfer can cause,
  /// and after kConflict.
  template <typename T>
  Future<Result<T>> retry_with_listing(pb::TakeState state,
                                       std::function<Future<Result<T>>(TakeListing)> attempt);
  Future<Result<RevisionPointer>> load_revision(TakeListing listing, uint32_t number);
  /// Returns frames of the part `file`, among them its first `frame_count` from `first_stamp` on.
  Future<Result<PartPointer>> load_part(const TakeListing& listing, std::string file,
                                        Stamp first_stamp, int64_t frame_count);
  Future<Result<pb::StemPage>> read_frames(TakeListing listing, pb::ArchivedMember member,
                                           Stamp first_stamp, int max_frame_count);
  Future<Status> revise_take(TakeListing listing, pb::Participant participant, pb::StemPage frames);
  /// Writes `revision`, whose member `member_index` gets `frames` as its stem, as the next one.
  Future<Status> write_next_revision(TakeListing listing, Revision revision, size_t member_index,
                                     pb::StemPage frames);

  objects::ObjectStore& bucket_;
  ArchiveGuard& guard_;
  ArchiveReader reader_;
  ArchiveWriter writer_;
  RevisionNotes notes_;
  coordinator::RenderCache<RevisionPointer> revisions_;
  coordinator::RenderCache<PartPointer> parts_;
  coordinator::RenderCache<pb::PartIndex> part_indexes_;
  coordinator::RenderCache<pb::TakeAnnotations> annotations_;
};

}  // namespace cuckoo::archive
