#include "mixer/realtime/member_link.h"

#include "protocol/wire.h"

namespace cuckoo::mixer {

MemberLink::MemberLink(uint32_t session_id, const protocol::Key& session_key,
                       const SocketAddress& address, const protocol::Key& path_token_key)
    : session_id_(session_id),
      address_(address),
      validated_address_(address),
      path_token_key_(path_token_key),
      cipher_(session_key) {}

std::optional<protocol::UplinkPacket> MemberLink::receive_uplink(Time arrival_time,
                                                                 const SocketAddress& source,
                                                                 uint32_t counter,
                                                                 ByteSpan datagram,
                                                                 protocol::DatagramBuffer& buffer) {
  auto packet = protocol::read_uplink(datagram, cipher_, buffer);
  if (!packet || !replay_window_.accept_counter(counter) ||
      !packet_limit_.try_consume(arrival_time)) {
    packet.reset();
    return packet;
  }
  received_byte_count_ += datagram.size() + protocol::kIpHeaderBytes;
  if (counter == get_highest_counter()) {
    newest_arrival_ = arrival_time;
    follow_address(source, datagram.size(), packet->path_token);
  }
  return packet;
}

void MemberLink::follow_address(const SocketAddress& source, size_t datagram_size,
                                std::optional<uint64_t> path_token) {
  if (source != address_) {
    address_ = source;
    unvalidated_byte_budget_ = 0;
    std::array<uint8_t, 32> block{};
    protocol::WireWriter(block).transfer(++address_change_count_);
    const ByteSpan encrypted = protocol::PacketCipher(path_token_key_)
                                   .encrypt(block, sizeof address_change_count_,
                                            sizeof address_change_count_ + sizeof path_token_);
    protocol::WireReader(encrypted.subspan(sizeof address_change_count_)).transfer(path_token_);
  }
  if (address_ == validated_address_) return;
  unvalidated_byte_budget_ += datagram_size;
  if (path_token == path_token_) validated_address_ = address_;
}

void MemberLink::send_downlink(Time now, protocol::DownlinkPacket& packet, DatagramSender& socket) {
  packet.acknowledged_counter = get_highest_counter();
  packet.hold_time = now - newest_arrival_;
  packet.received_byte_count = received_byte_count_;
  protocol::DatagramBuffer buffer;
  const auto write_packet = [&](std::optional<uint64_t> path_token) {
    packet.path_token = path_token;
    return protocol::write_downlink({session_id_, ++send_counter_}, packet, cipher_, buffer);
  };
  if (address_ == validated_address_) return socket.send_datagram(address_, write_packet({}));

  ByteSpan datagram = write_packet(path_token_);
  if (datagram.size() > unvalidated_byte_budget_) {
    // The previous address may still work. It must not learn the token.
    if (packet.mix_count > 0) socket.send_datagram(validated_address_, write_packet({}));
    packet.mix_count = 0;
    packet.announcements = {};
    datagram = write_packet(path_token_);
    if (datagram.size() > unvalidated_byte_budget_) return;
  }
  unvalidated_byte_budget_ -= datagram.size();
  socket.send_datagram(address_, datagram);
}

}  // namespace cuckoo::mixer
