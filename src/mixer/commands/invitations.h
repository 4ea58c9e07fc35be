#pragma once

#include "base/frame.h"
#include "base/result.h"
#include "base/time.h"
#include "protocol/mixer_rpc.pb.h"

// Pure functions on the invitations in a room's record. An invitation is listed there from its
// creation until a command or its expiry revokes it.

namespace cuckoo::mixer {

inline constexpr int kMaxInvitations = 16;

const pb::Invitation* find_invitation(const pb::RoomRecord& record, uint32_t invitation_id);

/// Fails unless `issuer` is a host whose own invitation is still listed. A host with a ticket from
/// the backend may not invite, because that backend decides who joins.
Status check_inviter(const pb::RoomRecord& record, const pb::TicketClaims& issuer);

/// For COMMAND_INVITE, COMMAND_REVOKE_INVITATION and COMMAND_REMOVE.
Status check_invitation_state(const pb::RoomRecord& record, const pb::Command& command);

/// A guest whose invitation is no longer listed keeps a seat, but gets no new one.
Status check_guest_join(const pb::RoomRecord& record, const pb::TicketClaims& claims);

/// Call it before the event is applied to the record's state.
void update_invitations(pb::RoomRecord& record, const pb::RoomEvent& event);

/// Returns the revocations of the invitations that have expired.
std::vector<pb::RoomEvent> list_invitation_expiries(const pb::RoomRecord& record,
                                                    Tick current_tick);

}  // namespace cuckoo::mixer
