#include "mixer/realtime/relay_codec.h"

#include <gtest/gtest.h>

#include "mixer/realtime/peer_table.h"

namespace cuckoo::mixer {
namespace {

class RelayCodecTest : public testing::Test, public DatagramSender {
 protected:
  void send_datagram(const SocketAddress& /*destination*/, ByteSpan /*datagram*/) override {}

  /// Every field has its longest encoding.
  ByteSpan write_uplink(uint8_t frame_count, size_t payload_size) {
    protocol::UplinkPacket uplink{.epoch = UINT64_MAX,
                                  .applied_sequence = UINT32_MAX,
                                  .settled_sequence = UINT32_MAX,
                                  .first_unsaved_serial = UINT32_MAX,
                                  .lead = 1h,
                                  .alarm_time = RoomTime::max(),
                                  .report = {{1h, 1h, INT32_MIN, UINT32_MAX}},
                                  .path_token = 1,
                                  .mix_byte_limit = UINT16_MAX,
                                  .announcements = payload,
                                  .frame_count = frame_count};
    uplink.frames.fill({.serial = INT32_MAX,
                        .tick = UINT32_MAX,
                        .stamp = {UINT32_MAX, UINT32_MAX, UINT32_MAX},
                        .payload = std::span(payload).first(payload_size)});
    return sender.write_packet({.receiver_id = 2, .room_id = 7, .body = uplink}, datagram_buffer);
  }

  const std::array<protocol::Key, 1> secrets{};
  const std::array<uint8_t, kMaxPayloadBytes> payload{};
  RelayCodec sender{1, secrets, 0};
  protocol::DatagramBuffer datagram_buffer{};
  protocol::DatagramBuffer body_buffer{};
};

TEST_F(RelayCodecTest, KeepsAllFramesOfAValidUplinkAndFitsAnyOther) {
  RelayCodec receiver(2, secrets, 0);
  for (uint8_t count = 0; count <= 5; ++count) {
    for (size_t size = 1; size <= kMaxPayloadBytes; ++size) {
      const auto packet = receiver.read_packet(write_uplink(count, size), body_buffer);
      ASSERT_TRUE(packet);
      if (protocol::kMaxPacketOverheadBytes + count * (size + protocol::kMaxFrameOverheadBytes) >
          kMaxDatagramBytes)
        continue;
      EXPECT_EQ(std::get<protocol::UplinkPacket>(packet->body).frame_count, count);
    }
  }
}

TEST_F(RelayCodecTest, RefusesAlteredMisdirectedAndRepeatedPackets) {
  PeerTable peers(2, secrets, 0, *this);
  const ByteSpan datagram = write_uplink(1, 10);
  EXPECT_FALSE(peers.receive_relayed_packet(datagram, body_buffer)) << "the sender is no peer";
  peers.acquire_peer(Time(), 1, {});
  EXPECT_FALSE(RelayCodec(3, secrets, 0).read_packet(datagram, body_buffer));
  for (size_t index = 0; index < datagram.size(); ++index) {
    EXPECT_FALSE(peers.receive_relayed_packet(datagram.first(index), body_buffer));
    datagram_buffer[index] ^= 1;
    EXPECT_FALSE(peers.receive_relayed_packet(datagram, body_buffer));
    datagram_buffer[index] ^= 1;
  }
  EXPECT_TRUE(peers.receive_relayed_packet(datagram, body_buffer));
  EXPECT_FALSE(peers.receive_relayed_packet(datagram, body_buffer));
}

}  // namespace
}  // namespace cuckoo::mixer
