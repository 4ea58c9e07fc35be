#pragma once

#include "mixer/mixer_context.h"
#include "mixer/thread_handle.h"
#include "protocol/handshake.h"

namespace cuckoo::mixer {

/// The control thread's end of one MixRoom: it posts the room's state and opens its sessions.
class RoomHandle {
 public:
  RoomHandle(const MixerContext& context, ThreadHandle& thread, const pb::RoomState& state,
             Time clock_origin);

  void publish_record(const pb::RoomRecord& record);
  void raise_epoch(protocol::Epoch epoch);
  void record_waiting_command(Time timeout_time);
  void set_pending_position(PendingPosition position);
  AnnouncementGate& get_announcement_gate() { return room_->get_announcement_gate(); }
  void set_fenced(bool is_fenced);
  void discard_unsaved_frames();
  void correct_clock(Time clock_origin);
  void refresh_clock(Time clock_origin);
  Future<RoomSnapshot> take_snapshot(protocol::Health health_as_primary,
                                     protocol::Health health_as_standby);
  /// Answers an authentic Hello of a member of `state`, which must be the published one.
  void answer_hello(const pb::RoomState& state, const SocketAddress& source, ByteSpan datagram);
  /// Gives a member of `state` who reaches only a standby a session without a link.
  void open_relay_session(const pb::RoomState& state, ByteSpan join_sequence_bytes);
  /// Takes the room off its thread. No other function may follow.
  void remove_room();

  [[nodiscard]] ThreadHandle& get_thread() const { return thread_; }
  /// Only tasks of its thread may use the room's state.
  [[nodiscard]] std::shared_ptr<MixRoom> get_room() const { return room_; }

 private:
  /// The last handshake accepted for a seat.
  struct Handshake {
    uint64_t generation = 0;
    protocol::Welcome welcome;
    /// Each new session may send a burst of packets.
    TokenBucket session_limit{1, 4};
  };

  void publish_user_ids(const pb::RoomRecord& record);
  void publish_view(std::shared_ptr<const RoomView> view);

  const MixerContext& context_;
  ThreadHandle& thread_;
  std::shared_ptr<MixRoom> room_;
  protocol::AnnouncementLog announcements_;
  /// What the writer thread has.
  std::shared_ptr<const UserIds> user_ids_ = std::make_shared<UserIds>();
  std::array<Handshake, kMaxSeats> handshakes_;
};

}  // namespace cuckoo::mixer
