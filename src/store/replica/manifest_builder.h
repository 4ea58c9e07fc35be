#pragma once

#include <map>
#include <memory>

#include "store/replica/block_reader.h"

namespace cuckoo::store {

/// Computes a take's stems from its blocks.
class ManifestBuilder {
 public:
  ManifestBuilder();
  ~ManifestBuilder();

  /// Blocks must be added in stamp order.
  void add_block(uint32_t segment, const Block& block);

  pb::Manifest build_manifest(const pb::TakeDescription& description);
  /// The sum of protocol::hash_frame() over the member's frames.
  uint64_t get_frame_hash_sum(MemberId member_id);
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
