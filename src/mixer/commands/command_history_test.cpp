#include "mixer/commands/command_history.h"

#include "mixer/commands/former_clock.h"
#include "mixer/commands/record_erasure.h"
#include "mixer/commands/test_record.h"

namespace cuckoo::mixer {
namespace {

using CommandHistoryTest = RecordTest;

TEST_F(CommandHistoryTest, RetryWithinTenMinutesReturnsTheFirstEvent) {
  ASSERT_TRUE(join_room("ana", 1) && send_command(pb::COMMAND_PLAY));
  pb::RoomCommandRequest request = make_request(pb::COMMAND_SEEK);
  const pb::RoomEvent expected = *apply_decision(decide_command(record, request));
  for (int count = 0; count < 1000; ++count, tick += 30) {
    ASSERT_TRUE(send_command(pb::COMMAND_SET_READY, "ana"));
    ASSERT_TRUE(send_command(pb::COMMAND_SET_READY, "ana", true, 1));
  }
  EXPECT_EQ(decide_command(record, request)->DebugString(), expected.DebugString());
  request.mutable_command()->set_frame_index(1);
  EXPECT_TRUE(decide_command(record, request).has_error(ErrorCode::kConflict));
  EXPECT_LT(record.applied_commands_size(), 1300);
  tick += 11min / kFrameDuration;
  ASSERT_TRUE(send_command(pb::COMMAND_STOP));
  EXPECT_EQ(record.applied_commands_size(), 32);
}

TEST_F(CommandHistoryTest, SkipOfTheRoomClockExpiresNoResult) {
  const pb::RoomCommandRequest play = make_request(pb::COMMAND_PLAY);
  const uint32_t sequence = apply_decision(decide_command(record, play))->sequence();
  ASSERT_TRUE(send_command(pb::COMMAND_STOP));
  const auto reject_command = [&](uint64_t id) {
    pb::RoomRecord::PastCommand rejection;
    rejection.set_id(id);
    rejection.set_tick(tick);
    record_rejection(record, rejection);
  };
  for (int count = 0; count < 100; ++count) {
    ASSERT_TRUE(send_command(pb::COMMAND_SEEK));
    reject_command(1000 + count);
  }
  record_clock_skip(record, tick, tick + protocol::kMaxFrameIndex);
  tick += protocol::kMaxFrameIndex + 9min / kFrameDuration;
  ASSERT_TRUE(send_command(pb::COMMAND_SEEK));
  reject_command(2000);
  EXPECT_EQ(decide_command(record, play)->sequence(), sequence);
  EXPECT_TRUE(find_rejection(record, 1000, false));
  tick += 2min / kFrameDuration;
  ASSERT_TRUE(send_command(pb::COMMAND_SEEK));
  EXPECT_EQ(record.applied_commands_size(), 32);
}

TEST_F(CommandHistoryTest, OldIdIsAConflictForEachOfManyOtherUsers) {
  ASSERT_TRUE(join_room("ana", 1));
  const pb::RoomEvent mute = *send_command(pb::COMMAND_SET_MUTED, "ana", true);
  for (int count = 0; count < 66; ++count) ASSERT_TRUE(send_command(pb::COMMAND_SET_READY, "ana"));
  pb::Command command = mute.command();
  record.clear_recent_events();
  for (int user_index = 0; user_index < 500'000; ++user_index) {
    command.set_user_id(std::to_string(user_index));
    ASSERT_FALSE(*find_applied_event(record, command, false)) << user_index;
  }
}

TEST_F(CommandHistoryTest, OldIdOfACommandForAnotherUserIsAConflict) {
  ASSERT_TRUE(join_room("ana", 1) && join_room("bob", 2));
  pb::RoomCommandRequest request = make_request(pb::COMMAND_SET_MUTED);
  request.mutable_command()->set_user_id("ana");
  const uint32_t sequence = apply_decision(decide_command(record, request))->sequence();
  for (int count = 0; count < 66; ++count) ASSERT_TRUE(send_command(pb::COMMAND_SET_READY, "ana"));
  EXPECT_EQ(decide_command(record, request)->sequence(), sequence);
  request.mutable_command()->set_user_id("bob");
  EXPECT_TRUE(decide_command(record, request).has_error(ErrorCode::kConflict));
}

TEST_F(CommandHistoryTest, MemberCannotUseUpAnIdOfTheBackend) {
  ASSERT_TRUE(join_room("ana", 1) && send_command(pb::COMMAND_SET_READY, "ana", true, 1));
  --last_command_id;
  EXPECT_TRUE(send_command(pb::COMMAND_REMOVE, "ana"));
}

TEST_F(CommandHistoryTest, IdOfACommandForAnErasedUserIsAConflictForAnotherUser) {
  ASSERT_TRUE(join_room("ana", 1) && join_room("bob", 2));
  pb::RoomCommandRequest request = make_request(pb::COMMAND_SET_MUTED, "ana", true);
  const uint32_t sequence = apply_decision(decide_command(record, request))->sequence();
  ASSERT_TRUE(send_command(pb::COMMAND_LEAVE, "ana"));
  ASSERT_TRUE(
      apply_decision(decide_erasure(record, "ana", record.state().sequence(), tick + 1000)));
  EXPECT_EQ(decide_command(record, request)->sequence(), sequence);
  request.mutable_command()->set_user_id("bob");
  EXPECT_TRUE(decide_command(record, request).has_error(ErrorCode::kConflict));
}

TEST_F(CommandHistoryTest, DeletedRoomKeepsItsLastCommandsOfAnyAge) {
  ASSERT_TRUE(join_room("ana", 1));
  std::vector<pb::RoomCommandRequest> requests;
  for (; std::ssize(requests) < 60; tick += 1min / kFrameDuration) {
    requests.push_back(make_request(pb::COMMAND_SET_READY, "ana", true));
    ASSERT_TRUE(apply_decision(decide_command(record, requests.back())));
  }
  const pb::RoomRecord results = extract_results(record);
  for (const pb::RoomCommandRequest& request : requests)
    EXPECT_TRUE(find_first_result(results, request).value_or(Error{ErrorCode::kNotFound, ""}));
}

}  // namespace
}  // namespace cuckoo::mixer
