#pragma once

#include "archive/archived_takes.h"
#include "store/client/blob_format.h"

namespace cuckoo::archive {

/// Does for a moved take what a seal does for one on the stores: makes a revision of the chunks
/// that turn up late, on a replica that the last seal has missed or on an old disk.
class ChunkMerger {
 public:
  ChunkMerger(store::TakeCatalog& catalog, objects::ObjectStore& bucket, ArchiveGuard& guard)
      : catalog_(catalog), reader_(bucket), takes_(catalog.get_environment(), bucket, guard) {}

  /// Adds some of the late chunks of the store at `address` to the archive, and reads them back.
  /// Then has the stores drop them.
  Future<Status> merge_chunks(TakeId take_id, std::string address);

 private:
  struct Additions {
    pb::TakeDescription description;
    std::map<MemberId, pb::StemPage> stems;
    /// The blobs that these come from.
    store::BlobKeys keys;
  };
  /// Skips the blobs that are not intact there.
  Future<Result<Additions>> fetch_additions(TakeId take_id, std::string address,
                                            store::BlobKeys keys);

  store::TakeCatalog& catalog_;
  ArchiveReader reader_;
  ArchivedTakes takes_;
};

}  // namespace cuckoo::archive
