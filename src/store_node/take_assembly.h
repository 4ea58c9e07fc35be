#pragma once

#include <map>
#include <memory>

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

/// Computes a take's stems from its blocks.
class ManifestBuilder {
 public:
  ManifestBuilder();
  ~ManifestBuilder();

  /// Blocks must be added in stamp order.
  void add_block(uint32_t segment, const Block& block);

  pb::Manifest build_manifest(const pb::TakeDescription& description);
  /// Describes a take of which only the frames are known.
  [[nodiscard]] pb::TakeDescription derive_description(TakeId take_id, WallTime now) const;

 private:
  struct StemBuilder;
  StemBuilder& get_stem_builder(MemberId member_id);

  std::map<MemberId, std::unique_ptr<StemBuilder>> stem_builders_;
  /// The first and the end frame index, by segment.
  std::map<uint32_t, std::pair<uint32_t, uint32_t>> segment_bounds_;
  size_t range_count_ = 0;
};

}  // namespace cuckoo::store
