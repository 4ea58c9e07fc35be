#pragma once

#include "mixer/realtime/hello_filter.h"
#include "mixer/realtime/relay.h"
#include "mixer/realtime/tick_mixer.h"
#include "mixer/realtime/uplink.h"

namespace cuckoo::mixer {

/// One room on one mix thread, as primary or standby. It holds the room's parts in the order in
/// which they are prefetched, and passes each call of the two threads to the parts that it
/// concerns. Built and destroyed by the control thread. Functions that replace an object hand the
/// old one back through their argument, so that the control thread frees it.
class MixRoom {
 public:
  static constexpr Duration kDueEarliness = TickMixer::kDueEarliness;
  static constexpr Duration kMaxMixEarliness = TickMixer::kMaxMixEarliness;

  MixRoom(ThreadContext& context, RoomId room_id, Time clock_origin,
          const song_clock::DeadlineController& deadline_controller);

  using RetiredSessions = std::array<std::shared_ptr<MemberSession>, kMaxSeats>;
  /// A view without members and mixers releases all that the room holds of the thread.
  void swap_view(Time now, std::shared_ptr<const RoomView>& view,
                 RetiredSessions& retired_sessions);
  void swap_session(size_t seat_index, std::shared_ptr<MemberSession>& session);
  /// A standby must have been healthy for longer than a primary, so that rooms do not flap.
  void set_health(Time now, protocol::Health as_primary, protocol::Health as_standby);
  void set_pending_position(Time now, PendingPosition position);
  void record_waiting_command(Time now, Time timeout_time);
  /// The control thread may use it at any time.
  AnnouncementGate& get_announcement_gate() { return room_.hold.get_gate(); }
  RoomOwnership& get_ownership() { return room_.ownership; }
  [[nodiscard]] RoomSnapshot take_snapshot(Time now) const;
  /// True if that run of the seat's member has no session, without which its frames are not used.
  [[nodiscard]] bool needs_relay_session(size_t seat_index, uint32_t join_sequence) const;

  /// Precedes both of the following sequences.
  void prefetch_header() const;
  /// These load what an uplink packet uses. Each reads what the previous ones load.
  void prefetch_seat(size_t seat_index) const;
  void prefetch_delay_window(size_t seat_index) const {
    deadline_controller_.prefetch_window(seat_index);
  }
  /// The same for prepare_mix().
  void prefetch_occupied_seats() const;
  void prefetch_sessions() const;
  void prefetch_payloads() const;
  /// Loads what finish_mix() uses. The engine has since displaced much of what was loaded.
  void prefetch_outputs() const;

  void receive_uplink(Time arrival_time, MemberSession& session,
                      const protocol::UplinkPacket& packet, bool is_newest) {
    mixer::receive_uplink(room_, arrival_time, session, packet, is_newest, true);
  }
  void receive_relayed_packet(Time arrival_time, const RelayedPacket& packet) {
    mixer::receive_relayed_packet(room_, arrival_time, packet);
  }
  bool admit_hello(Time arrival_time, ByteSpan datagram) {
    return hello_filter_.admit_hello(room_, arrival_time, datagram);
  }
  void confirm_saved(MemberSession& session, uint32_t serial) {
    room_.saver.confirm_saved(session, serial);
  }
  void discard_unsaved_frames() { room_.saver.discard_unsaved_frames(table_); }
  void receive_beacon(Time arrival_time, const RoomBeacon& beacon);
  void queue_beacons(Time now, bool is_periodic);

  [[nodiscard]] bool is_mixing() const { return room_.schedule.is_mixing(); }
  /// The deadline of the next tick.
  [[nodiscard]] Time get_deadline_time() const {
    return room_.ownership.to_local_time(room_.schedule.get_deadline_time());
  }
  [[nodiscard]] size_t get_member_count() const {
    return room_.announced.get_occupied_seats().size();
  }
  [[nodiscard]] bool is_mixable(Time now) const { return TickMixer::is_mixable(room_, now); }
  [[nodiscard]] Time get_due_time() const { return TickMixer::get_due_time(room_); }
  size_t prepare_mix(Time now, std::span<engine::MemberJob, kMaxSeats> jobs) {
    return tick_mixer_.prepare_mix(room_, now, jobs);
  }
  void finish_mix(Time now, const engine::RoomJob& job) { tick_mixer_.finish_mix(room_, now, job); }

  [[nodiscard]] RoomId get_id() const { return room_.get_id(); }

 private:
  void update_need(Time now);

  SeatTable table_;
  song_clock::DeadlineController deadline_controller_;

 public:
  /// This room's index in its thread's schedule. The header that every packet uses starts here.
  size_t schedule_index = 0;

 private:
  TickMixer tick_mixer_;
  RoomContext room_;
  HelloFilter hello_filter_;
  /// As in RoomSnapshot.
  PendingPosition expired_position_;
  protocol::Epoch expiry_epoch_ = 0;
};

}  // namespace cuckoo::mixer
