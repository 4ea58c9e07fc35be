#include "client/capi/event_queue.h"

#include <gtest/gtest.h>

#include "protocol/room_state.h"

namespace cuckoo::capi {
namespace {

TEST(EventQueueTest, SeekAndStopWhilePausedReportThePositionLeft) {
  EventQueue queue;
  session::SessionObserver& observer = queue;
  pb::RoomState state;
  state.add_segments();
  state.set_playback(pb::PLAYBACK_PAUSED);
  state.set_resume_frame_index(96);
  observer.on_joined(state, {});
  ASSERT_TRUE(queue.wait_for_event(0s));
  const auto apply_command = [&](pb::CommandKind kind, uint32_t frame_index) {
    pb::RoomEvent event;
    event.set_sequence(state.sequence() + 1);
    event.mutable_command()->set_kind(kind);
    event.mutable_command()->set_frame_index(frame_index);
    protocol::apply_event(state, event);
    observer.on_room_event(event, state);
    return queue.wait_for_event(0s).value();
  };
  EXPECT_EQ(apply_command(pb::COMMAND_SEEK, 350).position_left, 96 * kFrameSamples);
  EXPECT_EQ(apply_command(pb::COMMAND_STOP, 0).position_left, 350 * kFrameSamples);
}

TEST(EventQueueTest, LateSeekReportsThePositionAtWhichTheMemberJoins) {
  EventQueue queue;
  session::SessionObserver& observer = queue;
  pb::RoomEvent seek;
  seek.set_sequence(7);
  seek.mutable_command()->set_kind(pb::COMMAND_SEEK);
  seek.mutable_segment()->set_take_number(4);
  seek.mutable_segment()->set_start_frame_index(100);
  observer.on_late_event(seek, 200ms);
  const CuckooEvent event = queue.wait_for_event(0s).value();
  EXPECT_EQ(event.type, CUCKOO_EVENT_LATE_COMMAND);
  EXPECT_EQ(event.sequence, 7);
  EXPECT_EQ(event.command, CUCKOO_COMMAND_SEEK);
  EXPECT_EQ(event.position_entered, 110 * kFrameSamples);
}

TEST(EventQueueTest, MuteWithoutAPositionIsFollowedByAWarning) {
  EventQueue queue;
  session::SessionObserver& observer = queue;
  pb::RoomEvent mute;
  mute.mutable_command()->set_kind(pb::COMMAND_SET_MUTED);
  mute.mutable_command()->set_user_id("ana");
  observer.on_room_event(mute, {});
  mute.set_is_capture_position_unknown(true);
  observer.on_room_event(mute, {});
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(queue.wait_for_event(0s).value().type, CUCKOO_EVENT_COMMAND);
  const CuckooEvent event = queue.wait_for_event(0s).value();
  EXPECT_EQ(event.type, CUCKOO_EVENT_CAPTURE_POSITION_UNKNOWN);
  EXPECT_STREQ(event.user_id, "ana");
}

TEST(EventQueueTest, EndAfterAnAbandonedFrameIsDataLoss) {
  EventQueue queue;
  session::SessionObserver& observer = queue;
  observer.on_frame_abandoned({});
  observer.on_ended(Error{ErrorCode::kPermissionDenied, "removed"});
  EXPECT_EQ(queue.wait_for_event(0s).value().result, CUCKOO_DATA_LOSS);
}

}  // namespace
}  // namespace cuckoo::capi
