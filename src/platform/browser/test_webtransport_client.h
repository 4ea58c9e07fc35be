#pragma once

#include <functional>
#include <vector>

#include "base/check.h"
#include "platform/browser/http3_codec.h"
#include "platform/browser/quic_connection.h"

// Test support.
namespace cuckoo::platform {

/// Returns a HEADERS frame. The lengths of `protocol` and `target` are below 50.
inline std::string format_session_request(std::string_view protocol, std::string_view target) {
  using namespace std::string_literals;
  // :method CONNECT and the name :path are in QPACK's static table.
  const std::string fields = "\x00\x00\xCF\x51"s + static_cast<char>(target.size()) +
                             std::string(target) + "\x27\x02:protocol" +
                             static_cast<char>(protocol.size()) + std::string(protocol);
  return "\x01\x40"s + static_cast<char>(fields.size()) + fields;
}

/// Sends `request` on the session's stream, and accepts any certificate.
class WebTransportClient final : public QuicConnection {
 public:
  WebTransportClient(Time now, const SocketAddress& server, std::string request,
                     std::function<void(ByteSpan)> packet_sink)
      : server_(server), request_(std::move(request)), packet_sink_(std::move(packet_sink)) {
    gnutls_certificate_credentials_t credentials = nullptr;
    CUCKOO_CHECK(gnutls_certificate_allocate_credentials(&credentials) == 0);
    CUCKOO_CHECK(
        connect_to_server(now, server, {credentials, gnutls_certificate_free_credentials}));
  }

  void receive_packet(Time now, ByteSpan packet) {
    is_closed = is_closed || read_packet(now, server_, packet) != 0;
  }
  void poll(Time now) { is_closed = is_closed || !write_packets(now); }

  /// Sends `bytes` as TLS messages after the handshake.
  void send_tls_bytes(ByteSpan bytes) {
    CUCKOO_CHECK(ngtcp2_conn_submit_crypto_data(get_connection(), NGTCP2_CRYPTO_LEVEL_APPLICATION,
                                                bytes.data(), bytes.size()) == 0);
  }

  [[nodiscard]] bool is_accepted() const {
    return response_ == as_string_view(get_session_acceptance());
  }
  [[nodiscard]] ByteSpan get_certificate() const {
    unsigned count = 0;
    const gnutls_datum_t* chain = gnutls_certificate_get_peers(get_tls_session(), &count);
    return count == 0 ? ByteSpan() : ByteSpan(chain->data, chain->size);
  }

  bool is_closed = false;
  /// Without their prefix.
  std::vector<std::string> datagrams;

 private:
  void send_packet(const SocketAddress& /*destination*/, ByteSpan packet) override {
    packet_sink_(packet);
  }
  bool on_handshake_completed() override {
    int64_t stream_id = 0;
    if (ngtcp2_conn_open_bidi_stream(get_connection(), &stream_id, nullptr) != 0) return false;
    if (!request_.empty()) queue_stream_bytes(stream_id, as_byte_span(request_));
    return true;
  }
  bool on_stream_bytes(int64_t stream_id, ByteSpan bytes, bool /*is_last*/) override {
    if (stream_id == kSessionStreamId) response_ += as_string_view(bytes);
    return true;
  }
  ResetToken get_reset_token(const ngtcp2_cid& /*id*/) override { return {}; }
  void on_datagram(ByteSpan datagram) override {
    datagrams.emplace_back(as_string_view(datagram.subspan(1)));
  }

  const SocketAddress server_;
  const std::string request_;
  std::function<void(ByteSpan)> packet_sink_;
  std::string response_;
};

}  // namespace cuckoo::platform
