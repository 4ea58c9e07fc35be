#pragma once

#include "store/client/stem_ranges.h"
#include "store/replica/block_reader.h"

namespace cuckoo::store {

/// Compares one stem with its member's declarations.
class CompletenessCheck {
 public:
  /// `frame_hash_sum` is over the whole stem. The messages must outlive this object.
  CompletenessCheck(pb::Participant& participant, pb::Stem& stem, uint64_t frame_hash_sum);

  /// True if the stem has undeclared frames, so that add_block() must see all of its blocks.
  [[nodiscard]] bool needs_blocks() const { return needs_blocks_; }
  void add_block(uint32_t segment, const Block& block);

  /// Sets is_complete, missing_ranges and undeclared_from. A participant without declarations stays
  /// complete unless one of the stem's holes is in `lost_ranges`.
  void write_result(const google::protobuf::RepeatedPtrField<pb::FrameRange>& lost_ranges);

 private:
  pb::Participant& participant_;
  pb::Stem& stem_;
  PositionSet declared_positions_;
  PositionSet missing_positions_;
  uint64_t declared_hash_sum_ = 0;
  /// Over the stem's frames at declared_positions_.
  uint64_t stored_hash_sum_ = 0;
  bool needs_blocks_ = false;
};

}  // namespace cuckoo::store
