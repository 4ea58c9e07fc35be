#pragma once

#include "base/result.h"
#include "protocol/mixer_rpc.pb.h"

// Pure functions that accept or reject a request against a room's record. An event with a sequence
// number means that the request has been applied before.

namespace cuckoo::mixer {

Result<pb::RoomEvent> decide_command(const pb::RoomRecord& record,
                                     const pb::RoomCommandRequest& request);

Result<pb::RoomEvent> decide_join(const pb::RoomRecord& record, const pb::RoomJoinRequest& request);

/// Returns an event that a mixer issues itself. Its command has id 0.
pb::RoomEvent make_mixer_event(pb::CommandKind kind);

}  // namespace cuckoo::mixer
