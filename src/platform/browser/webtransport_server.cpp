#include "platform/browser/webtransport_server.h"

#include <set>

#include "platform/browser/http3_codec.h"
#include "platform/native_address.h"

namespace cuckoo::platform {
namespace {

/// Each takes one file descriptor. The handshake limits keep non-members to a sixth of these.
constexpr size_t kMaxSessionCount = 8192;
constexpr Duration kSessionPollInterval = 10ms;
/// Lets the next mix carry an acknowledgement, which halves the packets that are sent.
constexpr Duration kAcknowledgementDelay = 22ms;
constexpr Duration kRetryTokenLifetime = 5s;
/// A member's browser sends about 150 packets a second at most.
constexpr double kMaxPacketsPerSecond = 1000;
constexpr double kMaxPacketBurst = 500;

std::optional<ByteSpan> parse_destination_id(ByteSpan packet) {
  ngtcp2_version_cid header;
  if (packet.empty() ||
      ngtcp2_pkt_decode_version_cid(&header, packet.data(), packet.size(), kConnectionIdBytes) != 0)
    return std::nullopt;
  return ByteSpan(header.dcid, header.dcidlen);
}

bool has_long_header(ByteSpan packet) { return (packet.front() & 0x80) != 0; }

}  // namespace

class WebTransportServer::Session final : public QuicConnection {
 public:
  explicit Session(WebTransportServer& server)
      : server_(server), answer_deadline_(server.scheduler_.now() + kBrowserAnswerTimeout) {}

  ~Session() override { remove_connection_ids(); }

  using QuicConnection::accept_client;

  /// Returns ngtcp2's error, after which the session has ended.
  int receive_packet(Time now, const SocketAddress& source, ByteSpan packet) {
    if (!packet_limit_.try_consume(now)) return 0;
    const bool was_open = route_.has_value();
    if (const int error = read_packet(now, source, packet); error != 0) {
      end_session(now, error != NGTCP2_ERR_RETRY && error != NGTCP2_ERR_DROP_CONN);
      return error;
    }
    if (was_open) {
      due_time_ = std::min(due_time_, now + kAcknowledgementDelay);
    } else {
      flush_packets(now);
    }
    return 0;
  }

  /// Returns false once the session has ended.
  bool poll(Time now) {
    if (!has_ended_ && now >= answer_deadline_) end_session(now, true);
    if (!has_ended_ && now >= due_time_) flush_packets(now);
    return !has_ended_;
  }

 private:
  void flush_packets(Time now) {
    if (!write_packets(now)) return end_session(now, true);
    due_time_ = get_expiry();
  }

  void end_session(Time now, bool sends_close) {
    if (sends_close) send_close(now);
    has_ended_ = true;
    route_.reset();
    remove_connection_ids();
  }

  void remove_connection_ids() {
    for (const std::string& id : std::exchange(connection_ids_, {}))
      server_.sessions_by_connection_id_.erase(id);
  }

  void send_downlink(ByteSpan datagram) {
    const Time now = server_.scheduler_.now();
    answer_deadline_ = now + kBrowserAnswerTimeout;
    send_datagram(now, kSessionDatagramPrefix, datagram);
    due_time_ = get_expiry();
  }

  void send_packet(const SocketAddress& destination, ByteSpan packet) override {
    server_.socket_.send_datagram(destination, packet);
  }

  bool on_handshake_completed() override {
    int64_t stream_id = 0;
    if (ngtcp2_conn_open_uni_stream(get_connection(), &stream_id, nullptr) != 0) return false;
    queue_stream_bytes(stream_id, get_server_control_stream());
    return true;
  }

  /// The client's settings and its capsules change nothing, and are ignored.
  bool on_stream_bytes(int64_t stream_id, ByteSpan bytes, bool is_last) override {
    if (stream_id != kSessionStreamId) return true;
    if (is_last || route_) return !is_last;
    request_bytes_ += as_string_view(bytes);
    const auto target = parse_session_request(as_byte_span(request_bytes_));
    if (!target || !*target) return static_cast<bool>(target);
    request_bytes_ = std::string();
    route_ = server_.router_.open_route(**target, std::bind_front(&Session::send_downlink, this));
    if (route_) queue_stream_bytes(stream_id, get_session_acceptance());
    return route_.has_value();
  }

  void on_datagram(ByteSpan datagram) override {
    if (route_ && !datagram.empty() && datagram.front() == kSessionDatagramPrefix)
      route_->send_uplink(datagram.subspan(1));
  }

  ResetToken get_reset_token(const ngtcp2_cid& id) override {
    return server_.derive_reset_token({id.data, id.datalen});
  }

  void on_connection_id(const ngtcp2_cid& id, bool is_active) override {
    const std::string key(as_string_view({id.data, id.datalen}));
    if (!is_active) {
      if (connection_ids_.erase(key) != 0) server_.sessions_by_connection_id_.erase(key);
    } else if (server_.sessions_by_connection_id_.emplace(key, this).second) {
      connection_ids_.insert(key);
    }
  }

