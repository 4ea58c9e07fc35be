// Links: cuckoo_coordinator

#include "base/check.h"
#include "coordinator/uploads/upload_rules.h"

namespace {

using namespace cuckoo;

constexpr Tick kFirstAllowedTick = 110;
constexpr Tick kEndAllowedTick = 130;

/// Take 1 plays from position 0 at tick 100.
api::Take make_fuzzed_take() {
  api::Take take;
  pb::TakeDescription& description = *take.mutable_description();
  description.set_number(1);
  pb::Segment& segment = *description.add_segments();
  segment.set_sequence(1);
  segment.set_take_number(1);
  segment.set_start_tick(100);
  pb::CaptureWindow& window = *description.add_participants()->add_windows();
  window.set_first_tick(kFirstAllowedTick);
  window.set_end_tick(kEndAllowedTick);
  return take;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static_cast<void>(protocol::parse_declaration({data, size}));
  const Result<pb::UploadRequest> upload = protocol::parse_upload({data, size});
  if (!upload) return 0;
  const auto plan = coordinator::plan_upload(make_fuzzed_take(), {}, *upload, {});
  if (!plan) return 0;
  size_t frame_count = plan->addition.frames.size();
  for (const store::StemFrame& frame : plan->addition.frames) {
    const Tick tick = 100 + frame.stamp.frame_index;
    CUCKOO_CHECK(frame.stamp.segment == 1 && tick >= kFirstAllowedTick && tick < kEndAllowedTick);
    CUCKOO_CHECK(!frame.payload.empty() && frame.payload.size() <= kMaxPayloadBytes);
  }
  for (const pb::FrameRange& range : plan->response.refused_ranges())
    frame_count += range.frame_count();
  for (const pb::UploadRequest::Run& run : upload->runs()) frame_count -= run.payloads_size();
  CUCKOO_CHECK(frame_count == 0);
  return 0;
}
