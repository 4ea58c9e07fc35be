#include "coordinator/uploads/upload_rules.h"

#include <gtest/gtest.h>

namespace cuckoo::coordinator {
namespace {

TEST(UploadRulesTest, WallClockDoesNotMakeTheRefusalOfARecoveredTakeFinal) {
  api::Take take;
  take.mutable_description()->set_started_unix_ms(to_unix_ms(WallTime() + 24h));
  EXPECT_TRUE(plan_upload(take, {}, {}, {WallTime() + 48h}).has_error(ErrorCode::kUnavailable));
}

TEST(UploadRulesTest, StoredFramesInAMergedWindowAreConfirmedOnlyToTheirRun) {
  api::Take take;
  pb::TakeDescription& description = *take.mutable_description();
  description.set_number(5);
  description.mutable_song()->set_id("song");
  description.set_started_unix_ms(to_unix_ms(WallTime() + 24h));
  pb::Segment& segment = *description.add_segments();
  segment.set_sequence(5);
  segment.set_take_number(5);
  pb::Participant& participant = *description.add_participants();
  // Runs 1 and 2 have ten ticks each. An earlier release has merged ten more into the window.
  pb::CaptureWindow& window = *participant.add_windows();
  window.set_end_tick(30);
  for (const uint32_t instance_id : {1, 2}) {
    participant.add_declarations()->set_instance_id(instance_id);
    window.add_run_tags(instance_id);
    window.add_run_tick_counts(10);
  }
  api::FrameRun& stored = *take.add_stems()->add_ranges();
  stored.set_segment(5);
  stored.set_frame_count(25);
  pb::UploadClaims claims;
  claims.set_instance_id(1);
  pb::UploadRequest upload;
  pb::UploadRequest::Run& run = *upload.add_runs();
  run.set_segment(5);
  while (run.payloads_size() < 30) run.add_payloads("frame");

  const Result<UploadPlan> plan = plan_upload(take, claims, upload, {WallTime() + 25h});
  ASSERT_TRUE(plan) << plan.error().message;
  ASSERT_EQ(plan->response.refused_ranges_size(), 1);
  EXPECT_EQ(plan->response.refused_ranges(0).first_frame_index(), 10);
  EXPECT_EQ(plan->response.refused_ranges(0).frame_count(), 15);
  EXPECT_EQ(plan->addition.frames.size(), 5);
}

}  // namespace
}  // namespace cuckoo::coordinator
