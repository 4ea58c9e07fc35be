#include <gtest/gtest.h>

#include <set>

#include "base/random.h"
#include "mixer/realtime/member_link.h"
#include "mixer/realtime/payload_ring.h"

namespace cuckoo::mixer {
namespace {

TEST(SaveWindow, ReportsExactlyWhatIsAcceptedAndSaved) {
  SeededRandom random(1);
  SaveWindow window;
  std::set<uint32_t> accepted;
  std::set<uint32_t> saved;
  std::vector<uint32_t> pending;
  uint32_t saved_end = 0;
  for (int step = 0; step < 200000; ++step) {
    const uint32_t serial = saved_end + random.draw_index(random.draw_index(20) == 0 ? 4000 : 8);
    ASSERT_EQ(window.can_accept(serial),
              !accepted.contains(serial) && serial < saved_end + protocol::kSaveWindowFrames);
    if (window.can_accept(serial)) {
      window.mark_accepted(serial);
      accepted.insert(serial);
      pending.push_back(serial);
    } else if (!pending.empty()) {
      std::swap(pending[random.draw_index(pending.size())], pending.back());
      window.mark_saved(pending.back());
      saved.insert(pending.back());
      pending.pop_back();
    }
    while (saved.contains(saved_end)) ++saved_end;
    const protocol::SaveProgress progress = window.get_progress();
    ASSERT_EQ(progress.saved_end, saved_end);
    const uint32_t bit = random.draw_index(64);
    ASSERT_EQ((progress.accepted_mask >> bit & 1) != 0,
              accepted.contains(progress.accepted_end + bit));
  }
  EXPECT_GT(saved_end, 3 * protocol::kSaveWindowFrames);
}

TEST(PayloadRing, ReturnsEachPayloadIntactUntilItExpires) {
  constexpr size_t kCapacity = 2000;
  SeededRandom random(1);
  PayloadRing ring(kCapacity);
  std::vector<std::pair<PayloadRing::Reference, std::string>> appended;
  for (int step = 0; step < 500; ++step) {
    const std::string payload(1 + random.draw_index(kMaxPayloadBytes), static_cast<char>(step));
    appended.emplace(appended.begin(), ring.append_payload(as_byte_span(payload)), payload);
    size_t total_size = 0;
    for (const auto& [reference, expected] : appended) {
      total_size += expected.size();
      ASSERT_EQ(as_string_view(ring.get_payload(reference)),
                total_size <= kCapacity ? expected : "");
    }
  }
}

struct RecordingSocket final : DatagramSender {
  void send_datagram(const SocketAddress& destination, ByteSpan datagram) override {
    byte_counts[destination.port] += datagram.size();
    last_datagram.assign(datagram.begin(), datagram.end());
  }
  std::array<size_t, 3> byte_counts{};
  std::vector<uint8_t> last_datagram;
};

TEST(MemberLink, SendsANewAddressNoMoreThanItReceivedUntilTheTokenReturns) {
  const protocol::Key key{1};
  MemberLink link(7, key, {.port = 1}, protocol::Key{2});
  protocol::PacketCipher cipher(key);
  RecordingSocket socket;
  protocol::DatagramBuffer buffer;
  const auto receive_from_port = [&](uint16_t port, uint32_t counter, uint64_t path_token) {
    protocol::DatagramBuffer sent;
    const ByteSpan datagram =
        protocol::write_uplink({7, counter}, {.path_token = path_token}, cipher, sent);
    return link.receive_uplink(Time(), {.port = port}, counter, datagram, buffer) ? datagram.size()
                                                                                  : 0;
  };
  const auto send_downlinks = [&] {
    for (int count = 0; count < 100; ++count) {
      protocol::DownlinkPacket packet;
      link.send_downlink(Time(), packet, socket);
    }
  };
  const size_t received_bytes = receive_from_port(2, 1, 0);
  EXPECT_EQ(receive_from_port(0, 1, 0), 0) << "a replay must not move the session";
  send_downlinks();
  EXPECT_GT(socket.byte_counts[2], 0);
  EXPECT_LE(socket.byte_counts[2], received_bytes);

  receive_from_port(
      2, 2, protocol::read_downlink(socket.last_datagram, cipher, buffer)->path_token.value());
  send_downlinks();
  EXPECT_GT(socket.byte_counts[2], 10 * received_bytes);
  EXPECT_EQ(socket.byte_counts[0] + socket.byte_counts[1], 0);
}

TEST(MemberLink, SendsAMixThatExceedsTheBudgetToThePreviousAddressWithoutTheToken) {
  const protocol::Key key{1};
  MemberLink link(7, key, {.port = 1}, protocol::Key{2});
  protocol::PacketCipher cipher(key);
  protocol::DatagramBuffer sent;
  protocol::DatagramBuffer buffer;
  ASSERT_TRUE(link.receive_uplink(Time(), {.port = 2}, 1,
                                  protocol::write_uplink({7, 1}, {}, cipher, sent), buffer));
  const std::array<uint8_t, kNominalPayloadBytes> payload{};
  protocol::DownlinkPacket packet{.mix_count = 1, .mixes = {{{.payload = payload}}}};
  RecordingSocket socket;
  link.send_downlink(Time(), packet, socket);
  ASSERT_EQ(socket.byte_counts[1], socket.last_datagram.size());
  const auto received = protocol::read_downlink(socket.last_datagram, cipher, buffer);
  ASSERT_TRUE(received);
  EXPECT_EQ(received->mix_count, 1);
  EXPECT_FALSE(received->path_token);
}

}  // namespace
}  // namespace cuckoo::mixer
