#include "coordinator/downloads/stem_range_restorer.h"

#include "base/check.h"
#include "coordinator/downloads/stem_error.h"
#include "protocol/capture.h"
#include "store/client/stem_ranges.h"

namespace cuckoo::coordinator {
namespace {

/// A saved frame shows that an abandoned take was played up to it. Stores list holes only up to
/// `abandoned_tick`. Requires stems whose ranges are not truncated.
void extend_abandoned_holes(pb::Manifest& manifest) {
  pb::TakeDescription description = manifest.description();
  const auto& segments = description.segments();
  int64_t end_tick = description.abandoned_tick();
  for (const pb::Stem& stem : manifest.stems()) {
    if (stem.ranges().empty()) continue;
    const pb::FrameRange& range = *stem.ranges().rbegin();
    const auto segment = std::ranges::find(segments, range.segment(), &pb::Segment::sequence);
    if (segment == segments.end() || segment + 1 == segments.end()) continue;
    const int64_t range_end_tick = int64_t{segment->start_tick()} + range.first_frame_index() +
                                   range.frame_count() - segment->start_frame_index();
    end_tick = std::max(end_tick, std::min<int64_t>(range_end_tick, segment[1].start_tick()));
  }
  description.set_abandoned_tick(end_tick);
  for (pb::Stem& stem : *manifest.mutable_stems())
    store::restore_stem_ranges(description, stem.ranges(), stem);
}

}  // namespace

StemRangeRestorer::StemRangeRestorer(Scheduler& scheduler, store::StoreClient& store)
    : store_(store),
      scanned_stems_(scheduler, [](const std::string& bytes) { return bytes.size(); }) {}

Future<Result<std::string>> StemRangeRestorer::scan_stem(TakeId take_id, uint32_t revision,
                                                         MemberId member_id) {
  pb::Stem stem;
  for (Stamp stamp;;) {
    const Result<pb::StemPage> page =
        co_await store_.read_stem(take_id, member_id, stamp, store::kMaxFramesPerPage, revision);
    if (!page) co_return convert_stem_error(page.error());
    for (const store::StemFrame& frame : store::list_stem_frames(*page))
      protocol::append_position(*stem.mutable_ranges(), frame.stamp.segment,
                                frame.stamp.frame_index);
    if (!page->has_more()) co_return stem.SerializeAsString();
    stamp = store::get_next_stamp(*page);
  }
}

Future<Status> StemRangeRestorer::restore_ranges(TakeId take_id, pb::Manifest* manifest) {
  for (pb::Stem& stem : *manifest->mutable_stems()) {
    if (!stem.are_ranges_truncated()) continue;
    Future<Result<std::string>> pending_scan = scanned_stems_.get_or_render(
        stem.sha256(), [] { return false; },
        [&](const AbandonmentCheck&) {
          return scan_stem(take_id, manifest->revision(), stem.member_id());
        });
    const Result<std::string> bytes = co_await pending_scan;
    if (!bytes) co_return bytes.error();
    pb::Stem scanned;
    CUCKOO_CHECK(scanned.ParseFromString(*bytes));
    store::restore_stem_ranges(manifest->description(), std::move(*scanned.mutable_ranges()), stem);
  }
  if (manifest->description().has_abandoned_tick()) extend_abandoned_holes(*manifest);
  co_return Status();
}

}  // namespace cuckoo::coordinator
