#pragma once

#include "base/random.h"
#include "client/session/path_selector.h"
#include "client/session/session.h"
#include "protocol/handshake.h"
#include "protocol/media_packets.h"
#include "protocol/room.pb.h"

namespace cuckoo::session {

/// A client's encrypted session with one mixer: the handshake, counters and acknowledgements.
class MixerLink {
 public:
  /// What the mixer's newest packet said.
  struct MixerStatus {
    protocol::Epoch epoch = 0;
    protocol::HealthRank health_rank = protocol::HealthRank::kFull;
    /// Unknown until the first packet.
    std::optional<uint32_t> sequence;
    protocol::SaveProgress save_progress;
    bool is_overloaded = false;
    bool has_lost_etcd = false;
    bool may_be_replaced = false;
    /// `save_progress` is the primary's.
    bool is_relayed = false;
  };

  struct Reception {
    protocol::DownlinkPacket packet;
    /// Present if the packet acknowledges a newer uplink packet than any before it.
    std::optional<ClockSample> clock_sample;
    /// What each direction has delivered since the previous reception, with IP headers.
    size_t uplink_byte_count = 0;
    size_t downlink_byte_count = 0;
    int lost_uplink_byte_count = 0;
    int lost_downlink_byte_count = 0;
    /// Sent to other mixers between the packet that this acknowledges and the one acknowledged
    /// before it.
    size_t other_uplink_byte_count = 0;
  };

  MixerLink(PathSender& socket, const pb::MixerEndpoint& endpoint, bool prefers_ipv6,
            const protocol::Hello& identity, const protocol::Key& member_key, Time now);

  /// Opens the session, and opens another if the mixer has long stopped answering.
  /// `round_trip` is set if the member is without audio until the link opens. A new link then
  /// repeats a lost Hello sooner.
  void advance_handshake(Time now, Random& random, std::optional<Duration> round_trip = {});
  /// Looks for another path if the one in use is not answered. A standby can wait longer for that.
  void maintain_path(Time now, bool is_primary);
  /// Returns true if `welcome` opened a session on this link.
  bool receive_welcome(Time now, const protocol::Welcome& welcome);

  std::optional<protocol::DownlinkPacket> decrypt_downlink(ByteSpan datagram,
                                                           protocol::DatagramBuffer& buffer);
  /// Returns nothing unless `datagram` is a new, authentic packet of this link.
  std::optional<Reception> receive_downlink(Time now, ByteSpan datagram,
                                            protocol::DatagramBuffer& buffer);
  /// Requires is_open(). Returns the size of the datagram.
  size_t send_uplink(Time now, protocol::UplinkPacket& packet);
  /// Counts a datagram to another mixer, which shares the client's uplink.
  void record_other_uplink(size_t byte_count) {
    other_byte_count_ += byte_count + protocol::kIpHeaderBytes;
  }
  /// Returns true about once a second.
  bool take_report_turn(Time now);

  [[nodiscard]] uint32_t get_mixer_id() const { return hello_.mixer_id; }
  [[nodiscard]] bool is_open() const { return cipher_.has_value(); }
  [[nodiscard]] bool uses_tunnel() const { return paths_.get_path().tunnel.has_value(); }
  [[nodiscard]] const MixerStatus& get_status() const { return status_; }
  [[nodiscard]] bool has_pending_path_token() const { return path_token_.has_value(); }
  /// True if the newest uplink packet is not acknowledged yet.
  [[nodiscard]] bool awaits_acknowledgement() const {
    return acknowledged_counter_ < send_counter_;
  }
  [[nodiscard]] Time get_last_sent() const { return last_sent_; }
  /// Since when a packet has gone to the mixer about every tick, or `now`.
  [[nodiscard]] Time get_stream_start(Time now) const {
    return now - last_sent_ > 2 * kFrameDuration ? now : stream_start_;
  }
  /// True if the mixer has sent nothing for so long that it may have dropped the session.
  [[nodiscard]] bool is_silent(Time now) const;
  [[nodiscard]] Time get_last_received() const { return last_received_; }
  /// When the newest acknowledged packet was sent.
  [[nodiscard]] Time get_acknowledged_send_time() const { return acknowledged_send_time_; }
  void list_working_set(WorkingSet& working_set, bool is_streaming) const {
    working_set.add_range(*this, sent_packets_);
    if (is_streaming) working_set.add_object(sent_packets_[send_counter_ % sent_packets_.size()]);
  }

 private:
  struct SentPacket {
    Time time;
    /// Of the session up to this packet, counted like DownlinkPacket::received_byte_count.
    uint16_t byte_count = 0;
    uint16_t other_byte_count = 0;
  };

  void send_hello(Time now);
  void send_probe(const Path& path);

  PathSender* socket_;
  PathSelector paths_;
  protocol::Key member_key_;
  protocol::Hello hello_;
  bool is_handshaking_ = false;
  bool has_returned_cookie_ = false;
  Time last_hello_sent_;

  std::optional<protocol::PacketCipher> cipher_;
  uint32_t session_id_ = 0;
  uint32_t send_counter_ = 0;
  uint32_t acknowledged_counter_ = 0;
  uint16_t sent_byte_count_ = 0;
  uint16_t other_byte_count_ = 0;
  uint16_t acknowledged_other_byte_count_ = 0;
  uint16_t acknowledged_byte_count_ = 0;
  uint16_t lost_byte_count_ = 0;
  protocol::ReplayWindow replay_window_;
  std::optional<uint64_t> path_token_;
  MixerStatus status_;
  Time last_sent_;
  Time stream_start_ = last_sent_;
  Time last_received_;
  Time next_report_;
  Time acknowledged_send_time_;
  /// Indexed by counter modulo the size. Covers full queues of several seconds in both directions.
  std::array<SentPacket, 512> sent_packets_{};
};

}  // namespace cuckoo::session
