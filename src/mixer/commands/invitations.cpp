#include "mixer/commands/invitations.h"

#include <fmt/core.h>

#include <algorithm>

#include "mixer/commands/command_rules.h"
#include "mixer/commands/former_instances.h"
#include "mixer/commands/restrictions.h"
#include "protocol/room_state.h"

namespace cuckoo::mixer {
namespace {

/// Prefers the coordinators' clock, because they check an invitation's expiry too.
int64_t get_unix_ms_of_tick(const pb::RoomRecord& record, Tick tick) {
  const int64_t origin_unix_ms = record.coordinator_clock_origin_unix_ms() != 0
                                     ? record.coordinator_clock_origin_unix_ms()
                                     : record.clock_origin_unix_ms();
  return origin_unix_ms + get_tick_start(tick).time_since_epoch() / 1ms;
}

bool is_invitation_valid(const pb::RoomRecord& record, uint32_t invitation_id,
                         int64_t coordinator_unix_ms) {
  const pb::Invitation* invitation = find_invitation(record, invitation_id);
  return invitation != nullptr && coordinator_unix_ms < invitation->expires_unix_ms();
}

/// Returns 0 unless the user has a seat from an invitation.
uint32_t get_guest_invitation_id(const pb::RoomRecord& record, const std::string& user_id) {
  const pb::Member* member = protocol::find_member(record.state(), user_id);
  return member == nullptr ? 0 : member->invitation_id();
}

void add_invitation(pb::RoomRecord& record, const pb::RoomEvent& event) {
  const pb::NewInvitation& request = event.command().new_invitation();
  const int64_t created_unix_ms = event.coordinator_unix_ms() != 0
                                      ? event.coordinator_unix_ms()
                                      : get_unix_ms_of_tick(record, event.tick());
  int64_t expires_unix_ms = created_unix_ms + request.expires_in_s() * int64_t{1000};
  // Otherwise a host could keep the room open for ever.
  if (const pb::Invitation* inviter = find_invitation(record, event.command().invitation_id()))
    expires_unix_ms = std::min(expires_unix_ms, inviter->expires_unix_ms());
  pb::Invitation& invitation = *record.add_invitations();
  invitation.set_id(event.sequence());
  invitation.set_role(request.role());
  invitation.set_expires_unix_ms(expires_unix_ms);
}

void erase_invitation(pb::RoomRecord& record, uint32_t invitation_id) {
  auto& invitations = *record.mutable_invitations();
  const auto invitation = std::ranges::find(invitations, invitation_id, &pb::Invitation::id);
  if (invitation != invitations.end()) invitations.erase(invitation);
}

}  // namespace

const pb::Invitation* find_invitation(const pb::RoomRecord& record, uint32_t invitation_id) {
  const auto found = std::ranges::find(record.invitations(), invitation_id, &pb::Invitation::id);
  return found == record.invitations().end() ? nullptr : &*found;
}

Status check_inviter(const pb::RoomRecord& record, const pb::TicketClaims& issuer,
                     int64_t coordinator_unix_ms) {
  if (issuer.role() == pb::ROLE_HOST &&
      is_invitation_valid(record, issuer.invitation_id(), coordinator_unix_ms))
    return {};
  return Error{ErrorCode::kPermissionDenied,
               "only a host who came by an invitation that is still valid may manage invitations"};
}

Status check_invitation_state(const pb::RoomRecord& record, const pb::Command& command) {
  std::string conflict;
  if (command.kind() == pb::COMMAND_INVITE && record.invitations_size() >= kMaxInvitations) {
    conflict = fmt::format("a room has at most {} invitations; revoke one", kMaxInvitations);
  } else if (command.kind() == pb::COMMAND_REVOKE_INVITATION &&
             find_invitation(record, command.invitation_id()) == nullptr) {
    conflict = fmt::format("the room has no valid invitation {}", command.invitation_id());
  } else if (command.kind() == pb::COMMAND_REMOVE && command.revokes_invitation() &&
             get_guest_invitation_id(record, command.user_id()) == 0) {
    conflict = "revokes_invitation is set, but the user has no seat from an invitation";
  }
  return conflict.empty() ? Status() : Error{ErrorCode::kConflict, conflict};
}

Status check_guest_join(const pb::RoomRecord& record, const pb::RoomJoinRequest& request) {
  const pb::TicketClaims& claims = request.claims();
  if (claims.invitation_id() == 0 ||
      is_invitation_valid(record, claims.invitation_id(), request.coordinator_unix_ms()) ||
      get_guest_invitation_id(record, claims.user_id()) == claims.invitation_id())
    return {};
  const auto* timed_out = find_timed_out_instance(record, claims.user_id());
  if (timed_out != nullptr && timed_out->has_outlasted_invitation() &&
      timed_out->instance_id() == request.join().instance_id())
    return {};
  return Error{ErrorCode::kPermissionDenied, "the ticket's invitation has expired or was revoked"};
}

const pb::TicketClaims* find_continued_ticket(const pb::RoomRecord& record,
                                              std::span<const pb::TicketClaims> previous_tickets,
                                              const std::string& name, pb::Role role) {
  const pb::TicketClaims* same_name_ticket = nullptr;
  for (const pb::TicketClaims& ticket : previous_tickets) {
    if (ticket.role() != role || ticket.name() != name) continue;
    if (has_imposed_mute(record, ticket.user_id()) || check_seated_member(record, ticket))
      return &ticket;
    if (same_name_ticket == nullptr && check_ticket(record, ticket)) same_name_ticket = &ticket;
  }
  return same_name_ticket;
}

std::set<std::string> find_muted_user_ids(const pb::RoomRecord& record,
                                          std::span<const pb::TicketClaims> previous_tickets,
                                          pb::Role role) {
  std::set<std::string> user_ids;
  for (const pb::TicketClaims& ticket : previous_tickets) {
    if (ticket.role() != role) continue;
    user_ids.insert(ticket.user_id());
    user_ids.insert(ticket.muted_user_ids().begin(), ticket.muted_user_ids().end());
  }
  std::erase_if(user_ids,
                [&](const std::string& user_id) { return !has_imposed_mute(record, user_id); });
  return user_ids;
}

void update_invitations(pb::RoomRecord& record, const pb::RoomEvent& event) {
  const pb::Command& command = event.command();
  if (command.kind() == pb::COMMAND_INVITE) add_invitation(record, event);
  if (command.kind() == pb::COMMAND_REVOKE_INVITATION)
    erase_invitation(record, command.invitation_id());
  if (command.revokes_invitation())
    erase_invitation(record, get_guest_invitation_id(record, command.user_id()));
  if (command.kind() == pb::COMMAND_CLOSE) record.clear_invitations();
}

std::vector<pb::RoomEvent> list_invitation_expiries(const pb::RoomRecord& record, Tick current_tick,
                                                    WallTime wall_time) {
  const int64_t unix_ms =
      std::min(get_unix_ms_of_tick(record, current_tick), to_unix_ms(wall_time));
  std::vector<pb::RoomEvent> events;
  for (const pb::Invitation& invitation : record.invitations()) {
    if (unix_ms < invitation.expires_unix_ms()) continue;
    events.emplace_back(make_mixer_event(pb::COMMAND_REVOKE_INVITATION))
        .mutable_command()
        ->set_invitation_id(invitation.id());
  }
  return events;
}

}  // namespace cuckoo::mixer
