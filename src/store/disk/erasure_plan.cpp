#include "store/disk/erasure_plan.h"

#include <algorithm>

#include "store/disk/reverse_index.h"

namespace cuckoo::store {
namespace {

const std::string kDeadExtentPrefix = "~d";
constexpr std::string_view kDeadExtentEnd = "~e";
constexpr size_t kMaxHolesPerErasure = 512;
/// Punching out a chunk takes about as long as moving three (journal/take-store-disk.md).
constexpr uint32_t kMinDeadBytesToCompact = kSegmentBytes / 4;

/// Returns the indexed part of the segment if it has no live blob. The file can be longer by a
/// commit in progress.
std::optional<LogRange> find_dead_segment(DiskReader& reader, uint64_t segment_id) {
  const auto is_live = [&](const LoggedBlob& blob) { return blob.is_live(reader); };
  LogRange segment;
  for (auto range = find_segment_range(reader, {segment_id}); range;
       range = find_segment_range(reader, range->get_next_position())) {
    if (std::ranges::any_of(range->blobs, is_live)) return std::nullopt;
    segment.extent = {segment_id, 0, range->extent.get_end()};
    std::ranges::move(range->record_keys, std::back_inserter(segment.record_keys));
  }
  if (segment.record_keys.empty()) return std::nullopt;
  return segment;
}

}  // namespace

std::string make_dead_extent_key(Extent extent) {
  return kDeadExtentPrefix + encode_extent(extent);
}

std::optional<ErasurePlan> plan_erasure(DiskReader& reader, Extent first,
                                        uint64_t active_segment_id) {
  ErasurePlan plan;
  const auto add_extent = [&](std::string_view key, std::string_view) {
    const Extent extent = parse_extent(key.substr(kDeadExtentPrefix.size())).value();
    if (!plan.dead_extents.empty() && plan.dead_extents[0].segment_id != extent.segment_id)
      return false;
    plan.dead_extents.push_back(extent);
    return true;
  };
  reader.scan_keys(make_dead_extent_key(first), kDeadExtentEnd, add_extent);
  if (plan.dead_extents.empty()) return std::nullopt;

  const uint64_t segment_id = plan.dead_extents[0].segment_id;
  if (std::optional<LogRange> segment = find_dead_segment(reader, segment_id)) {
    plan.holes.push_back(segment->extent);
    plan.obsolete_keys = std::move(segment->record_keys);
  }
  size_t dead_bytes = 0;
  size_t covered_count = 0;
  for (const Extent& extent : plan.dead_extents) {
    dead_bytes += extent.size;
    if (plan.holes.size() == kMaxHolesPerErasure) continue;
    if (plan.holes.empty() || plan.holes.back().get_end() < extent.offset)
      plan.holes.push_back(extent);
    Extent& hole = plan.holes.back();
    hole.size = std::max(hole.size, extent.get_end() - hole.offset);
    ++covered_count;
  }
  plan.prefers_compaction = segment_id != active_segment_id &&
                            dead_bytes >= kMinDeadBytesToCompact &&
                            covered_count < plan.dead_extents.size();
  plan.dead_extents.resize(covered_count);
  return plan;
}

}  // namespace cuckoo::store
