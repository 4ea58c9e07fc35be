#pragma once

#include "store_node/take_table.h"

namespace cuckoo::store {

/// The frames of one block, read from its chunks.
struct Block {
  /// By member, then position, each position once. They point into `blobs`.
  std::vector<ChunkFrame> frames;
  /// Chunks that are absent or corrupt.
  BlobKeys missing_keys;
  std::vector<std::string> blobs;
};

/// Groups the chunk keys by block, and leaves out manifests.
std::vector<BlobKeys> split_into_blocks(const BlobKeys& keys);

/// Reads all members' frames unless `member_id` is given. Of two payloads for one position, keeps
/// the one that sorts first.
Block read_block(DiskReader& reader, TakeId take_id, const BlobKeys& keys,
                 std::optional<MemberId> member_id = {});

}  // namespace cuckoo::store
