#include "store/replica/completeness.h"

#include "protocol/capture.h"

namespace cuckoo::store {

CompletenessCheck::CompletenessCheck(pb::Participant& participant, pb::Stem& stem,
                                     uint64_t frame_hash_sum)
    : participant_(participant), stem_(stem) {
  for (const pb::CaptureDeclaration& declaration : participant.declarations()) {
    declared_positions_ += to_position_set(declaration.ranges());
    declared_hash_sum_ += declaration.frame_hash_sum();
  }
  const PositionSet stored_positions = to_position_set(stem.ranges());
  missing_positions_ = declared_positions_ - stored_positions;
  if (stem.are_ranges_truncated()) {
    // Past the listed ranges, only the hash shows that a frame is missing.
    const uint64_t end = stored_positions.empty() ? 0 : boost::icl::last(stored_positions);
    missing_positions_ &= PositionSet::interval_type::right_open(0, end);
  }
  for (const pb::CaptureDeclaration& declaration : participant.declarations()) {
    const auto [begin, end] = protocol::get_unlisted_interval(declaration);
    declared_positions_ += PositionSet::interval_type::right_open(
        to_position(begin.segment, begin.frame_index), to_position(end.segment, end.frame_index));
  }
  if (!missing_positions_.empty() || declared_positions_.empty()) return;
  needs_blocks_ = stem.are_ranges_truncated() || stored_positions != declared_positions_;
  if (!needs_blocks_) stored_hash_sum_ = frame_hash_sum;
}

void CompletenessCheck::add_block(uint32_t segment, const Block& block) {
  if (!needs_blocks_) return;
  for (const ChunkFrame& frame :
       std::ranges::equal_range(block.frames, stem_.member_id(), {}, &ChunkFrame::member_id)) {
    if (!boost::icl::contains(declared_positions_, to_position(segment, frame.frame_index)))
      continue;
    stored_hash_sum_ +=
        protocol::hash_frame(segment, frame.frame_index, as_byte_span(frame.payload));
  }
}

void CompletenessCheck::write_result(const protocol::FrameRanges& lost_ranges) {
  *stem_.mutable_missing_ranges() = to_frame_ranges(missing_positions_);
  const PositionSet holes = to_position_set(stem_.holes());
  const auto& declarations = participant_.declarations();
  bool is_declared = participant_.is_complete();
  if (declarations.empty()) {
    if (boost::icl::intersects(holes, to_position_set(lost_ranges)))
      participant_.set_is_complete(false);
  } else {
    is_declared = std::ranges::count(declarations, 0U, &pb::CaptureDeclaration::version) == 0;
    const bool has_uncaptured_frames =
        std::ranges::any_of(declarations, &pb::CaptureDeclaration::unplayed_frame_count) ||
        std::ranges::any_of(declarations, &pb::CaptureDeclaration::missed_frame_count);
    participant_.set_is_complete(is_declared && !has_uncaptured_frames &&
                                 missing_positions_.empty() &&
                                 stored_hash_sum_ == declared_hash_sum_);
  }
  if (!is_declared) set_undeclared_from(declared_positions_, stem_);
}

}  // namespace cuckoo::store
