#include "protocol/capture_permit.h"

#include <gtest/gtest.h>

namespace cuckoo::protocol {
namespace {

TEST(CapturePermitTest, AClientThatMissedTheStopCountsOn) {
  pb::TakeDescription take;
  take.set_number(5);
  pb::Segment& segment = *take.add_segments();
  segment.set_sequence(5);
  segment.set_take_number(5);
  segment.set_start_tick(1000);
  take.add_segments()->set_start_tick(1100);
  EXPECT_EQ(CapturePermit(take, {}, 1).find_capture_tick({5, 9000}), 10'000);
  take.mutable_song()->set_frame_count(400);
  EXPECT_EQ(CapturePermit(take, {}, 1).find_capture_tick({5, 399}), 1399);
  EXPECT_TRUE(CapturePermit(take, {}, 1).is_in_song({5, 399}));
  EXPECT_FALSE(CapturePermit(take, {}, 1).is_in_song({5, 400}));
}

}  // namespace
}  // namespace cuckoo::protocol
