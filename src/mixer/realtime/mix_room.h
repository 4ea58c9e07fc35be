#pragma once

#include "audio/song_clock/deadline_controller.h"
#include "mixer/realtime/member_session.h"
#include "mixer/realtime/room_ownership.h"
#include "mixer/realtime/seat_set.h"

namespace cuckoo::mixer {

/// One room on one mix thread, as primary or standby: its members' frames, deadline and mixes.
/// Built and destroyed by the control thread. Functions that replace an object hand the old one
/// back through their argument, so that the control thread frees it.
class MixRoom {
 public:
  /// A tick whose frames have all arrived is due this long before its deadline, so that a
  /// stall of the thread or a burst of due rooms does not make it late.
  static constexpr Duration kDueEarliness = 4ms;
  /// Such a tick may be mixed from this long before its deadline, to fill another room's batch.
  /// It leaves 0.3 ms of the promised 5 ms for the error of a standby's room clock.
  static constexpr Duration kMaxMixEarliness = 4700us;

  MixRoom(ThreadContext& context, RoomId room_id, Time clock_origin,
          const song_clock::DeadlineController& deadline_controller);

  using RetiredSessions = std::array<std::shared_ptr<MemberSession>, kMaxSeats>;
  /// A view without members and mixers releases all that the room holds of the thread.
  void swap_view(Time now, std::shared_ptr<const RoomView>& view,
                 RetiredSessions& retired_sessions);
  void swap_session(size_t seat_index, std::shared_ptr<MemberSession>& session);
  /// A standby must have been healthy for longer than a primary, so that rooms do not flap.
  void set_health(Time now, protocol::Health as_primary, protocol::Health as_standby);
  RoomOwnership& get_ownership() { return ownership_; }
  [[nodiscard]] RoomSnapshot take_snapshot(Time now) const;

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

  /// `is_newest` is false for a reordered packet, of which only the frames count.
  void receive_uplink(Time arrival_time, MemberSession& session,
                      const protocol::UplinkPacket& packet, bool is_newest,
                      bool adapts_deadline = true);
  void receive_relayed_packet(Time arrival_time, const RelayedPacket& packet);
  /// True if that run of the seat's member has no session, without which its frames are not used.
  [[nodiscard]] bool needs_relay_session(size_t seat_index, uint32_t join_sequence) const;
  /// True if `datagram` is an authentic Hello of a member, within that member's rate limit.
  bool admit_hello(Time arrival_time, ByteSpan datagram);
  void confirm_saved(MemberSession& session, uint32_t serial);
  /// Makes the clients resend the frames that are accepted but not saved.
  void discard_unsaved_frames();
  void receive_beacon(Time arrival_time, const RoomBeacon& beacon);
  void queue_beacons(Time now, bool is_periodic);

  [[nodiscard]] bool is_mixing() const { return is_mixing_; }
  /// The deadline of the next tick.
  [[nodiscard]] Time get_deadline_time() const {
    return ownership_.to_local_time(get_tick_end(next_tick_) + deadline_);
  }
  [[nodiscard]] size_t get_member_count() const { return occupied_seats_.size(); }
  [[nodiscard]] bool is_mixable(Time now) const {
    return is_mixing_ && now >= get_mix_time(kMaxMixEarliness);
  }
  /// When prepare_mix() must be called next.
  [[nodiscard]] Time get_due_time() const;
  /// Fills one of `jobs` per connected member if is_mixable(), and returns how many. If any, the
  /// caller mixes them and calls finish_mix().
  size_t prepare_mix(Time now, std::span<engine::MemberJob, kMaxSeats> jobs);
  void finish_mix(Time now, const engine::RoomJob& job);

  [[nodiscard]] RoomId get_id() const { return room_id_; }
  /// This room's index in its thread's schedule.
  size_t schedule_index = 0;

 private:
  /// The fields before `report` are used every tick, and fit in one cache line.
  struct alignas(64) Seat {
    std::shared_ptr<MemberSession> session;
    /// Open while the member is being mixed.
    std::optional<engine::ChannelId> channel;
    uint32_t settled_sequence = 0;
    /// Before this tick a missing frame is concealed, even if the client has since stopped
    /// capturing.
    Tick concealment_end = 0;
    OffProfileBudget::Sender off_profile_sender;
    /// The thread has no time for the frame of the tick being mixed.
    bool is_frame_refused = false;
    /// The seats of the thread that `channel` takes.
    uint8_t channel_seat_count = 0;
    /// A copy from the view.
    float gain = 1;
    SeatStatistics statistics;
    protocol::ClientReport report;
    /// Keeps one member's relayed announcements from filling the notice queue.
    TokenBucket relay_limit{20, 5};
    /// The same for its handshakes.
    TokenBucket hello_limit{25, 25};
    /// Bounds the claims that the member can cause with forged epochs.
    TokenBucket epoch_limit{0.5, 3};
  };

