#include "platform/browser/websocket_server.h"

#include <gmock/gmock.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>

#include <fstream>

#include "platform/browser/reloading_tls_context.h"
#include "platform/browser/test_echo_thread.h"
#include "platform/browser/websocket_codec.h"
#include "platform/server/certificate.h"
#include "platform/tcp.h"

namespace cuckoo::platform {
namespace {

using namespace std::string_literals;

/// With the key of RFC 6455's example.
std::string format_upgrade(std::string_view target) {
  return "GET " + std::string(target) +
         " HTTP/1.1\r\nUpgrade: WebSocket\r\nSec-WebSocket-Version: 13\r\n"
         "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n";
}

/// Masks `payload` with the bytes 1, 2, 3 and 4.
std::string format_client_frame(uint8_t first_byte, std::string payload) {
  std::string frame{static_cast<char>(first_byte), static_cast<char>(0x80 | payload.size())};
  if (payload.size() > 125) {
    frame = {frame[0], '\xFE', static_cast<char>(payload.size() >> 8),
             static_cast<char>(payload.size())};
  }
  for (size_t i = 0; i < payload.size(); ++i) payload[i] ^= static_cast<char>(i % 4 + 1);
  return frame + "\1\2\3\4" + payload;
}

TEST(WebSocketParserTest, JoinsFragmentsAroundAPingAtAnyInputBoundary) {
  const std::string long_part(kMaxDatagramBytes - 2, 'x');
  const std::string input = format_client_frame(0x02, "ab") + format_client_frame(0x89, "ping") +
                            format_client_frame(0x80, long_part) + format_client_frame(0x82, "");
  WebSocketParser parser;
  std::vector<std::string> messages;
  for (const char byte : input) {
    ASSERT_TRUE(parser.parse_input({&byte, 1}, [&](WebSocketOpcode /*opcode*/, ByteSpan payload) {
      messages.emplace_back(as_string_view(payload));
    }));
  }
  EXPECT_THAT(messages, testing::ElementsAre("ping", "ab" + long_part, ""));
}

TEST(WebSocketParserTest, RefusesWhatIsNotAShortBinaryMessage) {
  const std::string longest(kMaxDatagramBytes, 'x');
  for (const std::string& input :
       {format_client_frame(0x81, "text"), format_client_frame(0x88, ""),
        format_client_frame(0xC2, "compressed"), format_client_frame(0x80, "no start"),
        format_client_frame(0x82, longest + "x").substr(0, 8), "\x82\x08unmasked"s,
        "\x82\xFF\x01\x01\x01\x01"s, format_client_frame(0x09, "fragmented ping"),
        format_client_frame(0x02, longest) + format_client_frame(0x00, "x")}) {
    EXPECT_FALSE(WebSocketParser().parse_input(input, [](auto...) { ADD_FAILURE(); }))
        << testing::PrintToString(input.substr(0, 20));
  }
}

class ThreadedWebSocketServerTest : public testing::Test {
 protected:
  void listen(TlsContext tls) {
    listener_ = std::move(*listen_tcp(loop_, *parse_socket_address("127.0.0.1:0"), std::move(tls),
                                      std::bind_front(&WebSocketServer::serve_stream, &server_)));
  }

  Result<StreamPointer> connect(TlsContext tls = nullptr) {
    return loop_.run_until_ready(connector_->connect(
        format_socket_address(listener_->get_address()), std::move(tls), loop_.now() + 60s));
  }

  /// Returns at least `min_size` bytes of the response, unless the stream ends.
  std::string exchange_bytes(Stream& stream, std::string bytes, size_t min_size = 1) {
    std::ignore = loop_.run_until_ready(stream.write_all(std::move(bytes)));
    std::string response;
    while (response.size() < min_size) {
      const Result<std::string_view> part = loop_.run_until_ready(stream.read_some());
      if (!part || part->empty()) break;
      response += *part;
    }
    return response;
  }

  EventLoop loop_;

