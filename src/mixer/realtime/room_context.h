#pragma once

#include "mixer/realtime/advertised_health.h"
#include "mixer/realtime/frame_saver.h"
#include "mixer/realtime/room_ownership.h"
#include "mixer/realtime/tick_schedule.h"

namespace cuckoo::mixer {

/// The parts of one room that its packet handlers and its TickMixer share. Every packet uses the
/// bytes up to announced.get_header_end(), so the large arrays are held by reference.
struct RoomContext {
  RoomContext(ThreadContext& thread_context, RoomId room_id, Time clock_origin,
              SeatTable& seat_table, song_clock::DeadlineController& deadline_controller)
      : thread(thread_context),
        table(seat_table),
        ownership(thread_context, room_id, clock_origin),
        schedule(announced, seat_table, deadline_controller) {}
  RoomContext(const RoomContext&) = delete;
  RoomContext& operator=(const RoomContext&) = delete;

  [[nodiscard]] RoomId get_id() const { return ownership.get_room_id(); }
  [[nodiscard]] const RoomView& get_view() const { return announced.get_view(); }
  /// In this mixer's current role.
  [[nodiscard]] protocol::Health get_health() const {
    if (hold.is_overdue())
      return get_stalled_health(health.get_primary_health(), ownership.is_primary());
    return health.get_health(thread.overload, ownership.is_primary(), schedule.is_mixing());
  }
  /// Must follow a change of `hold`, of the timeline or of the time.
  void update_hold(Time now) {
    if (hold.update_positions(ownership.to_room_time(now), announced.get_timeline_sequence()))
      ownership.request_beacon();
  }
  /// True if the seat's mixes are sent.
  [[nodiscard]] bool is_serving(Time now, size_t seat_index) const {
    return ownership.is_serving(now, table.evidence[seat_index]);
  }

  ThreadContext& thread;
  SeatTable& table;
  RoomOwnership ownership;
  AdvertisedHealth health;
  PositionHold hold;
  FrameSaver saver;
  TickSchedule schedule;
  AnnouncedState announced;
};

}  // namespace cuckoo::mixer
