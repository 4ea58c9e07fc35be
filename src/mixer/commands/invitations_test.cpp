#include "mixer/commands/invitations.h"

#include "mixer/commands/test_record.h"
#include "tests/known_issue.h"

namespace cuckoo::mixer {
namespace {

class InvitationRulesTest : public RecordTest {
 protected:
  [[nodiscard]] WallTime get_wall_time() const {
    return WallTime(get_tick_start(tick).time_since_epoch() + wall_clock_step);
  }

  Result<pb::RoomEvent> submit_request(pb::RoomCommandRequest request,
                                       const std::optional<pb::TicketClaims>& issuer) {
    if (issuer) *request.mutable_issuer() = *issuer;
    request.set_coordinator_unix_ms(to_unix_ms(get_wall_time()));
    return apply_decision(decide_command(record, request));
  }

  Result<pb::RoomEvent> create_invitation(pb::Role role, uint32_t expires_in_s = 100,
                                          const std::optional<pb::TicketClaims>& issuer = {}) {
    pb::RoomCommandRequest request = make_request(pb::COMMAND_INVITE);
    request.mutable_command()->mutable_new_invitation()->set_role(role);
    request.mutable_command()->mutable_new_invitation()->set_expires_in_s(expires_in_s);
    return submit_request(request, issuer);
  }

  Result<pb::RoomEvent> revoke_invitation(uint32_t invitation_id,
                                          const std::optional<pb::TicketClaims>& issuer = {}) {
    pb::RoomCommandRequest request = make_request(pb::COMMAND_REVOKE_INVITATION);
    request.mutable_command()->set_invitation_id(invitation_id);
    return submit_request(request, issuer);
  }

  Result<pb::RoomEvent> remove_and_revoke(const std::string& user_id,
                                          const std::optional<pb::TicketClaims>& issuer = {}) {
    pb::RoomCommandRequest request = make_request(pb::COMMAND_REMOVE, user_id);
    request.mutable_command()->set_revokes_invitation(true);
    return submit_request(request, issuer);
  }

  pb::TicketClaims make_guest(const std::string& user_id, uint32_t invitation_id) {
    pb::TicketClaims claims = make_claims(user_id, find_invitation(record, invitation_id)->role());
    claims.set_invitation_id(invitation_id);
    return claims;
  }

  Result<pb::RoomEvent> join_guest(const pb::TicketClaims& claims,
                                   uint64_t resumed_instance_id = 0) {
    pb::RoomJoinRequest request;
    *request.mutable_claims() = claims;
    request.set_coordinator_unix_ms(to_unix_ms(get_wall_time()));
    request.mutable_join()->set_instance_id(resumed_instance_id != 0 ? resumed_instance_id
                                                                     : ++last_instance_id);
    request.mutable_join()->set_is_resumption(resumed_instance_id != 0);
    return apply_decision(decide_join(record, request));
  }

  [[nodiscard]] const pb::TicketClaims* find_singer_ticket(
      std::span<const pb::TicketClaims> tickets, const std::string& name) const {
    return find_continued_ticket(record, tickets, name, pb::ROLE_SINGER);
  }

