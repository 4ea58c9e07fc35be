#include "store/replica/block_reader.h"

namespace cuckoo::store {
namespace {

constexpr size_t kTypicalChunkBytes = kMaxChunkBytes / 4;

/// Chunks interleave the members, but have each one's frames in order, apart from late ones.
void sort_frames(std::vector<ChunkFrame>& frames) {
  std::map<MemberId, std::vector<ChunkFrame>> frames_by_member;
  for (const ChunkFrame& frame : frames) {
    std::vector<ChunkFrame>& member_frames = frames_by_member[frame.member_id];
    member_frames.reserve(kBlockFrames);
    member_frames.push_back(frame);
  }
  frames.clear();
  for (auto& [member_id, member_frames] : frames_by_member) {
    if (!std::ranges::is_sorted(member_frames)) std::ranges::sort(member_frames);
    frames.insert(frames.end(), member_frames.begin(), member_frames.end());
  }
}

}  // namespace

std::vector<BlobKeys> split_into_blocks(const BlobKeys& keys) {
  std::vector<BlobKeys> blocks;
  for (const BlobKey& key : keys) {
    if (key.is_manifest() || key.is_participant()) continue;
    if (blocks.empty() || !blocks.back().back().has_same_block(key)) blocks.emplace_back();
    blocks.back().push_back(key);
  }
  return blocks;
}

Block read_block(DiskReader& reader, TakeId take_id, const BlobKeys& keys,
                 const LateChunks& late_chunks, std::optional<MemberId> member_id) {
  Block block;
  block.bytes->reserve(keys.size() * kTypicalChunkBytes);
  std::vector<size_t> offsets(keys.size() + 1);
  for (size_t index = 0; index < keys.size(); ++index) {
    reader.read_blob_into(make_disk_key(take_id, keys[index]), *block.bytes);
    offsets[index + 1] = block.bytes->size();
  }
  std::map<uint32_t, std::vector<ChunkFrame>> frames_by_manifest;
  for (size_t index = 0; index < keys.size(); ++index) {
    const std::string_view blob(block.bytes->data() + offsets[index],
                                offsets[index + 1] - offsets[index]);
    auto& frames = frames_by_manifest[get_manifest_index(late_chunks, keys[index])];
    if (!parse_chunk(blob, take_id, keys[index], frames)) block.missing_keys.push_back(keys[index]);
  }
  const auto get_position = [](const ChunkFrame& frame) {
    return std::pair(frame.member_id, frame.frame_index);
  };
  for (auto& [manifest_index, frames] : frames_by_manifest) {
    if (member_id) {
      std::erase_if(frames, [&](const ChunkFrame& frame) { return frame.member_id != member_id; });
    }
    sort_frames(frames);
    if (block.frames.empty()) {
      block.frames = std::move(frames);
    } else {
      const auto middle = block.frames.insert(block.frames.end(), frames.begin(), frames.end());
      std::ranges::inplace_merge(block.frames, middle, {}, get_position);
    }
  }
  const auto duplicates = std::ranges::unique(block.frames, {}, get_position);
  block.frames.erase(duplicates.begin(), duplicates.end());
  return block;
}

}  // namespace cuckoo::store
