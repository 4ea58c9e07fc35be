#pragma once

#include "store/replica/blob_copier.h"
#include "store/replica/manifest_builder.h"

namespace cuckoo::store {

/// The hashes of the first blocks of a take.
struct HashProgress {
  /// Reads the block. Adds it unless chunks are absent or corrupt, and returns those.
  BlobKeys add_block(DiskReader& reader, TakeId take_id, const BlobKeys& keys,
                     const LateChunks& late_chunks);
  /// Adds the blocks on the local disk that the recording has left behind.
  void add_complete_blocks(DiskReader& reader, TakeId take_id);
  /// Sorts after the keys of the added blocks, and before all others.
  [[nodiscard]] BlobKey get_end_key() const;

  ManifestBuilder builder;
  BlobRuns chunks;
};

/// Hashes the earlier blocks of each open take while it is still recorded, on the replica that its
/// mixer will ask first, so that a seal usually reads only the last blocks. That progress is only
/// in memory.
class OpenTakeHasher {
 public:
  explicit OpenTakeHasher(Replica& replica);

  /// True while a disk job is using the take's progress.
  [[nodiscard]] bool is_busy(TakeId take_id) const { return busy_takes_.contains(take_id); }
  /// Requires !is_busy(). Returns null if the take has no progress.
  std::unique_ptr<HashProgress> extract_progress(TakeId take_id);

 private:
  using ProgressMap = std::map<TakeId, std::unique_ptr<HashProgress>>;

  Detached follow_open_takes();
  /// Starts and drops progress, so that it exists for those of `take_ids` that this store is to
  /// seal.
  void select_takes(const std::vector<TakeId>& take_ids);

  Replica& replica_;
  ProgressMap progress_;
  /// The entries of progress_ that a disk job is using.
  std::map<TakeId, HashProgress*> busy_takes_;
};

}  // namespace cuckoo::store
