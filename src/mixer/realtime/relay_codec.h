#pragma once

#include <variant>
#include <vector>

#include "base/ids.h"
#include "protocol/media_packets.h"

namespace cuckoo::mixer {

/// A packet between a primary and a member who is cut off from it, on its way through a standby.
struct RelayedPacket {
  uint32_t sender_id = 0;
  uint32_t receiver_id = 0;
  /// Rises with each packet of the sender.
  uint64_t counter = 0;
  RoomId room_id = 0;
  /// Names the member's run.
  uint32_t join_sequence = 0;
  /// False for an uplink that the standby received out of order.
  bool is_newest = true;
  std::variant<protocol::UplinkPacket, protocol::DownlinkPacket> body;
};

/// Encrypts and decrypts relayed packets under a key that only mixers have.
class RelayCodec {
 public:
  /// `first_counter` is random, so that a reused endpoint id does not repeat a nonce.
  RelayCodec(uint32_t own_id, std::span<const protocol::Key> secrets, uint64_t first_counter);

  /// Sets the sender and the counter. Leaves out announcements, and the frames that do not fit.
  ByteSpan write_packet(RelayedPacket packet, protocol::DatagramBuffer& buffer);
  /// Returns nothing unless `datagram` is authentic and for this thread. Spans point into `buffer`.
  std::optional<RelayedPacket> read_packet(ByteSpan datagram, protocol::DatagramBuffer& buffer);

 private:
  const uint32_t own_id_;
  /// The first encrypts; all decrypt.
  std::vector<protocol::PacketCipher> ciphers_;
  uint64_t counter_;
};

}  // namespace cuckoo::mixer
