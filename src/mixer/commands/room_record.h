#pragma once

#include "protocol/records.pb.h"
#include "protocol/room_state.h"

// Pure functions on a room's etcd record.

namespace cuckoo::mixer {

pb::RoomRecord make_room_record(RoomId room_id, const pb::RoomSettings& settings,
                                const pb::Placement& placement, WallTime clock_origin);

/// Gives `event` the next sequence number and, if its command changes what is played, a segment
/// that starts at or after `earliest_tick`. Replaces what an earlier call assigned.
void schedule_event(const pb::RoomState& state, Tick earliest_tick, pb::RoomEvent& event);

inline bool is_rejoin(const pb::RoomEvent& event) {
  return event.has_member() && event.member().id() != event.sequence();
}

/// Applies a scheduled event to the state, the open takes and the log.
void append_event(pb::RoomRecord& record, const pb::RoomEvent& event);

/// True if `command` ends the capture window of a singer who sings on until it is announced.
bool interrupts_capture(const pb::RoomRecord& record, const pb::Command& command);
/// True if the user has an open capture window in an open take.
bool may_user_be_capturing(const pb::RoomRecord& record, const std::string& user_id);

bool has_endpoint(const pb::Placement& placement, uint32_t endpoint_id);
bool is_same_placement(const pb::Placement& first, const pb::Placement& second);
const pb::RoomEvent* find_recent_event(const pb::RoomRecord& record, uint32_t sequence);
const pb::TakeDescription* find_open_take(const pb::RoomRecord& record, uint32_t take_number);

/// The tick at which the playing song reaches `frame_index`, or its segment's start if it is past.
Tick get_tick_of_frame(const pb::RoomState& state, uint32_t frame_index);

}  // namespace cuckoo::mixer
