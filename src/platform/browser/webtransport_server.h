#pragma once

#include "platform/browser/handshake_limiter.h"
#include "platform/browser/media_router.h"
#include "platform/browser/quic_connection.h"
#include "platform/browser/rotating_certificate.h"
#include "platform/server/handshake_pacer.h"

namespace cuckoo::platform {

struct WebTransportSecrets {
  protocol::Key certificate_seed;
  /// Only servers that replace each other on one socket may share it.
  protocol::Key reset_secret;
};

/// Serves one WebTransport session per QUIC connection, and carries its datagrams unchanged. A
/// connection keeps the certificate of its handshake. It must live as long as the loop runs.
class WebTransportServer {
 public:
  /// `socket` sends QUIC packets, which can exceed kMaxDatagramBytes.
  WebTransportServer(Scheduler& scheduler, DatagramSender& socket, MediaRouter& router,
                     HandshakePacer& pacer, const WebTransportSecrets& secrets);
  ~WebTransportServer();

  void receive_packet(const SocketAddress& source, ByteSpan packet);
  [[nodiscard]] size_t get_connection_count() const { return sessions_.size(); }

 private:
  class Session;

  /// Returns null if `id` is unknown.
  Session* find_session(ByteSpan id);
  /// Handles a packet with a long header, or one for an unknown connection.
  void receive_paced_packet(const SocketAddress& source, ByteSpan packet);
  void accept_connection(const SocketAddress& source, ByteSpan packet);
  /// Returns the destination id of the client's first packet if `initial` has a valid token.
  std::optional<ngtcp2_cid> verify_retry_token(const SocketAddress& source,
                                               const ngtcp2_pkt_hd& initial);
  void send_retry(const SocketAddress& source, const ngtcp2_pkt_hd& initial);
  /// Tells a client at once that its connection is gone (RFC 9000, section 10.3).
  void send_reset(const SocketAddress& source, ByteSpan connection_id, size_t packet_size);
  [[nodiscard]] ResetToken derive_reset_token(ByteSpan connection_id) const;
  const RotatingCertificate& get_current_certificate();
  /// Runs while there is a session.
  Detached poll_sessions();

  Scheduler& scheduler_;
  DatagramSender& socket_;
  MediaRouter& router_;
  HandshakePacer& pacer_;
  const WebTransportSecrets secrets_;
  const protocol::Key retry_secret_;
  RotatingCertificate certificate_;
  std::optional<int64_t> certificate_period_;
  HandshakeLimiter handshake_limiter_;
  std::map<std::string, Session*, std::less<>> sessions_by_connection_id_;
  std::vector<std::unique_ptr<Session>> sessions_;
  bool is_polling_ = false;
};

}  // namespace cuckoo::platform
