#pragma once

#include "base/result.h"
#include "protocol/mixer_rpc.pb.h"
#include "protocol/records.pb.h"

// A mute or gain that a host or the backend has set for a user. It outlasts the user's seat, and
// only a host or the backend can lift it.

namespace cuckoo::mixer {

/// Fails if `command`, which a member sends for themselves, would undo their restriction.
Status check_restriction(const pb::RoomRecord& record, const pb::TicketClaims& issuer,
                         const pb::Command& command);

/// Fails if imposing `command` would exceed the number of restrictions that a record holds.
Status check_restriction_count(const pb::RoomRecord& record, const pb::Command& command);

[[nodiscard]] bool is_restricted(const pb::RoomRecord& record, const std::string& user_id);

[[nodiscard]] bool has_imposed_mute(const pb::RoomRecord& record, const std::string& user_id);

/// See TicketClaims::muted_user_ids.
[[nodiscard]] bool has_inherited_mute(const pb::RoomRecord& record, const pb::TicketClaims& claims);

/// Requires event.is_imposed().
void record_restriction(pb::RoomRecord& record, const pb::RoomEvent& event);

/// Gives a newly seated `member` the settings that were imposed on `user_id`.
void restore_restriction(const pb::RoomRecord& record, const std::string& user_id,
                         pb::Member& member);

}  // namespace cuckoo::mixer
