#pragma once

#include <optional>

#include "base/result.h"
#include "protocol/mixer_rpc.pb.h"

// Pure functions that accept or reject a request against a room's record. An event with a sequence
// number means that the request has been applied before.

namespace cuckoo::mixer {

/// Fails with kPermissionDenied if the ticket is revoked.
Status check_ticket(const pb::RoomRecord& record, const pb::TicketClaims& claims);

/// Fails with kPermissionDenied if the ticket is revoked or its user has no seat.
Status check_seated_member(const pb::RoomRecord& record, const pb::TicketClaims& claims);

/// Fails if no state of a room would accept the command.
Status check_command_fields(const pb::RoomCommandRequest& request);

Result<pb::RoomEvent> decide_command(const pb::RoomRecord& record,
                                     const pb::RoomCommandRequest& request);

/// Returns the first result of `request` in a deleted room's extract_results(), if its id was used.
std::optional<Result<pb::RoomEvent>> find_first_result(const pb::RoomRecord& results,
                                                       const pb::RoomCommandRequest& request);

Result<pb::RoomEvent> decide_join(const pb::RoomRecord& record, const pb::RoomJoinRequest& request);

inline bool would_seat_singer(const pb::RoomRecord& record, const pb::RoomJoinRequest& request) {
  const Result<pb::RoomEvent> event = decide_join(record, request);
  return event && event->has_member() && event->member().role() != pb::ROLE_LISTENER;
}

/// True for a rejection that depends on the record, which a write must therefore confirm.
/// Requires that check_command_fields() has passed.
inline bool is_rejected_by_state(const Result<pb::RoomEvent>& decision) {
  return decision.has_error(ErrorCode::kConflict) ||
         decision.has_error(ErrorCode::kInvalidArgument) ||
         decision.has_error(ErrorCode::kPermissionDenied);
}

/// Returns an event that a mixer issues itself. Its command has id 0.
pb::RoomEvent make_mixer_event(pb::CommandKind kind);

}  // namespace cuckoo::mixer
