#pragma once

#include "store/replica/manifest_builder.h"
#include "store/replica/repairer.h"

namespace cuckoo::store {

/// Builds the manifests of seals. The earlier blocks of an open take are hashed while it is still
/// recorded, by the replica that its mixer will ask first, so a seal usually reads only the last
/// blocks. That progress is only in memory.
class TakeAssembler {
 public:
  TakeAssembler(Replica& replica, Repairer& repairer);

  /// `keys` are those of a fenced quorum. Without a description, derives one.
  Future<Result<SealedTake>> assemble_take(TakeId take_id, BlobKeys keys,
                                           std::optional<pb::TakeDescription> description);

 private:
  struct Progress {
    /// Reads the block. Adds it unless chunks are absent or corrupt, and returns those.
    BlobKeys add_block(DiskReader& reader, TakeId take_id, const BlobKeys& keys);
    /// Adds the blocks on the local disk that the recording has left behind.
    void add_complete_blocks(DiskReader& reader, TakeId take_id);
    /// Sorts after the keys of the added blocks, and before all others.
    [[nodiscard]] BlobKey get_end_key() const;

    ManifestBuilder builder;
    BlobRuns chunks;
  };
  using ProgressMap = std::map<TakeId, std::unique_ptr<Progress>>;

  Detached follow_open_takes();
  /// Starts and drops progress, so that it exists for those of `take_ids` that this store is to
  /// seal.
  void select_takes(const std::vector<TakeId>& take_ids);

  Replica& replica_;
  Repairer& repairer_;
  ProgressMap progress_;
  /// The entries of progress_ that a disk job is using.
  std::map<TakeId, Progress*> busy_takes_;
};

}  // namespace cuckoo::store
