#pragma once

#include <memory>

#include "store/replica/take_table.h"

namespace cuckoo::store {

/// The frames of one block, read from its chunks.
struct Block {
  /// By member, then position, each position once. They point into `bytes`.
  std::vector<ChunkFrame> frames;
  /// Chunks that are absent or corrupt.
  BlobKeys missing_keys;
  /// All chunks in one allocation, because the read threads share the allocator's lock.
  std::unique_ptr<std::string> bytes = std::make_unique<std::string>();
};

/// Groups the chunk keys by block, and leaves out manifests and participant entries.
std::vector<BlobKeys> split_into_blocks(const BlobKeys& keys);

/// Reads all members' frames unless `member_id` is given. Of two payloads for one position, keeps
/// that of the earlier manifest, or else the one that sorts first.
Block read_block(DiskReader& reader, TakeId take_id, const BlobKeys& keys,
                 const LateChunks& late_chunks, std::optional<MemberId> member_id = {});

}  // namespace cuckoo::store
