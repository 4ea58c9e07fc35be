#include "store_node/block_reader.h"

namespace cuckoo::store {

std::vector<BlobKeys> split_into_blocks(const BlobKeys& keys) {
  std::vector<BlobKeys> blocks;
  for (const BlobKey& key : keys) {
    if (key.is_manifest()) continue;
    if (blocks.empty() || !blocks.back().back().has_same_block(key)) blocks.emplace_back();
    blocks.back().push_back(key);
  }
  return blocks;
}

Block read_block(DiskReader& reader, TakeId take_id, const BlobKeys& keys,
                 std::optional<MemberId> member_id) {
  Block block;
  block.blobs.reserve(keys.size());
  for (const BlobKey& key : keys) {
    block.blobs.push_back(reader.read_blob(make_disk_key(take_id, key)).value_or(""));
    if (!parse_chunk(block.blobs.back(), take_id, key, block.frames))
      block.missing_keys.push_back(key);
  }
  if (member_id) {
    std::erase_if(block.frames,
                  [&](const ChunkFrame& frame) { return frame.member_id != member_id; });
  }
  std::ranges::sort(block.frames);
  const auto duplicates = std::ranges::unique(block.frames, {}, [](const ChunkFrame& frame) {
    return std::pair(frame.member_id, frame.frame_index);
  });
  block.frames.erase(duplicates.begin(), duplicates.end());
  return block;
}

}  // namespace cuckoo::store
