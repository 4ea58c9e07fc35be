#pragma once

#include <gtest/gtest.h>

#include "mixer/commands/command_rules.h"
#include "mixer/commands/room_record.h"
#include "mixer/commands/unsettled_captures.h"

namespace cuckoo::mixer {

/// The record of a room of three seats, to which requests are applied without rate limits.
class RecordTest : public testing::Test {
 protected:
  RecordTest() { record.mutable_state()->mutable_settings()->set_seat_count(3); }

  Result<pb::RoomEvent> apply_decision(Result<pb::RoomEvent> decision) {
    if (!decision || decision->sequence() != 0) return decision;
    decision->set_tick(tick);
    schedule_event(record.state(), tick, *decision);
    append_event(record, *decision);
    return decision;
  }

  pb::TicketClaims make_claims(const std::string& user_id, pb::Role role = pb::ROLE_SINGER) const {
    pb::TicketClaims claims;
    claims.set_user_id(user_id);
    claims.set_role(role);
    claims.set_issued_sequence(record.state().sequence());
    return claims;
  }

  Result<pb::RoomEvent> join_room(const std::string& user_id, uint64_t instance_id,
                                  pb::Role role = pb::ROLE_SINGER, bool is_resumption = false) {
    pb::RoomJoinRequest request;
    *request.mutable_claims() = make_claims(user_id, role);
    request.mutable_join()->set_instance_id(instance_id);
    request.mutable_join()->set_is_resumption(is_resumption);
    return apply_decision(decide_join(record, request));
  }

  Result<pb::RoomEvent> resume_instance(const std::string& user_id, uint64_t instance_id) {
    return join_room(user_id, instance_id, pb::ROLE_SINGER, true);
  }

  /// From the backend, or from that instance of the user's app if `instance_id` is not 0.
  pb::RoomCommandRequest make_request(pb::CommandKind kind, const std::string& user_id = "",
                                      bool flag = false, uint64_t instance_id = 0) {
    pb::RoomCommandRequest request;
    if (instance_id != 0) *request.mutable_issuer() = make_claims(user_id);
    request.set_instance_id(instance_id);
    pb::Command& command = *request.mutable_command();
    command.set_id(++last_command_id);
    command.set_kind(kind);
    command.set_user_id(user_id);
    command.set_flag(flag);
    return request;
  }

  Result<pb::RoomEvent> send_command(const auto&... arguments) {
    return apply_decision(check_capture_limit(
        record, tick, [this] { return are_windows_saved; },
        decide_command(record, make_request(arguments...))));
  }

  void time_out_seat(const std::string& user_id) {
    pb::RoomEvent event = make_mixer_event(pb::COMMAND_LEAVE);
    event.mutable_command()->set_user_id(user_id);
    ASSERT_TRUE(apply_decision(event));
  }

  pb::RoomRecord record = make_room_record(1, {}, {}, {});
  Tick tick = 1000;
  bool are_windows_saved = true;
  uint64_t last_command_id = 0;
};

}  // namespace cuckoo::mixer