  uint64_t last_instance_id = 100;
  Duration wall_clock_step{};
};

TEST_F(InvitationRulesTest, RevocationRefusesNewSeatsAndKeepsExistingOnes) {
  const uint32_t id = create_invitation(pb::ROLE_SINGER)->sequence();
  const pb::TicketClaims seated = make_guest("seated", id);
  const pb::TicketClaims timed_out = make_guest("timed-out", id);
  const pb::TicketClaims absent = make_guest("absent", id);
  ASSERT_TRUE(join_guest(seated) && join_guest(timed_out));
  const uint64_t timed_out_instance_id = last_instance_id;
  time_out_seat("timed-out");
  ASSERT_TRUE(revoke_invitation(id));
  EXPECT_TRUE(join_guest(absent).has_error(ErrorCode::kPermissionDenied));
  EXPECT_TRUE(join_guest(seated));
  EXPECT_TRUE(join_guest(timed_out).has_error(ErrorCode::kPermissionDenied));
  EXPECT_TRUE(join_guest(timed_out, timed_out_instance_id).has_error(ErrorCode::kPermissionDenied));
  EXPECT_TRUE(revoke_invitation(id).has_error(ErrorCode::kConflict));
}

TEST_F(InvitationRulesTest, OnlyTheRunThatWasSeatedAtTheRevocationResumesAfterATimeout) {
  const uint32_t id = create_invitation(pb::ROLE_SINGER)->sequence();
  const pb::TicketClaims guest = make_guest("guest", id);
  ASSERT_TRUE(join_guest(guest) && revoke_invitation(id));
  const uint64_t instance_id = last_instance_id;
  for (int outage_count = 0; outage_count < 2; ++outage_count) {
    time_out_seat("guest");
    EXPECT_TRUE(join_guest(guest).has_error(ErrorCode::kPermissionDenied));
    EXPECT_TRUE(join_guest(guest, instance_id));
  }
}

TEST_F(InvitationRulesTest, TicketOfAnEndedInvitationDoesNotUseTheSeatOfAnother) {
  const pb::TicketClaims host = make_guest("eve", create_invitation(pb::ROLE_HOST)->sequence());
  const uint32_t id = create_invitation(pb::ROLE_SINGER)->sequence();
  const pb::TicketClaims singer = make_guest("eve", create_invitation(pb::ROLE_SINGER)->sequence());
  ASSERT_TRUE(revoke_invitation(host.invitation_id()) && revoke_invitation(singer.invitation_id()));
  ASSERT_TRUE(join_guest(make_guest("eve", id)) && join_guest(make_guest("ana", id)));
  EXPECT_TRUE(submit_request(make_request(pb::COMMAND_REMOVE, "ana"), host)
                  .has_error(ErrorCode::kPermissionDenied));
  EXPECT_TRUE(check_seated_member(record, host).has_error(ErrorCode::kPermissionDenied));
  EXPECT_TRUE(join_guest(host).has_error(ErrorCode::kPermissionDenied));
  EXPECT_TRUE(join_guest(singer).has_error(ErrorCode::kPermissionDenied));
}

TEST_F(InvitationRulesTest, NewTicketContinuesNoUserOfAnotherRole) {
  std::vector tickets{make_guest("eve", create_invitation(pb::ROLE_HOST)->sequence())};
  tickets[0].set_name("Eve");
  ASSERT_TRUE(join_guest(tickets[0]) && send_command(pb::COMMAND_SET_MUTED, "eve", true));
  EXPECT_EQ(find_continued_ticket(record, tickets, "Eve", pb::ROLE_HOST), tickets.data());
  EXPECT_EQ(find_continued_ticket(record, tickets, "Eve", pb::ROLE_SINGER), nullptr);
}

TEST_F(InvitationRulesTest, SingersGetEverySeatWhileNoHostComes) {
  record.mutable_state()->mutable_settings()->set_only_hosts_command(true);
  ASSERT_TRUE(create_invitation(pb::ROLE_HOST));
  const uint32_t id = create_invitation(pb::ROLE_SINGER)->sequence();
  for (const char* user_id : {"first", "second", "third"})
    EXPECT_TRUE(join_guest(make_guest(user_id, id))) << user_id;
}

TEST_F(InvitationRulesTest, OnlyHostReturnsToARoomThatGuestsHaveFilled) {
  record.mutable_state()->mutable_settings()->set_only_hosts_command(true);
  const pb::TicketClaims host = make_guest("host", create_invitation(pb::ROLE_HOST)->sequence());
  const uint32_t id = create_invitation(pb::ROLE_SINGER)->sequence();
  ASSERT_TRUE(join_guest(make_guest("first", id)) && join_guest(make_guest("second", id)));
  ASSERT_TRUE(join_guest(host) && send_command(pb::COMMAND_LEAVE, "host"));
  const bool is_full = static_cast<bool>(join_guest(make_guest("third", id)));
  const bool has_host_joined = static_cast<bool>(join_guest(host));
  EXPECT_KNOWN_ISSUE("HANG-290", EXPECT_TRUE(has_host_joined) << "is_full: " << is_full);
}

TEST_F(InvitationRulesTest, RestrictionOfAnotherUserDoesNotTakeASeatedGuestsUserId) {
  const uint32_t id = create_invitation(pb::ROLE_SINGER)->sequence();
  std::vector tickets{make_guest("first", id), make_guest("second", id)};
  tickets[0].set_name("Ana");
  tickets[1].set_name("Ben");
  ASSERT_TRUE(join_guest(tickets[0]) && join_guest(tickets[1]));
  ASSERT_TRUE(send_command(pb::COMMAND_SET_GAIN, "first"));
  EXPECT_EQ(find_singer_ticket(tickets, "Ben"), &tickets[1]);
  EXPECT_EQ(find_singer_ticket(tickets, "Cy"), nullptr);
  ASSERT_TRUE(send_command(pb::COMMAND_SET_MUTED, "first", true));
  EXPECT_EQ(find_singer_ticket(tickets, "Ben"), &tickets[1]);
  ASSERT_TRUE(send_command(pb::COMMAND_LEAVE, "second"));
  EXPECT_EQ(find_singer_ticket(tickets, "Ben"), &tickets[1]);
  EXPECT_EQ(find_singer_ticket(tickets, "Cy"), nullptr);
}

TEST_F(InvitationRulesTest, AnotherGuestOfADeviceInheritsAHostsMuteUntilAHostEndsIt) {
  const uint32_t id = create_invitation(pb::ROLE_SINGER)->sequence();
  const std::vector first_tickets{make_guest("first", id)};
  ASSERT_TRUE(join_guest(first_tickets[0]));
  EXPECT_TRUE(find_muted_user_ids(record, first_tickets, pb::ROLE_SINGER).empty());
  ASSERT_TRUE(send_command(pb::COMMAND_SET_MUTED, "first", true));
  EXPECT_TRUE(find_muted_user_ids(record, first_tickets, pb::ROLE_HOST).empty());
  std::vector tickets{make_guest("second", id)};
  pb::TicketClaims& second = tickets[0];
  second.add_muted_user_ids(*find_muted_user_ids(record, first_tickets, pb::ROLE_SINGER).begin());
  EXPECT_EQ(find_muted_user_ids(record, tickets, pb::ROLE_SINGER), std::set<std::string>{"first"});
  const auto unmute_self = [&] {
    return submit_request(make_request(pb::COMMAND_SET_MUTED, "second"), second);
  };

  EXPECT_TRUE(join_guest(second)->member().is_muted());
  EXPECT_EQ(record.state().members_size(), 2);
  EXPECT_TRUE(unmute_self().has_error(ErrorCode::kPermissionDenied));
  EXPECT_TRUE(join_guest(second)->member().is_muted());
  ASSERT_TRUE(send_command(pb::COMMAND_SET_MUTED, "second", false));
  EXPECT_FALSE(join_guest(second)->member().is_muted());

  ASSERT_TRUE(send_command(pb::COMMAND_LEAVE, "second"));
  second.set_issued_sequence(record.state().sequence());
  EXPECT_TRUE(join_guest(second)->member().is_muted());
  ASSERT_TRUE(send_command(pb::COMMAND_SET_MUTED, "first", false));
  EXPECT_TRUE(unmute_self());
  EXPECT_TRUE(find_muted_user_ids(record, tickets, pb::ROLE_SINGER).empty());
}

TEST_F(InvitationRulesTest, AnInheritedMuteLastsWhileAnyGuestOfTheDeviceIsMuted) {
  const uint32_t id = create_invitation(pb::ROLE_SINGER)->sequence();
  const std::vector tickets{make_guest("first", id), make_guest("second", id)};
  for (const pb::TicketClaims& ticket : tickets) {
    ASSERT_TRUE(join_guest(ticket));
    ASSERT_TRUE(send_command(pb::COMMAND_SET_MUTED, ticket.user_id(), true));
  }
  pb::TicketClaims third = make_guest("third", id);
  for (const std::string& user_id : find_muted_user_ids(record, tickets, pb::ROLE_SINGER))
    third.add_muted_user_ids(user_id);
  ASSERT_TRUE(join_guest(third));

  ASSERT_TRUE(send_command(pb::COMMAND_SET_MUTED, "first", false));
  EXPECT_TRUE(submit_request(make_request(pb::COMMAND_SET_MUTED, "third"), third)
                  .has_error(ErrorCode::kPermissionDenied));
  ASSERT_TRUE(send_command(pb::COMMAND_SET_MUTED, "second", false));
  EXPECT_TRUE(submit_request(make_request(pb::COMMAND_SET_MUTED, "third"), third));
}

TEST_F(InvitationRulesTest, NewTicketContinuesOnlyAUserWithTheSameName) {
  const uint32_t id = create_invitation(pb::ROLE_SINGER)->sequence();
  std::vector tickets{make_guest("first", id), make_guest("second", id)};
  tickets[0].set_name("Ana");
  tickets[1].set_name("Ben");
  ASSERT_TRUE(join_guest(tickets[0]) && join_guest(tickets[1]));
  EXPECT_EQ(find_singer_ticket(tickets, "Ben"), &tickets[1]);
  EXPECT_EQ(find_singer_ticket(tickets, "Cy"), nullptr);
  ASSERT_TRUE(send_command(pb::COMMAND_REMOVE, "first"));
  EXPECT_EQ(find_singer_ticket(tickets, "Ana"), nullptr);
  ASSERT_TRUE(send_command(pb::COMMAND_SET_MUTED, "second", true));
  EXPECT_EQ(find_singer_ticket(tickets, "Cy"), nullptr);
  EXPECT_EQ(find_muted_user_ids(record, tickets, pb::ROLE_SINGER), std::set<std::string>{"second"});
  ASSERT_TRUE(send_command(pb::COMMAND_REMOVE, "second"));
  EXPECT_EQ(find_singer_ticket(tickets, "Ben"), &tickets[1]);
  EXPECT_EQ(find_singer_ticket(tickets, "Ana"), nullptr);
  EXPECT_EQ(find_muted_user_ids(record, tickets, pb::ROLE_SINGER), std::set<std::string>{"second"});
}

TEST_F(InvitationRulesTest, InvitationsFollowAForwardStepOfTheWallClocks) {
  const pb::TicketClaims host = make_guest("host", create_invitation(pb::ROLE_HOST)->sequence());
  const pb::TicketClaims guest =
      make_guest("guest", create_invitation(pb::ROLE_SINGER)->sequence());
  ASSERT_TRUE(join_guest(host));
  wall_clock_step = 1h;
  EXPECT_TRUE(join_guest(guest).has_error(ErrorCode::kPermissionDenied));
  EXPECT_TRUE(
      create_invitation(pb::ROLE_SINGER, 100, host).has_error(ErrorCode::kPermissionDenied));
  const uint32_t id = create_invitation(pb::ROLE_SINGER, 100)->sequence();
  EXPECT_EQ(find_invitation(record, id)->expires_unix_ms(), to_unix_ms(get_wall_time() + 100s));
  EXPECT_TRUE(join_guest(make_guest("guest", id)));
}

TEST_F(InvitationRulesTest, InvitationLastsItsLifetimeAfterABackwardStepOfTheWallClocks) {
  tick += 2h / kFrameDuration;
  wall_clock_step = -1h;
  ASSERT_TRUE(create_invitation(pb::ROLE_SINGER, 10));
  EXPECT_TRUE(list_invitation_expiries(record, tick + 499, get_wall_time() + 9980ms).empty());
  EXPECT_EQ(list_invitation_expiries(record, tick + 500, get_wall_time() + 10s).size(), 1);
}

TEST_F(InvitationRulesTest, RemovalRevokesOnlyTheGuestsInvitationAndSpareTickets) {
  const uint32_t other_id = create_invitation(pb::ROLE_SINGER)->sequence();
  const uint32_t id = create_invitation(pb::ROLE_SINGER)->sequence();
  const pb::TicketClaims spare = make_guest("spare", id);
  ASSERT_TRUE(join_guest(make_guest("guest", id)) && join_room("user", 1));
  EXPECT_TRUE(remove_and_revoke("user").has_error(ErrorCode::kConflict));
  ASSERT_TRUE(remove_and_revoke("guest"));
  EXPECT_TRUE(join_guest(spare).has_error(ErrorCode::kPermissionDenied));
  EXPECT_TRUE(join_guest(make_guest("other", other_id)));
}

TEST_F(InvitationRulesTest, OnlyAnInvitedHostManagesInvitations) {
  const uint32_t id = create_invitation(pb::ROLE_SINGER)->sequence();
  const pb::TicketClaims host = make_guest("host", create_invitation(pb::ROLE_HOST)->sequence());
  const pb::TicketClaims singer = make_guest("singer", id);
  const pb::TicketClaims backend_host = make_claims("backend-host", pb::ROLE_HOST);
  ASSERT_TRUE(join_guest(host) && join_guest(singer) && join_guest(backend_host));
  for (const pb::TicketClaims& issuer : {singer, backend_host}) {
    for (const auto& result : {create_invitation(pb::ROLE_LISTENER, 100, issuer),
                               revoke_invitation(id, issuer), remove_and_revoke("host", issuer)})
      EXPECT_TRUE(result.has_error(ErrorCode::kPermissionDenied)) << issuer.user_id();
  }
  EXPECT_TRUE(create_invitation(pb::ROLE_HOST, 100, host).has_error(ErrorCode::kPermissionDenied));
  EXPECT_TRUE(revoke_invitation(id, host));
  const uint32_t new_id = create_invitation(pb::ROLE_SINGER, 9999, host)->sequence();
  EXPECT_EQ(find_invitation(record, new_id)->expires_unix_ms(),
            find_invitation(record, host.invitation_id())->expires_unix_ms());
  ASSERT_TRUE(revoke_invitation(host.invitation_id()));
  EXPECT_TRUE(
      create_invitation(pb::ROLE_SINGER, 100, host).has_error(ErrorCode::kPermissionDenied));
}

TEST_F(InvitationRulesTest, ExpiryFreesAnEntryOfTheLimitedList) {
  const uint32_t id = create_invitation(pb::ROLE_SINGER, 10)->sequence();
  for (int count = 1; count < kMaxInvitations; ++count)
    ASSERT_TRUE(create_invitation(pb::ROLE_SINGER));
  EXPECT_TRUE(create_invitation(pb::ROLE_SINGER).has_error(ErrorCode::kConflict));
  EXPECT_TRUE(list_invitation_expiries(record, tick + 499, get_wall_time() + 1h).empty());
  const std::vector<pb::RoomEvent> expiries =
      list_invitation_expiries(record, tick + 500, get_wall_time() + 1h);
  ASSERT_EQ(expiries.size(), 1);
  ASSERT_TRUE(apply_decision(expiries[0]));
  EXPECT_EQ(find_invitation(record, id), nullptr);
  EXPECT_TRUE(create_invitation(pb::ROLE_SINGER));
}

}  // namespace
}  // namespace cuckoo::mixer
