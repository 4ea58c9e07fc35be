#include "platform/browser/webtransport_server.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <openssl/x509.h>

#include <random>

#include "platform/browser/test_webtransport_network.h"
#include "protocol/packet_type.h"

namespace cuckoo::platform {
namespace {

using protocol::PacketType;

class WebTransportServerTest : public testing::Test {
 protected:
  WebTransportClient& add_client(uint8_t host = 1) {
    return network_.add_client(format_session_request("webtransport", kEchoTarget), host);
  }

  WebTransportClient& open_session() {
    WebTransportClient& client = add_client();
    network_.run_for(20ms);
    EXPECT_TRUE(client.is_accepted());
    return client;
  }

  /// Returns whether the mix thread's echo arrives.
  bool exchange_datagram(WebTransportClient& client, size_t size = 200,
                         PacketType type = PacketType::kUplink) {
    const std::string datagram(size, static_cast<char>(type));
    client.datagrams.clear();
    client.send_datagram(network_.now(), kSessionDatagramPrefix, as_byte_span(datagram));
    network_.run_for(20ms);
    return client.datagrams == std::vector{datagram};
  }

  WebTransportNetwork network_;
};

TEST_F(WebTransportServerTest, CarriesOnlyClientPacketsOfUpToTheLargestSize) {
  WebTransportClient& client = open_session();
  EXPECT_TRUE(exchange_datagram(client, 69, PacketType::kHello));
  EXPECT_TRUE(exchange_datagram(client, kMaxDatagramBytes));
  EXPECT_FALSE(exchange_datagram(client, kMaxDatagramBytes + 1));
  EXPECT_FALSE(exchange_datagram(client, 50, PacketType::kHeartbeat));
  EXPECT_FALSE(exchange_datagram(client, 0));
  EXPECT_TRUE(exchange_datagram(client, 1));
  EXPECT_EQ(network_.downlink_count, 3);
}

TEST_F(WebTransportServerTest, ResetsTheConnectionsOfItsPredecessor) {
  WebTransportClient& client = open_session();
  network_.restart_server();
  EXPECT_FALSE(exchange_datagram(client));
  EXPECT_TRUE(client.is_closed);
  EXPECT_TRUE(exchange_datagram(open_session()));
}

TEST_F(WebTransportServerTest, SendsOnePacketPerMix) {
  WebTransportClient& client = open_session();
  network_.run_for(100ms);
  network_.server_packet_count = 0;
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(exchange_datagram(client));
  EXPECT_LE(network_.server_packet_count, 110);
}

TEST_F(WebTransportServerTest, ClosesAConnectionWithAnyOtherRequest) {
  for (const std::string& request :
       {format_session_request("webtransport", "/v1/media/7501"),
        format_session_request("webtransport", "/v1/media/7500/"),
        format_session_request("websocket", kEchoTarget), std::string("\x01\x03\xFF\xFF\xFF"),
        std::string("\x01\x7F\xFF")}) {
    const WebTransportClient& client = network_.add_client(request);
    network_.run_for(30ms);
    EXPECT_TRUE(client.is_closed && !client.is_accepted()) << testing::PrintToString(request);
    EXPECT_EQ(network_.server->get_connection_count(), 0);
  }
}

TEST_F(WebTransportServerTest, ClosesAConnectionThatSendsATlsKeyUpdate) {
  WebTransportClient& client = open_session();
  client.send_tls_bytes(std::array<uint8_t, 5>{24, 0, 0, 1, 1});
  network_.run_for(20ms);
  EXPECT_TRUE(client.is_closed);
}

TEST_F(WebTransportServerTest, KeepsOnlyConnectionsThatAMixThreadAnswers) {
  WebTransportClient& member = open_session();
  WebTransportClient& stranger = open_session();
  for (Duration time{}; time < kBrowserAnswerTimeout; time += 40ms) {
    ASSERT_TRUE(exchange_datagram(member));
    if (!stranger.is_closed)
      exchange_datagram(stranger, 50, PacketType::kHeartbeat);
    else
      network_.run_for(20ms);
  }
  EXPECT_TRUE(stranger.is_closed);
  EXPECT_EQ(network_.server->get_connection_count(), 1);
}

TEST_F(WebTransportServerTest, ResumesAfterAnOutage) {
  WebTransportClient& client = open_session();
  network_.unreachable_host = 1;
  for (int i = 0; i < 50; ++i) exchange_datagram(client);
  network_.unreachable_host = 0;
  for (int i = 0; i < 50; ++i) exchange_datagram(client);
  EXPECT_TRUE(exchange_datagram(client));
}

TEST_F(WebTransportServerTest, FollowsAClientToANewAddress) {
  WebTransportClient& client = open_session();
  for (int generation = 1; generation <= 3; ++generation) {
    network_.nat_generation = generation;
    for (int i = 0; i < 10; ++i) exchange_datagram(client);
    EXPECT_TRUE(exchange_datagram(client)) << generation;
  }
}

TEST_F(WebTransportServerTest, FollowsAClientWhoseAddressChangesBackAndForth) {
  WebTransportClient& client = open_session();
  std::mt19937 random(280);
  for (int change_count = 0; change_count < 2000; ++change_count) {
    network_.nat_generation = random() % 3;
    client.send_datagram(network_.now(), kSessionDatagramPrefix, as_byte_span("#uplink"));
    network_.run_for((1 + random() % 4) * 1ms);
  }
  for (int i = 0; i < 100; ++i) exchange_datagram(client);
  EXPECT_TRUE(exchange_datagram(client));
}

TEST_F(WebTransportServerTest, ForgedHandshakesTakeLittleStateAndLockNobodyOut) {
  network_.unreachable_host = 2;
  for (int i = 0; i < 2 * HandshakeLimiter::kUnvalidatedBurst; ++i) add_client(2);
  network_.run_for(3ms);
  EXPECT_EQ(network_.server->get_connection_count(), HandshakeLimiter::kUnvalidatedBurst);
  EXPECT_TRUE(exchange_datagram(open_session()));
}

TEST_F(WebTransportServerTest, AHandshakeFloodTakesAQuarterOfTheTimeAndDelaysNoMember) {
  WebTransportClient& member = open_session();
  network_.cpu_time_per_packet = 1ms;
  network_.unreachable_host = 2;
  for (int i = 0; i < 100; ++i) add_client(2);
  const WebTransportClient& newcomer = add_client(3);
  EXPECT_TRUE(exchange_datagram(member));
  network_.run_for(60ms);
  // The member's mix and the newcomer's acceptance are not handshake packets.
  EXPECT_LE(network_.cpu_time, 80ms / 4 + 8ms);
  EXPECT_TRUE(newcomer.is_accepted());
}

TEST(HandshakePacerTest, BoundsTheWaitingStepsOfOneClientAndOfAll) {
  WebTransportNetwork network;
  const auto count_scheduled_steps = [&](uint8_t host) {
    SocketAddress address = *parse_socket_address("192.0.2.0:1");
    address.ip.back() = host;
    size_t count = 0;
    while (network.pacer.schedule_step(address, [&] { network.cpu_time += 2ms; })) ++count;
    return count;
  };
  // The first step runs at once.
  EXPECT_EQ(count_scheduled_steps(0), 1 + HandshakePacer::kMaxClientStepCount);
  size_t total_count = HandshakePacer::kMaxClientStepCount;
  for (uint8_t host = 1; host < 20; ++host) total_count += count_scheduled_steps(host);
  EXPECT_EQ(total_count, HandshakePacer::kMaxStepCount);
  network.run_for(800ms);
  EXPECT_EQ(network.cpu_time, 200ms);
}

TEST(HandshakeLimiterTest, OneAddressLeavesHandshakesForOthers) {
  HandshakeLimiter limiter;
  const Time now{1h};
  int admitted_count = 0;
  for (int i = 0; i < 1000; ++i) {
    const auto address = parse_socket_address(fmt::format("[2001:db8::{:x}]:{}", i, i));
    admitted_count += limiter.admit_validated(now, *address);
  }
  EXPECT_EQ(admitted_count, HandshakeLimiter::kClientBurst);
  for (int i = 0; i < 1000; ++i) {
    const auto address = parse_socket_address(fmt::format("[2001:db8:{:x}::]:1", i));
    admitted_count += limiter.admit_validated(now, *address);
  }
  EXPECT_EQ(admitted_count, 250);
}

TEST_F(WebTransportServerTest, RotatesItsCertificateWithoutClosingASession) {
  const std::vector<protocol::Key> published_hashes = list_certificate_hashes(
      {&WebTransportNetwork::kSecret, 1}, get_certificate_period(network_.wall_time));
  WebTransportClient& first = open_session();
  network_.wall_time += kCertificatePeriod;
  WebTransportClient& second = open_session();
  EXPECT_EQ(protocol::compute_sha256(first.get_certificate()), published_hashes[1]);
  EXPECT_EQ(protocol::compute_sha256(second.get_certificate()), published_hashes[2]);
  EXPECT_NE(published_hashes[1], published_hashes[2]);
  EXPECT_TRUE(exchange_datagram(first));
  EXPECT_TRUE(exchange_datagram(second));
}

TEST(RotatingCertificateTest, IsValidForUnder14DaysAroundItsPeriod) {
  const std::string der = derive_certificate({}, 5000).der;
  const uint8_t* bytes = as_byte_span(der).data();
  const std::shared_ptr<X509> certificate(d2i_X509(nullptr, &bytes, std::ssize(der)), X509_free);
  ASSERT_TRUE(certificate);
  EXPECT_EQ(X509_verify(certificate.get(), X509_get0_pubkey(certificate.get())), 1);
  EXPECT_EQ(ASN1_TIME_cmp_time_t(X509_get0_notBefore(certificate.get()), 19'996 * 86400), 0);
  EXPECT_EQ(ASN1_TIME_cmp_time_t(X509_get0_notAfter(certificate.get()), 20'008 * 86400), 0);
}

// Nodes of different releases, and with different libraries, must derive the same bytes.
TEST(RotatingCertificateTest, HasAFixedEncoding) {
  const protocol::Key hash =
      protocol::compute_sha256(as_byte_span(derive_certificate({}, 5000).der));
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(hash, "")),
            "9d2add6a97fb93e51347bea8d0023cf01fa872b75685408a6b7ad7f1e3afbde6");
  EXPECT_NE(derive_certificate({1}, 5000).der, derive_certificate({}, 5000).der);
}

}  // namespace
}  // namespace cuckoo::platform
