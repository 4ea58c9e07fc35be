#include "mixer/commands/capture_windows.h"

#include <gtest/gtest.h>

namespace cuckoo::mixer {
namespace {

TEST(CaptureWindowsTest, EndlessRelaunchesKeepTheRecordBoundedAndTheStemIncomplete) {
  pb::Participant participant;
  pb::RoomEvent event;
  event.mutable_command()->set_kind(pb::COMMAND_JOIN);
  event.mutable_member()->set_role(pb::ROLE_SINGER);
  for (uint32_t instance_id = 1; instance_id <= 1000; ++instance_id) {
    event.set_tick(100 * instance_id);
    event.mutable_member()->set_instance_id(instance_id);
    update_capture(participant, {}, event, true);
  }
  EXPECT_LT(participant.ByteSizeLong(), 2000);
  EXPECT_EQ(participant.declarations().rbegin()->instance_id(), 0);
  EXPECT_EQ(participant.windows().rbegin()->instance_id(), 1000);
  EXPECT_EQ(participant.windows().rbegin()->first_tick(), 100'000);
}

}  // namespace
}  // namespace cuckoo::mixer
