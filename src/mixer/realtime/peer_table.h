#pragma once

#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "mixer/realtime/failover_timing.h"
#include "mixer/realtime/peer_stall.h"
#include "mixer/realtime/position_hold.h"
#include "mixer/realtime/relay_codec.h"
#include "protocol/media_packets.h"
#include "protocol/packet_cipher.h"
#include "protocol/packet_type.h"

namespace cuckoo::mixer {

/// What a primary tells its standbys about one room.
struct RoomBeacon {
  RoomId room_id = 0;
  protocol::Epoch epoch = 0;
  RoomTime room_time;
  Duration deadline{};
  /// The primary's health if no member is connected, and otherwise full health.
  protocol::HealthRank empty_room_health = protocol::HealthRank::kFull;
  /// The primary's health, without an overload of its thread. A member's report counts only down to
  /// this rank.
  protocol::HealthRank health = protocol::HealthRank::kDraining;
  PendingPosition held_position;
  /// As PositionHold::get_expired_position(). Set only together with `held_position`.
  PendingPosition expired_position;
};

struct BeaconBatch {
  uint8_t count = 0;
  std::array<RoomBeacon, 38> beacons;
};

/// Exchanges heartbeats and relayed packets with the mix threads that share a room with this one.
class PeerTable {
 public:
  /// `first_counter` is random, so that a reused endpoint id does not repeat a nonce.
  PeerTable(uint32_t own_id, std::span<const protocol::Key> secrets, uint64_t first_counter,
            DatagramSender& socket);

  /// Peers are reference-counted. One that does not fit in the table is never reported silent.
  void acquire_peer(Time now, uint32_t peer_id, const SocketAddress& address);
  void release_peer(uint32_t peer_id);

  /// Time since the peer's last heartbeat, not counting this thread's own stalls.
  [[nodiscard]] Duration get_silence(Time now, uint32_t peer_id) const;
  /// True if heartbeats have not arrived for kOwnershipTimeout, or the peer reports none for a
  /// second.
  [[nodiscard]] bool is_lost(Time now, uint32_t peer_id) const;
  /// True if the peer's last heartbeat reports that it has not heard this thread for
  /// kBackupTimeout.
  [[nodiscard]] bool is_unheard_by(uint32_t peer_id) const;
  /// As the peer's last heartbeat reports.
  [[nodiscard]] bool is_overloaded(uint32_t peer_id) const;
  /// The last time that the peer's heartbeats were interrupted, by its stall or by this thread's.
  [[nodiscard]] PeerStall get_last_stall(uint32_t peer_id) const;
  /// Call at the start of each poll.
  void record_poll(Time now);

  /// A heartbeat has as many datagrams as its beacons need. This sends one that is full.
  void queue_beacon(uint32_t peer_id, const RoomBeacon& beacon);
  void send_heartbeats(bool is_overloaded);
  /// Returns false unless `datagram` is an authentic heartbeat for this thread.
  bool receive_heartbeat(Time arrival_time, ByteSpan datagram, BeaconBatch& batch);

  void send_relayed_packet(const RelayedPacket& packet);
  /// Returns nothing unless `datagram` is an authentic, new packet of a peer.
  std::optional<RelayedPacket> receive_relayed_packet(ByteSpan datagram,
                                                      protocol::DatagramBuffer& buffer);

  [[nodiscard]] size_t get_peer_count() const { return peers_.size(); }

 private:
  struct Peer {
    uint32_t id = 0;
    uint32_t room_count = 0;
    uint64_t highest_counter = 0;
    /// The datagrams received of the heartbeat that `highest_counter` belongs to.
    uint64_t received_part_mask = 0;
    /// For the next datagram of the heartbeat being sent, or 0.
    uint64_t next_counter = 0;
    uint64_t highest_relay_counter = 0;
    Time last_heard;
    PeerStall last_stall;
    /// Heartbeats sent since the last one was received: by this thread, and by the peer.
    uint8_t unanswered_count = 0;
    uint8_t reported_unanswered_count = 0;
    bool is_overloaded = false;
    /// Of `outgoing`.
    uint8_t used_slot_count = 0;
    SocketAddress address;
    BeaconBatch outgoing;
  };

  void send_heartbeat_part(Peer& peer);

  const uint32_t own_id_;
  DatagramSender& socket_;
  /// The first encrypts; all decrypt.
  std::vector<protocol::PacketCipher> ciphers_;
  /// Numbers the heartbeats to all peers.
  uint64_t heartbeat_number_;
  bool is_overloaded_ = false;
  std::optional<Time> last_poll_time_;
  RelayCodec relay_codec_;
  std::vector<Peer> peers_;
};

}  // namespace cuckoo::mixer
