#pragma once

#include "mixer/realtime/room_schedule.h"

namespace cuckoo::mixer {

/// Delivers each datagram of a mix thread's socket to its session or room. Only the constructor
/// allocates.
class DatagramRouter {
 public:
  DatagramRouter(ThreadContext& context, RoomSchedule& schedule, size_t session_capacity);

  void add_room(MixRoom& room);
  void remove_room(MixRoom& room);
  /// No other session's id may equal this one's modulo the session capacity.
  void register_session(MemberSession& session);
  /// Does nothing if `session` is null.
  void unregister_session(const MemberSession* session);
  [[nodiscard]] MemberSession* find_session(uint32_t session_id) const;

  /// These two are as in MixLoop.
  void prefetch_receivers(std::span<const ByteSpan> datagrams);
  void receive_datagram(Time arrival_time, const SocketAddress& source, ByteSpan datagram);

 private:
  bool receive_uplink(Time arrival_time, const SocketAddress& source, ByteSpan datagram);
  bool receive_heartbeat(Time arrival_time, ByteSpan datagram);
  bool receive_relayed_packet(Time arrival_time, ByteSpan datagram);
  bool receive_hello(Time arrival_time, const SocketAddress& source, ByteSpan datagram);
  [[nodiscard]] MixRoom* find_room(RoomId room_id) const;

  ThreadContext& context_;
  RoomSchedule& schedule_;
  /// Indexed by session id modulo the size.
  std::vector<MemberSession*> sessions_;
  /// Sorted by id.
  std::vector<std::pair<RoomId, MixRoom*>> room_index_;
};

}  // namespace cuckoo::mixer