 private:
  std::shared_ptr<Connector> connector_ = create_tcp_connector(loop_);
  std::unique_ptr<MediaRouter> router_ = create_echo_router(loop_);
  WebSocketServer server_{loop_, *router_};
  std::unique_ptr<Listener> listener_;
};

TEST_F(ThreadedWebSocketServerTest, CarriesClientPacketsAndAnswersPings) {
  listen(nullptr);
  const StreamPointer stream = *connect();
  EXPECT_THAT(exchange_bytes(*stream, format_upgrade(kEchoTarget)),
              testing::HasSubstr("sec-websocket-accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n"));
  EXPECT_EQ(exchange_bytes(*stream, format_client_frame(0x89, "hi")), "\x8A\x02hi");
  const std::string uplink(300, '\x23');
  const std::string heartbeat(50, '\x15');
  EXPECT_EQ(
      exchange_bytes(*stream,
                     format_client_frame(0x82, heartbeat) + format_client_frame(0x82, uplink), 304),
      "\x82\x7E\x01\x2C" + uplink);
}

TEST_F(ThreadedWebSocketServerTest, RefusesOtherRequests) {
  listen(nullptr);
  EXPECT_THAT(exchange_bytes(**connect(), format_upgrade("/v1/media/7501")),
              testing::StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(exchange_bytes(**connect(), "GET /v1/media/7500 HTTP/1.1\r\n\r\n"),
              testing::StartsWith("HTTP/1.1 400"));
  EXPECT_EQ(exchange_bytes(**connect(), "\x16\x03\x01 not HTTP\r\n\r\n"), "");
}

/// Writes a self-signed certificate and its key to `path`.
void write_identity(const std::filesystem::path& path, const std::string& name) {
  const Identity identity =
      create_identity(name, nullptr, {{NID_subject_alt_name, "IP:127.0.0.1"}});
  const std::shared_ptr<BIO> file(BIO_new_file(path.c_str(), "w"), BIO_free);
  PEM_write_bio_X509(file.get(), identity.certificate.get());
  PEM_write_bio_PrivateKey(file.get(), identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
}

TEST(ThreadedHandshakeSchedulerTest, DecidesWhetherATlsHandshakeContinues) {
  const Identity identity = create_identity("server", nullptr, {});
  const TlsContext tls = create_empty_tls_context();
  ASSERT_EQ(SSL_CTX_use_cert_and_key(tls.get(), identity.certificate.get(), identity.key.get(),
                                     nullptr, 1),
            1);
  EventLoop loop;
  bool is_full = true;
  const auto listener = accept_tcp(
      loop, bind_socket(IpProtocol::kTcp, *parse_socket_address("127.0.0.1:0"), false)->release(),
      tls, [](const StreamPointer&) {},
      [&](const SocketAddress& /*client*/, std::function<void()> step) {
        if (!is_full) loop.schedule_after(1ms, std::move(step));
        return !is_full;
      });
  const auto connector = create_tcp_connector(loop);
  const auto connect = [&] {
    return loop.run_until_ready(connector->connect(format_socket_address(listener->get_address()),
                                                   create_empty_tls_context(), loop.now() + 60s));
  };
  EXPECT_FALSE(connect());
  is_full = false;
  EXPECT_TRUE(connect());
}

TEST_F(ThreadedWebSocketServerTest, PresentsARenewedCertificateAndKeepsOpenConnections) {
  const std::filesystem::path path =
      testing::TempDir() + "cuckoo-websocket-" + std::to_string(getpid()) + ".pem";
  write_identity(path, "first");
  const TlsContext first_client = *create_client_tls_context({.ca_file = path});
  const TlsFiles files{.certificate_file = path, .key_file = path};
  ReloadingTlsContext tls;
  ASSERT_TRUE(tls.load_identity(*read_tls_identity(files)));
  listen(tls.get_context());

  std::ofstream(path) << "being renewed";
  EXPECT_FALSE(read_tls_identity(files));
  EXPECT_FALSE(tls.load_identity("being renewed"));
  const Result<StreamPointer> stream = connect(first_client);
  ASSERT_TRUE(stream);

  write_identity(path, "second");
  const TlsContext second_client = *create_client_tls_context({.ca_file = path});
  EXPECT_THAT(exchange_bytes(**stream, format_upgrade(kEchoTarget)), testing::HasSubstr(" 101 "));
  ASSERT_TRUE(tls.load_identity(*read_tls_identity(files)));
  EXPECT_TRUE(connect(second_client));
  EXPECT_FALSE(connect(first_client));
  EXPECT_EQ(exchange_bytes(**stream, format_client_frame(0x89, "hi")), "\x8A\x02hi");
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace cuckoo::platform