  WebTransportServer& server_;
  Time answer_deadline_;
  Time due_time_ = Time::max();
  bool has_ended_ = false;
  TokenBucket packet_limit_{kMaxPacketsPerSecond, kMaxPacketBurst};
  std::string request_bytes_;
  std::optional<MediaRoute> route_;
  std::set<std::string> connection_ids_;
};

WebTransportServer::WebTransportServer(Scheduler& scheduler, DatagramSender& socket,
                                       MediaRouter& router, HandshakePacer& pacer,
                                       const WebTransportSecrets& secrets)
    : scheduler_(scheduler),
      socket_(socket),
      router_(router),
      pacer_(pacer),
      secrets_(secrets),
      retry_secret_(create_random_key()) {}

WebTransportServer::~WebTransportServer() = default;

WebTransportServer::Session* WebTransportServer::find_session(ByteSpan id) {
  const auto entry = sessions_by_connection_id_.find(as_string_view(id));
  return entry == sessions_by_connection_id_.end() ? nullptr : entry->second;
}

void WebTransportServer::receive_packet(const SocketAddress& source, ByteSpan packet) {
  const std::optional<ByteSpan> id = parse_destination_id(packet);
  if (!id) return;
  if (Session* session = find_session(*id); session != nullptr && !has_long_header(packet)) {
    session->receive_packet(scheduler_.now(), source, packet);
    return;
  }
  pacer_.schedule_step(source, [this, source, bytes = std::string(as_string_view(packet))] {
    receive_paced_packet(source, as_byte_span(bytes));
  });
}

void WebTransportServer::receive_paced_packet(const SocketAddress& source, ByteSpan packet) {
  const ByteSpan id = *parse_destination_id(packet);
  if (Session* session = find_session(id)) {
    session->receive_packet(scheduler_.now(), source, packet);
  } else if (has_long_header(packet)) {
    accept_connection(source, packet);
  } else {
    send_reset(source, id, packet.size());
  }
}

ResetToken WebTransportServer::derive_reset_token(ByteSpan connection_id) const {
  const protocol::Key hash =
      protocol::compute_hmac(secrets_.reset_secret, "cuckoo quic reset 1", {connection_id});
  ResetToken token;
  std::copy_n(hash.begin(), token.size(), token.begin());
  return token;
}

void WebTransportServer::send_reset(const SocketAddress& source, ByteSpan connection_id,
                                    size_t packet_size) {
  // It is shorter than its cause, so it amplifies nothing, and two servers cannot loop.
  std::array<uint8_t, 43> packet;
  const protocol::Key padding = create_random_key();
  const ngtcp2_ssize size = ngtcp2_pkt_write_stateless_reset(
      packet.data(), std::min(packet.size(), packet_size - 1),
      derive_reset_token(connection_id).data(), padding.data(), padding.size());
  if (size > 0) socket_.send_datagram(source, std::span(packet).first(size));
}

void WebTransportServer::accept_connection(const SocketAddress& source, ByteSpan packet) {
  ngtcp2_pkt_hd initial;
  if (ngtcp2_accept(&initial, packet.data(), packet.size()) != 0 ||
      initial.version != NGTCP2_PROTO_VER_V1 || sessions_.size() >= kMaxSessionCount)
    return;
  const Time now = scheduler_.now();
  const std::optional<ngtcp2_cid> original_id = verify_retry_token(source, initial);
  if (!original_id && !handshake_limiter_.admit_unvalidated(now))
    return send_retry(source, initial);
  if (original_id && !handshake_limiter_.admit_validated(now, source)) return;

  auto session = std::make_unique<Session>(*this);
  if (!session->accept_client(now, source, initial, original_id ? &*original_id : nullptr,
                              get_current_certificate().credentials))
    return;
  const int error = session->receive_packet(now, source, packet);
  // The start of the ClientHello was lost, and ngtcp2 buffers the rest only for a valid address.
  if (error == NGTCP2_ERR_RETRY && !original_id) send_retry(source, initial);
  if (error != 0) return;
  sessions_.push_back(std::move(session));
  if (!is_polling_) poll_sessions();
}

std::optional<ngtcp2_cid> WebTransportServer::verify_retry_token(const SocketAddress& source,
                                                                 const ngtcp2_pkt_hd& initial) {
  const NativeAddress address = to_native_address(source);
  ngtcp2_cid original_id;
  if (initial.token.len == 0 ||
      ngtcp2_crypto_verify_retry_token(
          &original_id, initial.token.base, initial.token.len, retry_secret_.data(),
          retry_secret_.size(), initial.version, &address.generic, address.get_size(),
          &initial.dcid, kRetryTokenLifetime.count(), to_quic_time(scheduler_.now())) != 0)
    return std::nullopt;
  return original_id;
}

void WebTransportServer::send_retry(const SocketAddress& source, const ngtcp2_pkt_hd& initial) {
  const NativeAddress address = to_native_address(source);
  const ngtcp2_cid id = create_connection_id();
  std::array<uint8_t, NGTCP2_CRYPTO_MAX_RETRY_TOKENLEN> token;
  const ngtcp2_ssize token_size = ngtcp2_crypto_generate_retry_token(
      token.data(), retry_secret_.data(), retry_secret_.size(), initial.version, &address.generic,
      address.get_size(), &id, &initial.dcid, to_quic_time(scheduler_.now()));
  if (token_size < 0) return;
  std::array<uint8_t, kMaxQuicPacketBytes> packet;
  const ngtcp2_ssize size =
      ngtcp2_crypto_write_retry(packet.data(), packet.size(), initial.version, &initial.scid, &id,
                                &initial.dcid, token.data(), token_size);
  if (size > 0) socket_.send_datagram(source, std::span(packet).first(size));
}

const RotatingCertificate& WebTransportServer::get_current_certificate() {
  const int64_t period = get_certificate_period(scheduler_.get_wall_time());
  if (std::exchange(certificate_period_, period) != period)
    certificate_ = derive_certificate(secrets_.certificate_seed, period);
  return certificate_;
}

Detached WebTransportServer::poll_sessions() {
  is_polling_ = true;
  while (!sessions_.empty()) {
    co_await scheduler_.sleep_for(kSessionPollInterval);
    const Time now = scheduler_.now();
    std::erase_if(sessions_, [now](const auto& session) { return !session->poll(now); });
  }
  is_polling_ = false;
}

}  // namespace cuckoo::platform
