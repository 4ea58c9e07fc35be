#pragma once

#include "mixer/realtime/room_context.h"

// A standby carries the packets of a member who is cut off from the primary, in four steps: the
// standby forwards an uplink, the primary receives it, the primary forwards a downlink, and the
// standby delivers it. No mixer can check a member's alarm, so this affects no other member.

namespace cuckoo::mixer {

/// The second step on a primary, and the fourth on a standby.
void receive_relayed_packet(RoomContext& room, Time arrival_time, const RelayedPacket& packet);

}  // namespace cuckoo::mixer
