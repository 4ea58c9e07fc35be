#pragma once

#include <set>
#include <span>

#include "base/frame.h"
#include "base/result.h"
#include "base/time.h"
#include "protocol/mixer_rpc.pb.h"

// Pure functions on the invitations in a room's record. An invitation is listed there from its
// creation until a command or its expiry revokes it. That revocation can be late, so each use also
// compares the expiry with `coordinator_unix_ms`, the wall time of the request's coordinator.

namespace cuckoo::mixer {

inline constexpr int kMaxInvitations = 16;

const pb::Invitation* find_invitation(const pb::RoomRecord& record, uint32_t invitation_id);

/// Fails unless `issuer` is a host whose own invitation is still valid. A host with a ticket from
/// the backend may not invite, because that backend decides who joins.
Status check_inviter(const pb::RoomRecord& record, const pb::TicketClaims& issuer,
                     int64_t coordinator_unix_ms);

/// For COMMAND_INVITE, COMMAND_REVOKE_INVITATION and COMMAND_REMOVE.
Status check_invitation_state(const pb::RoomRecord& record, const pb::Command& command);

/// A guest whose invitation has ended keeps the seat that it gave, but gets no other.
/// If that seat times out, only the run that held it can resume.
Status check_guest_join(const pb::RoomRecord& record, const pb::RoomJoinRequest& request);

/// Returns the one of a guest's `previous_tickets` whose user id a new ticket for `name` and `role`
/// keeps, or null. All tickets of a user id have one role, because they share its seat.
const pb::TicketClaims* find_continued_ticket(const pb::RoomRecord& record,
                                              std::span<const pb::TicketClaims> previous_tickets,
                                              const std::string& name, pb::Role role);

/// Returns TicketClaims::muted_user_ids for that new ticket, so that another name ends no mute.
std::set<std::string> find_muted_user_ids(const pb::RoomRecord& record,
                                          std::span<const pb::TicketClaims> previous_tickets,
                                          pb::Role role);

/// Call it before the event is applied to the record's state.
void update_invitations(pb::RoomRecord& record, const pb::RoomEvent& event);

/// Returns the revocations of the invitations that have expired both by the room clock and by
/// `wall_time`, so that neither a step nor an error of a wall clock ends one early.
std::vector<pb::RoomEvent> list_invitation_expiries(const pb::RoomRecord& record, Tick current_tick,
                                                    WallTime wall_time);

}  // namespace cuckoo::mixer
