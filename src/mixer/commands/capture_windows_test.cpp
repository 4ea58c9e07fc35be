#include "mixer/commands/capture_windows.h"

#include <gtest/gtest.h>

namespace cuckoo::mixer {
namespace {

TEST(CaptureWindowsTest, EndlessRelaunchesKeepTheWindowsBounded) {
  pb::Participant participant;
  pb::RoomEvent event;
  event.mutable_command()->set_kind(pb::COMMAND_JOIN);
  event.mutable_member()->set_role(pb::ROLE_SINGER);
  for (uint32_t instance_id = 1; instance_id <= 1000; ++instance_id) {
    event.set_tick(100 * instance_id);
    event.mutable_member()->set_instance_id(instance_id);
    update_capture(participant, {}, event, true);
  }
  EXPECT_EQ(participant.windows_size(), 64);
  EXPECT_EQ(participant.windows(0).first_tick(), 85);
  EXPECT_EQ(participant.windows(0).instance_id(), 0);
  EXPECT_EQ(participant.windows().rbegin()->instance_id(), 1000);
  EXPECT_EQ(participant.windows().rbegin()->first_tick(), 100'000);
}

TEST(CaptureWindowsTest, MutedStampsBeginAfterTheGraceAndOutlastTheMute) {
  pb::RoomRecord record;
  pb::Member& member = *record.mutable_state()->add_members();
  member.set_role(pb::ROLE_SINGER);
  pb::TakeDescription& take = *record.add_open_takes();
  take.set_number(5);
  take.add_segments()->set_sequence(5);
  take.mutable_segments(0)->set_start_tick(1000);
  pb::Participant& participant = *take.add_participants();
  start_capture(participant, member, 1000);
  const auto set_muted = [&](bool is_muted, Tick tick) {
    pb::RoomEvent event;
    event.mutable_command()->set_kind(pb::COMMAND_SET_MUTED);
    event.mutable_command()->set_flag(is_muted);
    event.set_tick(tick);
    update_capture(participant, 0, event, true);
    member.set_is_muted(is_muted);
  };
  const auto is_refused = [&](uint32_t frame_index) {
    return find_muted_stamps(record, member).contains_stamp({5, frame_index, 5});
  };
  EXPECT_TRUE(find_muted_stamps(record, member).periods.empty());
  set_muted(true, 1100);
  EXPECT_FALSE(is_refused(150));
  EXPECT_TRUE(is_refused(170) && is_refused(900));
  set_muted(false, 1500);
  EXPECT_TRUE(is_refused(170) && is_refused(480));
  EXPECT_FALSE(is_refused(490) || is_refused(900));
}

}  // namespace
}  // namespace cuckoo::mixer
