#pragma once

#include "mixer/realtime/room_context.h"

namespace cuckoo::mixer {

/// Applies a member's packet to the parts of `room`. `is_newest` is false for a reordered packet,
/// of which only the frames count. Unless `adapts_deadline`, their delay is not recorded.
void receive_uplink(RoomContext& room, Time arrival_time, MemberSession& session,
                    const protocol::UplinkPacket& packet, bool is_newest, bool adapts_deadline);

}  // namespace cuckoo::mixer
