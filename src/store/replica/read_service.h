#pragma once

#include "store/replica/blob_copier.h"
#include "store/replica/change_feed.h"

namespace cuckoo::store {

/// Serves StoreClient's reads. A blob that is missing or corrupt here is first copied from a peer.
class ReadService {
 public:
  ReadService(Replica& replica, BlobCopier& copier, ChangeFeed& change_feed);

 private:
  Future<Result<pb::PlacementMap>> get_placement_map(pb::PlacementMapRequest request);
  Future<Result<pb::TakeStateResponse>> get_take_state(pb::TakeStateRequest request);
  Future<Result<pb::ListTakesResponse>> list_finished_takes(pb::ListTakesRequest request);
  Future<Result<pb::Manifest>> read_manifest(pb::ReadManifestRequest request);
  Future<Result<pb::StemPage>> read_stem(pb::ReadStemRequest request);
  Future<Result<pb::ReadStemsResponse>> read_stems(pb::ReadStemsRequest request);
  Future<Result<pb::ListRevisionsResponse>> list_revisions(pb::ListRevisionsRequest request);

  /// Runs `job` on the revision's manifest until it returns no missing chunks.
  Future<Status> read_with_repair(pb::TakeState state, uint32_t revision,
                                  std::function<BlobKeys(DiskReader&, SealedTake&)> job);

  Replica& replica_;
  BlobCopier& copier_;
  ChangeFeed& change_feed_;
};

}  // namespace cuckoo::store
