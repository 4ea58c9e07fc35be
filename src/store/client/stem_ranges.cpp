#include "store/client/stem_ranges.h"

#include "protocol/take_timeline.h"

namespace cuckoo::store {
namespace {

uint32_t get_range_end(const pb::FrameRange& range) {
  return range.first_frame_index() + range.frame_count();
}

void set_range(pb::FrameRange& range, uint32_t segment, uint32_t first_index, uint32_t end_index) {
  range.set_segment(segment);
  range.set_first_frame_index(first_index);
  range.set_frame_count(end_index - first_index);
}

}  // namespace

PositionSet to_position_set(const protocol::FrameRanges& ranges) {
  PositionSet positions;
  for (const pb::FrameRange& range : ranges) {
    const uint64_t first = to_position(range.segment(), range.first_frame_index());
    positions += PositionSet::interval_type::right_open(first, first + range.frame_count());
  }
  return positions;
}

protocol::FrameRanges to_frame_ranges(const PositionSet& positions) {
  protocol::FrameRanges ranges;
  for (const auto& interval : positions) {
    pb::FrameRange& range = *ranges.Add();
    range.set_segment(boost::icl::first(interval) >> 32);
    range.set_first_frame_index(static_cast<uint32_t>(boost::icl::first(interval)));
    range.set_frame_count(boost::icl::length(interval));
  }
  return ranges;
}

void list_holes(const pb::TakeDescription& description, pb::Stem& stem) {
  stem.clear_holes();
  auto range = stem.ranges().begin();
  for (int index = 0; index + 1 < description.segments_size(); ++index) {
    const pb::Segment& segment = description.segments(index);
    if (segment.take_number() != description.number()) continue;
    uint32_t position = segment.start_frame_index();
    const uint32_t end = protocol::get_played_end(description, index);
    for (; range != stem.ranges().end() && range->segment() <= segment.sequence(); ++range) {
      if (range->segment() != segment.sequence()) continue;
      const uint32_t hole_end = std::min(range->first_frame_index(), end);
      if (position < hole_end) set_range(*stem.add_holes(), segment.sequence(), position, hole_end);
      position = std::max(position, get_range_end(*range));
    }
    if (range == stem.ranges().end() && stem.are_ranges_truncated()) return;
    if (position < end) set_range(*stem.add_holes(), segment.sequence(), position, end);
  }
}

void set_undeclared_from(const PositionSet& declared_positions, pb::Stem& stem) {
  const PositionSet undeclared =
      to_position_set(stem.ranges()) + to_position_set(stem.holes()) - declared_positions;
  uint64_t position = declared_positions.empty() ? 0 : boost::icl::last(declared_positions) + 1;
  if (!undeclared.empty()) position = boost::icl::first(undeclared);
  stem.mutable_undeclared_from()->set_segment(position >> 32);
  stem.mutable_undeclared_from()->set_frame_index(static_cast<uint32_t>(position));
}

void restore_stem_ranges(const pb::TakeDescription& description, protocol::FrameRanges ranges,
                         pb::Stem& stem) {
  *stem.mutable_ranges() = std::move(ranges);
  stem.set_are_ranges_truncated(false);
  list_holes(description, stem);
  PositionSet declared_positions;
  for (const pb::Participant& participant : description.participants()) {
    if (participant.member_id() != stem.member_id()) continue;
    for (const pb::CaptureDeclaration& declaration : participant.declarations())
      declared_positions += to_position_set(declaration.ranges());
  }
  *stem.mutable_missing_ranges() =
      to_frame_ranges(declared_positions - to_position_set(stem.ranges()));
  if (stem.has_undeclared_from()) set_undeclared_from(declared_positions, stem);
}

}  // namespace cuckoo::store