  void record_client_state(Time arrival_time, MemberSession& session,
                           const protocol::UplinkPacket& packet);
  void answer_as_standby(Time arrival_time, MemberSession& session,
                         const protocol::UplinkPacket& packet, bool is_newest);
  /// True if the member's permits allow saving `frame`; session.allowed_frames then has its claim.
  /// Marks it as refused if a resend cannot change that.
  bool admit_frame(Tick current_tick, MemberSession& session, const protocol::UplinkFrame& frame,
                   uint32_t applied_sequence);
  void save_frame(Time arrival_time, MemberSession& session, const protocol::UplinkFrame& frame,
                  uint32_t applied_sequence);
  void buffer_frame(Time arrival_time, MemberSession& session, const protocol::UplinkFrame& frame,
                    Duration lead, bool adapts_deadline);
  [[nodiscard]] bool has_session(size_t seat_index) const {
    return seats_[seat_index].session && !seats_[seat_index].session->is_revoked;
  }
  /// These four are the steps of a relay, on the standby, the primary, the primary and the standby.
  void relay_uplink(const MemberSession& session, const protocol::UplinkPacket& packet,
                    bool is_newest);
  void receive_relayed_uplink(Time arrival_time, size_t seat_index, const RelayedPacket& relayed);
  void relay_downlink(Time now, MemberSession& session, const protocol::DownlinkPacket& packet);
  void receive_relayed_downlink(Time arrival_time, size_t seat_index,
                                const protocol::DownlinkPacket& relayed);
  [[nodiscard]] static bool is_relaying_mixes(Time now, const MemberSession& session);
  void follow_announcements(ByteSpan announcements);
  [[nodiscard]] const Timeline& get_timeline() const {
    return relayed_sequence_ > view_->sequence ? relayed_timeline_ : view_->timeline;
  }
  /// The last event that get_timeline() reflects.
  [[nodiscard]] uint32_t get_timeline_sequence() const {
    return std::max(relayed_sequence_, view_->sequence);
  }
  [[nodiscard]] bool should_request_rejoin() const;
  void copy_view_seats();
  /// Gives the seat a channel exactly if its member is connected. Returns whether it has one.
  bool update_channel(Time now, size_t seat_index);
  void close_channel(Seat& seat);
  [[nodiscard]] protocol::Health get_health() const;
  void update_mixing_state(Time now);
  bool prepare_member(Time now, size_t seat_index, Stamp stamp, engine::MemberJob& job);
  /// True if the seat's mixes are sent.
  [[nodiscard]] bool is_serving(Time now, size_t seat_index) const;
  void count_frame(Seat& seat, bool is_mixed, bool is_concealed);
  void skip_ticks(Tick tick_count);
  void advance_tick();
  /// Ends a tick without members. A room that has long had none skips most of its ticks.
  void finish_empty_tick();
  /// Undoes that skip, when a member is heard.
  void resume_ticks(Time now);
  /// Of the tick that has just been mixed.
  [[nodiscard]] protocol::SeatLevels read_seat_levels() const;
  void send_mix(Time now, MemberSession& session, const protocol::DownlinkMix& mix);
  void append_sent_mix(const MemberSession& session, Tick tick,
                       protocol::DownlinkPacket& packet) const;
  /// Sends every member a downlink without a mix.
  void send_status(Time now);
  void send_downlink(Time now, MemberSession& session, protocol::DownlinkPacket& packet);
  /// The deadline, less `earliness` if the tick is complete.
  [[nodiscard]] Time get_mix_time(Duration earliness) const;
  void find_awaited_seats();

  ThreadContext& context_;
  const RoomId room_id_;
  std::shared_ptr<const RoomView> view_ = std::make_shared<RoomView>();
  RoomOwnership ownership_;
  protocol::Health health_as_primary_;
  protocol::Health health_as_standby_{.is_draining = true};
  bool is_health_expired_ = false;
  /// Set while a standby has clients streaming to it.
  std::optional<Time> next_evaluation_time_;

  bool is_mixing_ = false;
  bool has_inherited_deadline_ = false;
  /// Frames left with the writer, outside any save window, since it last saved any of this room.
  size_t orphaned_frame_count_ = 0;
  Tick next_tick_ = 0;
  /// The consecutive ticks that had no member to mix for.
  uint32_t empty_tick_count_ = 0;
  /// From the view: the seats that have a member, one who may sing, and one who is also not muted.
  SeatSet occupied_seats_;
  SeatSet singer_seats_;
  SeatSet audible_seats_;
  /// The audible seats whose frame for `next_tick_` has not arrived.
  SeatSet awaited_seats_;
  Duration deadline_;
  uint32_t statistics_take_number_ = 0;
  /// The last event that `relayed_timeline_` reflects.
  uint32_t relayed_sequence_ = 0;
  /// A segment in a frame of the tick being mixed that get_timeline() lacks.
  std::optional<uint32_t> missed_segment_;
  std::array<Seat, kMaxSeats> seats_;
  std::array<ClientEvidence, kMaxSeats> evidence_;
  song_clock::DeadlineController deadline_controller_;
  /// The view's timeline with the segments that members have relayed since, so that mixes have the
  /// right stamps however far the control thread is behind.
  Timeline relayed_timeline_;
  /// For the members whose join is not in the view yet.
  TokenBucket early_hello_limit_{100, 100};
};

}  // namespace cuckoo::mixer
