#include "mixer/commands/capture_windows.h"

#include <gtest/gtest.h>

#include "mixer/commands/test_record.h"
#include "protocol/capture_permit.h"
#include "tests/known_issue.h"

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

TEST(CaptureWindowsTest, MergedWindowsKeepEachTickForItsRun) {
  constexpr Tick kRunTicks = 10'000;
  constexpr Tick kMuteInterval = 200;
  const auto get_instance_id = [](int run_index) { return 0x9e3779b97f4a7c15 * run_index; };
  for (const int run_count : {2, 256}) {
    pb::Participant participant;
    pb::RoomEvent event;
    event.mutable_command()->set_kind(pb::COMMAND_JOIN);
    event.mutable_member()->set_role(pb::ROLE_SINGER);
    for (Tick tick = kRunTicks; tick < (run_count + 1) * kRunTicks; tick += kMuteInterval) {
      if (tick % kRunTicks != 0) end_capture(participant, tick - kMuteInterval / 2);
      event.set_tick(tick);
      event.mutable_member()->set_instance_id(get_instance_id(static_cast<int>(tick / kRunTicks)));
      update_capture(participant, {}, event, true);
    }
    EXPECT_EQ(participant.windows_size(), 64);
    for (int run_index = 1; run_index <= run_count; ++run_index) {
      const protocol::CapturePermit permit({}, participant, get_instance_id(run_index));
      const Tick first_tick = run_index * kRunTicks;
      for (Tick tick = first_tick; tick < first_tick + kRunTicks; tick += kMuteInterval)
        ASSERT_TRUE(permit.owns_tick(tick)) << run_index << " at " << tick;
      ASSERT_FALSE(run_index > 1 && permit.allows_tick(first_tick - 1)) << run_index;
      ASSERT_FALSE(run_index < run_count && permit.allows_tick(first_tick + kRunTicks))
          << run_index;
    }
  }
}

TEST(CaptureWindowsTest, EveryOneOfManyMutesStaysExcluded) {
  // The lengths vary, so that windows that have gaps are merged with each other.
  const auto get_mute_tick = [](Tick tick) { return tick + 100 + tick / 1000 * 7919 % 800; };
  for (const Tick run_ticks : {1'000'000, 7000}) {
    pb::Member member;
    pb::Participant participant;
    for (Tick tick = 0; tick < 300'000; tick += 1000) {
      member.set_instance_id(1 + tick / run_ticks);
      start_capture(participant, member, tick);
      end_capture(participant, get_mute_tick(tick));
    }
    EXPECT_EQ(participant.windows_size(), 64);
    for (Tick tick = 0; tick < 300'000; tick += 1000) {
      const protocol::CapturePermit permit({}, participant, 1 + tick / run_ticks);
      ASSERT_TRUE(permit.owns_tick(tick) && permit.owns_tick(get_mute_tick(tick) + 14)) << tick;
      ASSERT_FALSE(permit.allows_tick(get_mute_tick(tick) + 15)) << tick;
      ASSERT_FALSE(permit.allows_tick(tick + 999) || permit.allows_tick(int64_t{tick} - 1)) << tick;
    }
  }
}

using CaptureGapLimitTest = RecordTest;

TEST_F(CaptureGapLimitTest, UnmutePastTheLimitIsRefusedUntilTheStopAndTheRecordStaysBounded) {
  ASSERT_TRUE(join_room("ana", 1));
  ASSERT_TRUE(send_command(pb::COMMAND_PLAY));
  const auto mute_and_unmute = [&] {
    tick += 100;
    EXPECT_TRUE(send_command(pb::COMMAND_SET_MUTED, "ana", true));
    tick += 100;
    return send_command(pb::COMMAND_SET_MUTED, "ana", false);
  };
  for (int count = 0; count < kMaxCaptureGaps; ++count) ASSERT_TRUE(mute_and_unmute());
  EXPECT_TRUE(mute_and_unmute().has_error(ErrorCode::kConflict));
  ASSERT_TRUE(send_command(pb::COMMAND_STOP));
  for (int count = 0; count < kMaxCaptureGapsAfterStop; ++count) ASSERT_TRUE(mute_and_unmute());
  EXPECT_TRUE(mute_and_unmute().has_error(ErrorCode::kConflict));
  const pb::TakeDescription& take = record.open_takes(0);
  EXPECT_LT(take.ByteSizeLong(), 8000);
  const protocol::CapturePermit permit(take, take.participants(0), 1);
  for (Tick muted_tick = tick - 50; muted_tick > 1000; muted_tick -= 200)
    ASSERT_FALSE(permit.allows_tick(muted_tick)) << muted_tick;
}

TEST_F(CaptureGapLimitTest, UnmutePastTheLimit) {
  ASSERT_TRUE(join_room("ana", 1));
  ASSERT_TRUE(send_command(pb::COMMAND_PLAY));
  for (int count = 0; count <= 2 * kMaxCaptureGaps; ++count, tick += 100)
    ASSERT_TRUE(send_command(pb::COMMAND_SET_MUTED, "ana", count % 2 == 0));
  const auto unmute = send_command(pb::COMMAND_SET_MUTED, "ana", false);
  EXPECT_KNOWN_ISSUE("MISS-84", EXPECT_TRUE(unmute));
}

TEST_F(CaptureGapLimitTest, RejoinPastTheLimitGetsAMutedSeat) {
  ASSERT_TRUE(join_room("ana", 1));
  ASSERT_TRUE(send_command(pb::COMMAND_PLAY));
  for (int count = 0; count < 2 * kMaxCaptureGaps; ++count) {
    tick += 100;
    ASSERT_TRUE(send_command(pb::COMMAND_SET_MUTED, "ana", count % 2 == 0));
  }
  ASSERT_TRUE(send_command(pb::COMMAND_LEAVE, "ana"));
  tick += 100;
  ASSERT_TRUE(join_room("ana", 2));
  EXPECT_TRUE(record.state().members(0).is_muted());
  EXPECT_EQ(count_capture_gaps(record.open_takes(0).participants(0)), kMaxCaptureGaps);
  ASSERT_TRUE(send_command(pb::COMMAND_STOP));
  EXPECT_TRUE(send_command(pb::COMMAND_SET_MUTED, "ana", false));
}

}  // namespace
}  // namespace cuckoo::mixer
