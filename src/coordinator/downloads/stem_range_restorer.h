#pragma once

#include "coordinator/downloads/render_cache.h"
#include "store/client/store_client.h"

namespace cuckoo::coordinator {

/// Completes the ranges and holes of a manifest's stems. A manifest lists only the first ranges of
/// a very fragmented stem, so the frames of such a stem are scanned.
class StemRangeRestorer {
 public:
  StemRangeRestorer(Scheduler& scheduler, store::StoreClient& store);

  /// `manifest` must outlive the call.
  Future<Status> restore_ranges(TakeId take_id, pb::Manifest* manifest);

 private:
  /// Returns a serialized pb::Stem with only `ranges`.
  Future<Result<std::string>> scan_stem(TakeId take_id, uint32_t revision, MemberId member_id);

  store::StoreClient& store_;
  /// Results of scan_stem(), by the stem's hash.
  RenderCache<std::string> scanned_stems_;
};

}  // namespace cuckoo::coordinator
