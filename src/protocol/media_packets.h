#pragma once

#include <cstring>

#include "base/frame.h"
#include "protocol/health.h"
#include "protocol/packet_cipher.h"
#include "protocol/packet_type.h"

// The encrypted packets of an open media session. See docs/protocol.md for their layout and rules.

namespace cuckoo::protocol {

/// A mixer accepts a frame for saving only within this many serials of the first unsaved one.
inline constexpr uint32_t kSaveWindowFrames = 3072;

/// Upper bounds on the encoded size of a packet without its variable parts, and on what each frame
/// or mix adds to its payload.
inline constexpr size_t kMaxPacketOverheadBytes = 100;
inline constexpr size_t kMaxFrameOverheadBytes = 44;
/// What congestion control adds to a datagram's size: the IPv4 and UDP headers.
inline constexpr size_t kIpHeaderBytes = 28;
/// No live frame or mix is reduced below this size.
inline constexpr size_t kMinReducedPayloadBytes = 32;
/// What a repeated mix takes of UplinkPacket::mix_byte_limit.
inline constexpr size_t kRepeatedMixBytes = 180;

/// By seat, the level of the member's frame in dB below full scale, as in RFC 6464.
using SeatLevels = std::array<uint8_t, kMaxSeats>;
inline constexpr uint8_t kSilentLevel = 127;

struct MediaHeader {
  uint32_t session_id = 0;
  /// Starts at 1 in each direction.
  uint32_t counter = 0;
};

struct UplinkFrame {
  bool is_retransmission = false;
  /// Numbers the recorded frames of one run of the app consecutively. Unused in a talk frame.
  uint32_t serial = 0;
  Tick tick = 0;
  Stamp stamp;
  ByteSpan payload;
  /// A stand-in at a lower bitrate, which is mixed but not saved.
  bool is_reduced = false;
};

struct ClientReport {
  Duration round_trip{};
  Duration playout_delay{};
  int32_t drift_ppm = 0;
  uint32_t concealed_frame_count = 0;
};

struct UplinkPacket {
  /// The client sends to this mixer every tick, not only keepalives.
  bool is_streaming = false;
  /// The client is sending live frames, so a missing one is to be concealed.
  bool is_capturing = false;
  bool requests_repeats = false;
  /// The link queues or retransmits, so the room's deadline is not to wait for its late frames.
  bool is_best_effort = false;
  /// This standby has lately acknowledged a packet of the current alarm, so the client's link
  /// works.
  bool is_alarm_confirmed = false;
  /// The client rejoins at once if its primary sets both has_lost_etcd and may_be_replaced.
  bool rejoins_on_request = false;
  bool requests_levels = false;
  /// Not on the wire. Pads the packet to the size of one with frames.
  bool is_size_probe = false;
  Epoch epoch = 0;
  HealthRank primary_health_rank = HealthRank::kFull;
  uint32_t applied_sequence = 0;
  /// The client holds and will capture no unsaved frame of a segment below this.
  uint32_t settled_sequence = 0;
  uint32_t first_unsaved_serial = 0;
  Duration lead{};
  /// Present while the primary's acknowledgements have stopped: when the first such packet should
  /// have reached a standby. A standby that receives it much later infers a slow client link.
  std::optional<RoomTime> alarm_time;
  std::optional<ClientReport> report;
  std::optional<uint64_t> path_token;
  /// The mean bytes of mixes, repeated ones included, that the downlink carries per tick.
  /// 0 asks for only every second mix, at the lowest bitrate.
  std::optional<uint16_t> mix_byte_limit;
  /// Relayed to a mixer that is behind.
  ByteSpan announcements;
  uint8_t frame_count = 0;
  std::array<UplinkFrame, 5> frames;
};

struct DownlinkMix {
  bool is_repair = false;
  Tick tick = 0;
  Stamp stamp;
  uint16_t delay_samples = 0;
  /// Bit i is seat i. The receiver's own bit describes the other members' mixes.
  uint8_t mixed_seats = 0;
  uint8_t concealed_seats = 0;
  Duration deadline{};
  Duration next_deadline{};
  Duration suggested_lead{};
  ByteSpan payload;
};

struct SaveProgress {
  /// Every serial below this is saved, or is below the client's first_unsaved_serial.
  uint32_t saved_end = 0;
  /// The first serial that the mixer does not hold.
  uint32_t accepted_end = 0;
  /// Bit i: the mixer holds serial accepted_end + i.
  uint64_t accepted_mask = 0;
  /// The newest run of saved serials, which can lie past a backlog.
  uint32_t saved_run_end = 0;
  uint8_t saved_run_length = 0;
  /// A frame within the save window that this mixer will never save. Only its upload settles it.
  std::optional<uint32_t> refused_serial;
};

struct DownlinkPacket {
  void set_health(Health health) {
    health_rank = health.get_rank();
    has_lost_etcd = health.has_lost_etcd;
  }

