#include "mixer/commands/capture_windows.h"

#include <gtest/gtest.h>

#include "protocol/capture_permit.h"

namespace cuckoo::mixer {
namespace {

void join_instance(pb::Participant& participant, uint64_t instance_id, Tick tick) {
  pb::RoomEvent event;
  event.mutable_command()->set_kind(pb::COMMAND_JOIN);
  event.mutable_member()->set_role(pb::ROLE_SINGER);
  event.mutable_member()->set_instance_id(instance_id);
  event.set_tick(tick);
  update_capture(participant, {}, event, true);
}

TEST(CaptureWindowsTest, WindowsStayBoundedAndNeverSpanTwoRuns) {
  constexpr Tick kRunTicks = 10'000;
  // A join is refused after 256 runs.
  for (const int run_count : {2, 256}) {
    pb::Participant participant;
    for (int run = 1; run <= run_count; ++run) {
      for (Tick offset = 0; offset < kRunTicks; offset += 100) {
        if (offset > 0) end_capture(participant, run * kRunTicks + offset - 50);
        join_instance(participant, run, run * kRunTicks + offset);
      }
    }
    EXPECT_LE(participant.windows_size(), std::max(64, run_count + 1));
    for (int run = 1; run <= run_count; ++run) {
      const protocol::CapturePermit permit({}, participant, run);
      for (Tick offset = 0; offset < kRunTicks; offset += 100)
        ASSERT_TRUE(permit.allows_tick(run * kRunTicks + offset)) << run;
      // The first run has no predecessor, so it gets the 300 ms of skew before its join.
      ASSERT_EQ(permit.allows_tick(run * kRunTicks - 1), run == 1) << run;
      // The window of the last run is still open.
      ASSERT_EQ(permit.allows_tick((run + 1) * kRunTicks), run == run_count) << run;
    }
  }
}

TEST(CaptureWindowsTest, PermitExcludesEveryMutedPeriodExceptItsSkew) {
  pb::Member member;
  member.set_instance_id(1);
  member.set_is_muted(true);
  pb::Participant participant;
  start_capture(participant, member, 0);
  const auto set_muted = [&](bool is_muted, Tick tick) {
    pb::RoomEvent event;
    event.mutable_command()->set_kind(pb::COMMAND_SET_MUTED);
    event.mutable_command()->set_flag(is_muted);
    event.set_tick(tick);
    update_capture(participant, 1, event, true);
  };
  const auto is_refused = [&](Tick tick) {
    return !protocol::CapturePermit({}, participant, 1).allows_tick(tick);
  };
  set_muted(false, 1000);
  EXPECT_TRUE(is_refused(984));
  set_muted(true, 1100);
  EXPECT_FALSE(is_refused(985) || is_refused(1114));
  EXPECT_TRUE(is_refused(1115) && is_refused(1900));
  set_muted(false, 1500);
  EXPECT_TRUE(is_refused(1115) && is_refused(1484));
  EXPECT_FALSE(is_refused(1485) || is_refused(1900));
}

}  // namespace
}  // namespace cuckoo::mixer
