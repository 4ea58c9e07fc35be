#pragma once

#include <gnutls/gnutls.h>
#include <ngtcp2/ngtcp2.h>
#include <ngtcp2/ngtcp2_crypto.h>

#include <deque>
#include <memory>

#include "base/datagram.h"
#include "base/time.h"

namespace cuckoo::platform {

inline constexpr size_t kConnectionIdBytes = 16;
/// Holds a datagram of kMaxDatagramBytes, and is what Chromium sends.
inline constexpr size_t kMaxQuicPacketBytes = 1250;

using ResetToken = std::array<uint8_t, NGTCP2_STATELESS_RESET_TOKENLEN>;

ngtcp2_cid create_connection_id();
inline ngtcp2_tstamp to_quic_time(Time time) { return time.time_since_epoch().count(); }

/// One QUIC connection with HTTP/3's ALPN, on ngtcp2 and GnuTLS. It has no socket and no timer.
class QuicConnection {
 public:
  QuicConnection() = default;
  QuicConnection(const QuicConnection&) = delete;
  QuicConnection& operator=(const QuicConnection&) = delete;
  virtual ~QuicConnection();

  /// Writes no response; write_packets() does. Returns 0, or ngtcp2's fatal error.
  int read_packet(Time now, const SocketAddress& source, ByteSpan packet);
  /// Handles the expired timers, and sends what is pending. Returns false if the connection ended.
  bool write_packets(Time now);
  /// When write_packets() is next due.
  [[nodiscard]] Time get_expiry();
  /// Sends `prefix` and `payload` as one datagram, or drops it if the congestion window is full.
  void send_datagram(Time now, uint8_t prefix, ByteSpan payload);
  /// Does nothing before the handshake has completed.
  void send_close(Time now);

 protected:
  using Credentials = std::shared_ptr<gnutls_certificate_credentials_st>;

  /// One of these must succeed before any other call. `initial` is the client's first packet, and
  /// `original_id` is set if that has returned a Retry's token.
  bool accept_client(Time now, const SocketAddress& client, const ngtcp2_pkt_hd& initial,
                     const ngtcp2_cid* original_id, Credentials credentials);
  bool connect_to_server(Time now, const SocketAddress& server, Credentials credentials);
  /// `bytes` must outlive the connection.
  void queue_stream_bytes(int64_t stream_id, ByteSpan bytes);
  [[nodiscard]] ngtcp2_conn* get_connection() const { return connection_; }
  [[nodiscard]] gnutls_session_t get_tls_session() const { return tls_session_; }

 private:
  virtual void send_packet(const SocketAddress& destination, ByteSpan packet) = 0;
  /// Returning false from either of these two makes read_packet() fail.
  virtual bool on_handshake_completed() = 0;
  virtual bool on_stream_bytes(int64_t stream_id, ByteSpan bytes, bool is_last) = 0;
  virtual void on_datagram(ByteSpan datagram) = 0;
  virtual ResetToken get_reset_token(const ngtcp2_cid& id) = 0;
  /// The peer can now, or can no longer, address its packets to `id`.
  virtual void on_connection_id(const ngtcp2_cid& /*id*/, bool /*is_active*/) {}

  static ngtcp2_callbacks make_callbacks();
  bool start_tls(bool is_server, Credentials credentials);
  /// Sends the packet that `write` produces. Returns its size, or ngtcp2's error.
  ngtcp2_ssize emit_packet(const auto& write);

  ngtcp2_conn* connection_ = nullptr;
  gnutls_session_t tls_session_ = nullptr;
  Credentials credentials_;
  ngtcp2_crypto_conn_ref reference_{};
  /// By stream id.
  std::deque<std::pair<int64_t, ByteSpan>> unsent_bytes_;
};

}  // namespace cuckoo::platform
