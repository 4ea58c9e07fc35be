#pragma once

#include <boost/icl/interval_set.hpp>

#include "protocol/capture.h"
#include "store/client/manifest.pb.h"

// The fields of a stem that follow from its `ranges`.

namespace cuckoo::store {

/// Of to_position().
using PositionSet = boost::icl::interval_set<uint64_t>;

constexpr uint64_t to_position(uint32_t segment, uint32_t frame_index) {
  return uint64_t{segment} << 32 | frame_index;
}

PositionSet to_position_set(const protocol::FrameRanges& ranges);
protocol::FrameRanges to_frame_ranges(const PositionSet& positions);

/// Replaces the stem's `holes`.
void list_holes(const pb::TakeDescription& description, pb::Stem& stem);

/// Sets `undeclared_from` from the stem's `ranges` and `holes`.
void set_undeclared_from(const PositionSet& declared_positions, pb::Stem& stem);

/// Replaces the truncated lists of `stem`, given the `ranges` of all its frames.
void restore_stem_ranges(const pb::TakeDescription& description, protocol::FrameRanges ranges,
                         pb::Stem& stem);

}  // namespace cuckoo::store
