#include "mixer/commands/capture_windows.h"
#include "mixer/commands/test_record.h"

namespace cuckoo::mixer {
namespace {

using InstanceTest = RecordTest;
using RoomLimitTest = RecordTest;

TEST_F(InstanceTest, ReplacedInstanceSendsNoCommand) {
  ASSERT_TRUE(join_room("ana", 1) && join_room("ana", 2));
  EXPECT_TRUE(
      send_command(pb::COMMAND_PLAY, "ana", false, 1).has_error(ErrorCode::kPermissionDenied));
  EXPECT_TRUE(send_command(pb::COMMAND_LEAVE, "ana", true, 1).has_error(ErrorCode::kConflict));
  EXPECT_TRUE(send_command(pb::COMMAND_LEAVE, "ana", true, 2));
}

TEST_F(InstanceTest, ATakeHasEachSingersLastGainBeforeItsStop) {
  const auto set_gain = [&](const std::string& user_id, float gain_db) {
    pb::RoomCommandRequest request = make_request(pb::COMMAND_SET_GAIN, user_id);
    request.mutable_command()->set_gain_db(gain_db);
    return apply_decision(decide_command(record, request));
  };
  ASSERT_TRUE(join_room("ana", 1) && join_room("ben", 1) && join_room("cy", 1));
  ASSERT_TRUE(set_gain("ana", -6) && set_gain("cy", 3) && send_command(pb::COMMAND_PLAY));
  ASSERT_TRUE(set_gain("ben", 9) && set_gain("cy", 0) && send_command(pb::COMMAND_STOP));
  ASSERT_TRUE(set_gain("ana", 12));
  const auto& participants = record.open_takes(0).participants();
  EXPECT_EQ(participants[0].gain_db(), -6);
  EXPECT_EQ(participants[1].gain_db(), 9);
  EXPECT_FALSE(participants[2].has_gain_db());
}

TEST_F(InstanceTest, OnlyTheNewestInstanceResumes) {
  ASSERT_TRUE(join_room("ana", 1) && join_room("ana", 2));
  time_out_seat("ana");
  EXPECT_TRUE(resume_instance("ana", 1).has_error(ErrorCode::kPermissionDenied));
  EXPECT_TRUE(resume_instance("ana", 2));
  ASSERT_TRUE(send_command(pb::COMMAND_LEAVE, "ana"));
  for (int count = 0; count < protocol::kRecentEventCount; ++count)
    ASSERT_TRUE(send_command(pb::COMMAND_SEEK));
  for (const uint64_t instance_id : {1, 2}) {
    EXPECT_FALSE(resume_instance("ana", instance_id));
    EXPECT_FALSE(join_room("ana", instance_id));
  }
}

TEST_F(InstanceTest, DuplicateJoinIsRefusedAfterAnyNumberOfEndedRuns) {
  pb::RoomJoinRequest ana_join;
  *ana_join.mutable_claims() = make_claims("ana");
  ana_join.mutable_join()->set_instance_id(1);
  pb::RoomJoinRequest ben_join = ana_join;
  ben_join.mutable_claims()->set_user_id("ben");
  ASSERT_TRUE(apply_decision(decide_join(record, ben_join)));
  ASSERT_TRUE(send_command(pb::COMMAND_LEAVE, "ben"));
  for (uint64_t instance_id = 1; instance_id <= 600; ++instance_id) {
    ASSERT_TRUE(join_room("ana", instance_id) && send_command(pb::COMMAND_LEAVE, "ana"));
    ASSERT_TRUE(decide_join(record, ana_join).has_error(ErrorCode::kPermissionDenied));
    ASSERT_TRUE(decide_join(record, ben_join).has_error(ErrorCode::kPermissionDenied));
  }
  // Ana's runs do not outdate Ben's ticket.
  ben_join.mutable_join()->set_instance_id(2);
  EXPECT_TRUE(decide_join(record, ben_join));
  for (int count = 0; count < protocol::kRecentEventCount; ++count)
    ASSERT_TRUE(send_command(pb::COMMAND_SEEK));
  EXPECT_FALSE(resume_instance("ana", 1));
  EXPECT_EQ(record.ended_instances_size(), 256);
}

TEST_F(InstanceTest, LaterTimeoutsUndoNoMute) {
  ASSERT_TRUE(join_room("ana", 1) && send_command(pb::COMMAND_SET_MUTED, "ana", true, 1));
  time_out_seat("ana");
  ASSERT_TRUE(join_room("ben", 1) && send_command(pb::COMMAND_PLAY));
  time_out_seat("ben");
  for (int index = 0; index < 300; ++index) {
    ASSERT_TRUE(join_room(std::to_string(index), 1, pb::ROLE_LISTENER));
    time_out_seat(std::to_string(index));
  }
  EXPECT_TRUE(resume_instance("ana", 1).has_error(ErrorCode::kPermissionDenied));
  EXPECT_TRUE(send_command(pb::COMMAND_SET_MUTED, "ben", true));
  EXPECT_EQ(record.timed_out_instances_size(), 256);
}

TEST_F(InstanceTest, CopiedInstanceIdDoesNotEndAnotherUsersInstance) {
  ASSERT_TRUE(join_room("ana", 1));
  time_out_seat("ana");
  ASSERT_TRUE(join_room("ben", 1) && send_command(pb::COMMAND_LEAVE, "ben"));
  EXPECT_TRUE(resume_instance("ana", 1));
}

TEST_F(InstanceTest, OwnMuteOutlastsASeatTimeout) {
  ASSERT_TRUE(join_room("ana", 1) && send_command(pb::COMMAND_PLAY));
  ASSERT_TRUE(send_command(pb::COMMAND_SET_MUTED, "ana", true, 1));
  time_out_seat("ana");
  EXPECT_TRUE(resume_instance("ana", 1)->member().is_muted());
  EXPECT_FALSE(may_be_capturing(record.open_takes(0).participants(0)));
  EXPECT_TRUE(send_command(pb::COMMAND_SET_MUTED, "ana", false, 1));
}

TEST_F(InstanceTest, SingerWhoseSeatTimedOutCanBeMutedAndUnmuted) {
  ASSERT_TRUE(join_room("ana", 1) && send_command(pb::COMMAND_PLAY));
  time_out_seat("ana");
  for (const bool is_muted : {true, false}) {
    ASSERT_TRUE(send_command(pb::COMMAND_SET_MUTED, "ana", is_muted));
    EXPECT_NE(may_be_capturing(record.open_takes(0).participants(0)), is_muted);
  }
}

TEST_F(InstanceTest, ClosedRoomAdmitsOnlyAnInstanceThatTimedOut) {
  ASSERT_TRUE(join_room("ana", 1));
  time_out_seat("ana");
  ASSERT_TRUE(send_command(pb::COMMAND_CLOSE));
  EXPECT_TRUE(resume_instance("ben", 2).has_error(ErrorCode::kConflict));
  EXPECT_TRUE(resume_instance("ana", 1));
}

TEST_F(InstanceTest, UnconfirmedRunOfTheFirstReleaseStaysUndeclared) {
  ASSERT_TRUE(join_room("ana", 1) && send_command(pb::COMMAND_PLAY));
  pb::Participant& participant = *record.mutable_open_takes(0)->mutable_participants(0);
  participant.clear_declarations();
  participant.clear_windows();
  ASSERT_TRUE(join_room("ana", 2));
  EXPECT_TRUE(has_declaration(participant, 0));
}

TEST_F(RoomLimitTest, EveryAdmittedRunCanDeclareAndUnmute) {
  ASSERT_TRUE(send_command(pb::COMMAND_PLAY));
  for (uint64_t instance_id = 1; instance_id <= 256; ++instance_id) {
    ASSERT_TRUE(join_room("ana", instance_id));
    for (const bool is_muted : {true, false})
      ASSERT_TRUE(send_command(pb::COMMAND_SET_MUTED, "ana", is_muted));
    const pb::Participant& participant = record.open_takes(0).participants(0);
    ASSERT_TRUE(has_declaration(participant, instance_id) && may_be_capturing(participant));
  }
  EXPECT_TRUE(join_room("ana", 257).has_error(ErrorCode::kConflict));
  EXPECT_LT(record.open_takes(0).ByteSizeLong(), 5000);
}

TEST_F(RoomLimitTest, SingerLimitCountsOnlySingers) {
  ASSERT_TRUE(send_command(pb::COMMAND_PLAY));
  for (int index = 0; index < 64; ++index) {
    const std::string user_id = std::to_string(index);
    ASSERT_TRUE(join_room(user_id, 1) && send_command(pb::COMMAND_LEAVE, user_id));
  }
  EXPECT_TRUE(join_room("ana", 1, pb::ROLE_LISTENER));
  EXPECT_TRUE(join_room("ana", 2).has_error(ErrorCode::kConflict));
  EXPECT_TRUE(join_room("0", 2));
}

TEST_F(RoomLimitTest, RemovedUserCanBeRemovedAgainAtTheLimit) {
  for (int index = 0; index < 256; ++index)
    ASSERT_TRUE(send_command(pb::COMMAND_REMOVE, std::to_string(index)));
  EXPECT_TRUE(send_command(pb::COMMAND_REMOVE, "0"));
  EXPECT_FALSE(send_command(pb::COMMAND_REMOVE, "256"));
}

}  // namespace
}  // namespace cuckoo::mixer
