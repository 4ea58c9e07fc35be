#include "client/spool/missing_frames.h"

#include "protocol/capture.h"

namespace cuckoo::spool {
namespace {

/// Bounds a checkpoint.
constexpr int kMaxMissingRanges = 1024;

}  // namespace

void add_missing_frames(pb::SpoolCheckpoint& checkpoint, Stamp pending_stamp,
                        const std::map<Stamp, std::string>& payloads) {
  protocol::FrameRanges missing;
  const auto add_positions = [&](const protocol::FrameRanges& ranges, bool is_pending) {
    for (const pb::FrameRange& range : ranges) {
      const uint32_t frame_count = std::min(range.frame_count(), protocol::kMaxCapturedFrameIndex);
      for (uint32_t offset = 0; offset < frame_count; ++offset) {
        const Stamp stamp{range.segment(), range.first_frame_index() + offset};
        if ((stamp >= pending_stamp) != is_pending || (is_pending && payloads.contains(stamp)))
          continue;
        protocol::append_position(missing, stamp.segment, stamp.frame_index);
        if (missing.size() <= kMaxMissingRanges) continue;
        missing.RemoveLast();
        return checkpoint.set_unlisted_missing_count(1);
      }
    }
  };
  add_positions(checkpoint.missing_ranges(), false);
  add_positions(checkpoint.declaration().ranges(), true);
  *checkpoint.mutable_missing_ranges() = std::move(missing);
}

}  // namespace cuckoo::spool
