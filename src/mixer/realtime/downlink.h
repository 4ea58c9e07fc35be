#pragma once

#include "mixer/realtime/room_context.h"

// Builds and sends a room's packets to its members.

namespace cuckoo::mixer {

/// Adds the room's status and the events that the member lacks to `packet`, and sends it.
void send_downlink(const RoomContext& room, Time now, MemberSession& session,
                   protocol::DownlinkPacket& packet);
/// Sends `mix`, with the previous mix and the seats' levels if the member requests them.
void send_mix(const RoomContext& room, Time now, MemberSession& session,
              const protocol::DownlinkMix& mix);
/// Sends every member a downlink without a mix.
void send_status(const RoomContext& room, Time now);

}  // namespace cuckoo::mixer
