#include "protocol/take_timeline.h"

#include <gtest/gtest.h>

#include "protocol/room_state.h"

namespace cuckoo::protocol {
namespace {

TEST(TakeTimelineTest, DelayedStopExtendsNoSegmentPastItsSongOrItsAbandonment) {
  pb::TakeDescription take;
  take.add_segments()->set_start_tick(1000);
  take.mutable_segments(0)->set_start_frame_index(50);
  take.add_segments()->set_start_tick(1100);
  EXPECT_EQ(get_played_end(take, 0), 150);
  take.mutable_segments(1)->set_start_tick(UINT32_MAX);
  EXPECT_EQ(get_played_end(take, 0), kMaxFrameIndex);
  take.mutable_song()->set_frame_count(400);
  EXPECT_EQ(get_played_end(take, 0), 400);
  take.set_abandoned_tick(1010);
  EXPECT_EQ(get_played_end(take, 0), 60);
  take.set_abandoned_tick(900);
  EXPECT_EQ(get_played_end(take, 0), 50);
}

}  // namespace
}  // namespace cuckoo::protocol