  Epoch epoch = 0;
  HealthRank health_rank = HealthRank::kFull;
  bool has_lost_etcd = false;
  /// A member has reported an epoch of a placement that this mixer does not know.
  bool may_be_replaced = false;
  /// The mix thread cannot keep up with its rooms. As a standby, it is to be sent only probes.
  bool is_overloaded = false;
  /// From a standby: the mixes and `save_progress` are the primary's.
  bool is_relayed = false;
  uint32_t sequence = 0;
  /// The highest uplink counter received, and how long ago it arrived.
  uint32_t acknowledged_counter = 0;
  Duration hold_time{};
  /// The bytes of all uplink packets received, with kIpHeaderBytes each, modulo 2^16.
  uint16_t received_byte_count = 0;
  RoomTime room_time;
  SaveProgress save_progress;
  /// Present until the client echoes it from its new address.
  std::optional<uint64_t> path_token;
  ByteSpan announcements;
  /// Only on request, and never beside announcements, so no size bound includes it.
  std::optional<SeatLevels> seat_levels;
  uint8_t mix_count = 0;
  std::array<DownlinkMix, 2> mixes;
};

/// Reads the cleartext header, which is authentic only once the packet has been decrypted.
inline std::optional<MediaHeader> read_media_header(ByteSpan datagram) {
  MediaHeader header;
  if (datagram.size() <= sizeof header) return std::nullopt;
  std::memcpy(&header, &datagram[1], sizeof header);
  return header;
}

ByteSpan write_uplink(MediaHeader header, const UplinkPacket& packet, Cipher& cipher,
                      DatagramBuffer& buffer);
ByteSpan write_downlink(MediaHeader header, const DownlinkPacket& packet, Cipher& cipher,
                        DatagramBuffer& buffer);

/// Both return nothing if `datagram` is malformed or not authentic. Spans point into `buffer`.
std::optional<UplinkPacket> read_uplink(ByteSpan datagram, Cipher& cipher, DatagramBuffer& buffer);
std::optional<DownlinkPacket> read_downlink(ByteSpan datagram, Cipher& cipher,
                                            DatagramBuffer& buffer);

class CompactReader;
class CompactWriter;

/// The same without header and encryption. The readers return false for a malformed body.
void write_body(const UplinkPacket& packet, CompactWriter& writer);
void write_body(const DownlinkPacket& packet, CompactWriter& writer);
bool read_body(CompactReader& reader, UplinkPacket& packet);
bool read_body(CompactReader& reader, DownlinkPacket& packet);

/// Accepts each packet counter once, allowing reordering by up to 63 packets.
class ReplayWindow {
 public:
  bool accept_counter(uint32_t counter);
  [[nodiscard]] uint32_t get_highest_counter() const { return highest_counter_; }

 private:
  uint32_t highest_counter_ = 0;
  uint64_t seen_mask_ = 1;  ///< Bit i: highest_counter_ - i.
};

}  // namespace cuckoo::protocol
