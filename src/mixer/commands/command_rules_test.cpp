#include "mixer/commands/command_rules.h"

#include <gtest/gtest.h>

#include "mixer/commands/request_limits.h"
#include "mixer/commands/room_record.h"

namespace cuckoo::mixer {
namespace {

/// A room of three seats, with "host" and "guest" seated. An empty user id is the backend.
class CommandRulesTest : public testing::Test {
 protected:
  CommandRulesTest() {
    pb::RoomSettings settings;
    settings.set_seat_count(3);
    record = make_room_record(1, settings, {}, {});
    EXPECT_TRUE(join_user("host") && join_user("guest"));
  }

  static pb::TicketClaims make_claims(const std::string& user_id) {
    pb::TicketClaims claims;
    claims.set_user_id(user_id);
    claims.set_role(user_id.ends_with("host") ? pb::ROLE_HOST : pb::ROLE_SINGER);
    return claims;
  }

  Result<pb::RoomEvent> commit_decision(const std::string& issuer_id,
                                        Result<pb::RoomEvent> decision) {
    const pb::TicketClaims issuer = make_claims(issuer_id);
    decision =
        limits.limit_decision(now, issuer_id.empty() ? nullptr : &issuer, std::move(decision));
    if (decision) {
      schedule_event(record.state(), 1, *decision);
      append_event(record, *decision);
    }
    return decision;
  }

  Result<pb::RoomEvent> join_user(const std::string& user_id) {
    pb::RoomJoinRequest request;
    *request.mutable_claims() = make_claims(user_id);
    request.mutable_join()->set_instance_id(++last_id);
    return commit_decision(user_id, decide_join(record, request));
  }

  /// `value` is the flag or the gain.
  Result<pb::RoomEvent> send_command(const std::string& issuer_id, pb::CommandKind kind,
                                     float value = 0, const std::string& user_id = "guest") {
    pb::RoomCommandRequest request;
    if (!issuer_id.empty()) *request.mutable_issuer() = make_claims(issuer_id);
    pb::Command& command = *request.mutable_command();
    command.set_id(++last_id);
    command.set_kind(kind);
    command.set_user_id(user_id);
    command.set_flag(value != 0);
    command.set_gain_db(value);
    return commit_decision(issuer_id, decide_command(record, request));
  }

  const pb::Member& get_guest() const { return *protocol::find_member(record.state(), "guest"); }

  pb::RoomRecord record;
  RequestLimits limits;
  Time now;
  uint64_t last_id = 0;
};

TEST_F(CommandRulesTest, MemberCannotUndoAnImposedMuteOrGain) {
  for (const std::string issuer_id : {"host", ""}) {
    now += 1min;
    ASSERT_TRUE(send_command(issuer_id, pb::COMMAND_SET_MUTED, 1));
    ASSERT_TRUE(send_command(issuer_id, pb::COMMAND_SET_GAIN, -20));
    EXPECT_TRUE(send_command("guest", pb::COMMAND_SET_MUTED, 1));
    EXPECT_TRUE(
        send_command("guest", pb::COMMAND_SET_MUTED, 0).has_error(ErrorCode::kPermissionDenied));
    EXPECT_TRUE(
        send_command("guest", pb::COMMAND_SET_GAIN, -19).has_error(ErrorCode::kPermissionDenied));
    EXPECT_TRUE(send_command("guest", pb::COMMAND_SET_GAIN, -30));
    ASSERT_TRUE(join_user("guest"));
    EXPECT_TRUE(get_guest().is_muted());
    ASSERT_TRUE(send_command("guest", pb::COMMAND_LEAVE) && join_user("guest"));
    EXPECT_TRUE(get_guest().is_muted());
    EXPECT_EQ(get_guest().gain_db(), -20);

    ASSERT_TRUE(send_command(issuer_id, pb::COMMAND_SET_MUTED, 0));
    ASSERT_TRUE(send_command("guest", pb::COMMAND_LEAVE) && join_user("guest"));
    EXPECT_FALSE(get_guest().is_muted());
  }
}

TEST_F(CommandRulesTest, MemberUndoesOwnMuteAndGain) {
  ASSERT_TRUE(send_command("guest", pb::COMMAND_SET_MUTED, 1));
  ASSERT_TRUE(send_command("guest", pb::COMMAND_SET_GAIN, -20));
  EXPECT_TRUE(send_command("guest", pb::COMMAND_SET_MUTED, 0));
  EXPECT_TRUE(send_command("guest", pb::COMMAND_SET_GAIN, 6));
  EXPECT_EQ(record.restrictions_size(), 0);
}

TEST_F(CommandRulesTest, TicketWithoutASeatSendsNoCommand) {
  ASSERT_TRUE(join_user("third") && send_command("guest", pb::COMMAND_PLAY));
  for (const std::string user_id : {"fourth", "second host"}) {
    ASSERT_TRUE(join_user(user_id).has_error(ErrorCode::kConflict));
    EXPECT_TRUE(send_command(user_id, pb::COMMAND_STOP).has_error(ErrorCode::kPermissionDenied));
  }
  ASSERT_TRUE(send_command("guest", pb::COMMAND_LEAVE));
  EXPECT_TRUE(send_command("guest", pb::COMMAND_STOP).has_error(ErrorCode::kPermissionDenied));
  EXPECT_EQ(record.state().playback(), pb::PLAYBACK_PLAYING);
}

TEST_F(CommandRulesTest, FloodingMemberLeavesTheLimitsToOthers) {
  int limited_count = 0;
  for (int step = 0; step < 900; ++step) {
    now += 111ms;
    limited_count +=
        send_command("guest", pb::COMMAND_SET_READY, 1).has_error(ErrorCode::kRateLimited);
    EXPECT_FALSE(send_command("guest", pb::COMMAND_CLOSE));
    static_cast<void>(send_command("guest", pb::COMMAND_SEEK));
    static_cast<void>(join_user("guest"));
    if (step % 9 == 0) {
      EXPECT_TRUE(send_command("", pb::COMMAND_SET_MUTED, 1)) << step;
      EXPECT_TRUE(send_command("", pb::COMMAND_SEEK)) << step;
      EXPECT_TRUE(send_command("", pb::COMMAND_STOP).has_error(ErrorCode::kConflict)) << step;
    }
    if (step % 45 == 1) {
      EXPECT_TRUE(send_command("host", pb::COMMAND_SET_GAIN, -3) && join_user("host")) << step;
    }
  }
  EXPECT_GT(limited_count, 600);
}

TEST_F(CommandRulesTest, QuietMembersAllSendAtOnceBesideAFlood) {
  record.mutable_state()->mutable_settings()->set_seat_count(kMaxSeats);
  const std::vector<std::string> user_ids{"1", "2", "3", "4", "5", "6"};
  for (int step = 0; step < 100; ++step) {
    now += 100ms;
    static_cast<void>(send_command("guest", pb::COMMAND_LEAVE));
    static_cast<void>(join_user("guest"));
    static_cast<void>(send_command("guest", pb::COMMAND_SET_GAIN));
  }
  for (const std::string& user_id : user_ids) {
    EXPECT_TRUE(join_user(user_id));
    EXPECT_TRUE(send_command(user_id, pb::COMMAND_SET_READY, 1, user_id));
  }
}

}  // namespace
}  // namespace cuckoo::mixer
