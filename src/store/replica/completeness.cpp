#include "store/replica/completeness.h"

#include "protocol/capture.h"

namespace cuckoo::store {
namespace {

using PositionSet = CompletenessCheck::PositionSet;

constexpr uint64_t to_position(uint32_t segment, uint32_t frame_index) {
  return uint64_t{segment} << 32 | frame_index;
}

PositionSet to_position_set(const protocol::FrameRanges& ranges) {
  PositionSet positions;
  for (const pb::FrameRange& range : ranges) {
    const uint64_t first = to_position(range.segment(), range.first_frame_index());
    positions += PositionSet::interval_type::right_open(first, first + range.frame_count());
  }
  return positions;
}

}  // namespace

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
  for (const auto& interval : missing_positions_) {
    pb::FrameRange& range = *stem_.add_missing_ranges();
    range.set_segment(boost::icl::first(interval) >> 32);
    range.set_first_frame_index(static_cast<uint32_t>(boost::icl::first(interval)));
    range.set_frame_count(boost::icl::length(interval));
  }
  const PositionSet holes = to_position_set(stem_.holes());
  const auto& declarations = participant_.declarations();
  bool is_declared = participant_.is_complete();
  if (declarations.empty()) {
    if (boost::icl::intersects(holes, to_position_set(lost_ranges)))
      participant_.set_is_complete(false);
  } else {
    is_declared = std::ranges::count(declarations, 0U, &pb::CaptureDeclaration::version) == 0;
    participant_.set_is_complete(is_declared && missing_positions_.empty() &&
                                 stored_hash_sum_ == declared_hash_sum_);
  }
  if (is_declared) return;
  const PositionSet undeclared = to_position_set(stem_.ranges()) + holes - declared_positions_;
  uint64_t position = declared_positions_.empty() ? 0 : boost::icl::last(declared_positions_) + 1;
  if (!undeclared.empty()) position = boost::icl::first(undeclared);
  stem_.mutable_undeclared_from()->set_segment(position >> 32);
  stem_.mutable_undeclared_from()->set_frame_index(static_cast<uint32_t>(position));
}

}  // namespace cuckoo::store
