#include "mixer/realtime/relay_codec.h"

#include "protocol/compact_wire.h"

namespace cuckoo::mixer {
namespace {

/// The sender's id and counter, which follow the type byte and make the nonce.
constexpr size_t kRelayNonceBytes = 12;
/// What a relayed packet's header has beyond that of a media packet.
constexpr size_t kExtraHeaderBytes = 21;
/// A frame's flags, serial, tick, stamp and length. Clients allow kMaxFrameOverheadBytes, so the
/// frames of a valid packet fit.
constexpr size_t kMaxEncodedFrameOverheadBytes = 28;

void drop_excess_frames(protocol::UplinkPacket& packet) {
  size_t size = protocol::kMaxPacketOverheadBytes + kExtraHeaderBytes;
  for (uint8_t index = 0; index < packet.frame_count; ++index) {
    size += kMaxEncodedFrameOverheadBytes + packet.frames[index].payload.size();
    if (size > kMaxDatagramBytes) packet.frame_count = index;
  }
}

}  // namespace

RelayCodec::RelayCodec(uint32_t own_id, std::span<const protocol::Key> secrets,
                       uint64_t first_counter)
    : own_id_(own_id), counter_(first_counter / 2) {
  for (const protocol::Key& secret : secrets)
    ciphers_.emplace_back(protocol::compute_hmac(secret, "cuckoo relay 1"));
}

ByteSpan RelayCodec::write_packet(RelayedPacket packet, protocol::DatagramBuffer& buffer) {
  auto* uplink = std::get_if<protocol::UplinkPacket>(&packet.body);
  if (uplink != nullptr) drop_excess_frames(*uplink);
  protocol::CompactWriter writer(buffer);
  writer.transfer(protocol::PacketType::kRelay, own_id_, ++counter_, packet.receiver_id,
                  packet.room_id, packet.join_sequence);
  writer.transfer_flags(uplink != nullptr, packet.is_newest);
  std::visit(
      [&](auto& body) {
        body.announcements = {};
        protocol::write_body(body, writer);
      },
      packet.body);
  const ByteSpan encrypted = ciphers_.front().encrypt(
      std::span(buffer).subspan(1), kRelayNonceBytes, writer.get_written().size() - 1);
  return std::span(buffer).first(1 + encrypted.size());
}

std::optional<RelayedPacket> RelayCodec::read_packet(ByteSpan datagram,
                                                     protocol::DatagramBuffer& buffer) {
  if (protocol::get_packet_type(datagram) != protocol::PacketType::kRelay) return std::nullopt;
  std::optional<ByteSpan> plaintext;
  for (protocol::PacketCipher& cipher : ciphers_) {
    if (!plaintext) plaintext = cipher.decrypt(datagram.subspan(1), kRelayNonceBytes, buffer);
  }
  if (!plaintext) return std::nullopt;
  RelayedPacket packet;
  protocol::WireReader(datagram.subspan(1)).transfer(packet.sender_id, packet.counter);
  protocol::CompactReader reader(*plaintext);
  bool is_uplink = false;
  reader.transfer(packet.receiver_id, packet.room_id, packet.join_sequence);
  reader.transfer_flags(is_uplink, packet.is_newest);
  if (!is_uplink) packet.body.emplace<protocol::DownlinkPacket>();
  const auto read_body = [&](auto& body) { return protocol::read_body(reader, body); };
  if (!std::visit(read_body, packet.body) || packet.receiver_id != own_id_) return std::nullopt;
  return packet;
}

}  // namespace cuckoo::mixer
