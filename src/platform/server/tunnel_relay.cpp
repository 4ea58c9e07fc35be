#include "platform/server/tunnel_relay.h"

#include <openssl/ssl.h>

#include "base/check.h"
#include "platform/server/certificate.h"
#include "platform/tunnel_stream.h"
#include "platform/udp_socket.h"
#include "protocol/packet_type.h"

namespace cuckoo::platform {
namespace {

/// Each takes two file descriptors.
constexpr size_t kMaxTunnelCount = 8192;
/// A mix thread answers only members, and each at least once a second.
constexpr Duration kTunnelAnswerTimeout = 5s;

TlsContext create_tunnel_tls_context() {
  const Identity identity = create_identity("Cuckoo Stage mixer", nullptr, {});
  TlsContext context = create_empty_tls_context();
  CUCKOO_CHECK(SSL_CTX_use_certificate(context.get(), identity.certificate.get()) == 1 &&
               SSL_CTX_use_PrivateKey(context.get(), identity.key.get()) == 1);
  SSL_CTX_set_num_tickets(context.get(), 0);
  return context;
}

}  // namespace

TunnelRelay::TunnelRelay() : tls_(create_tunnel_tls_context()), connections_(kMaxTunnelCount) {}

TunnelRelay::~TunnelRelay() { stop(); }

void TunnelRelay::stop() {
  if (!thread_.joinable()) return;
  loop_.stop();
  thread_.join();
}

Result<SocketAddress> TunnelRelay::listen(const SocketAddress& address) {
  Result<FileDescriptor> socket = bind_socket(IpProtocol::kTcp, address, !address.is_ipv4());
  if (!socket) return socket.error();
  listeners_.push_back(
      accept_tcp(loop_, socket->release(), tls_, std::bind_front(&TunnelRelay::serve_tunnel, this),
                 std::bind_front(&HandshakePacer::schedule_step, &handshake_pacer_)));
  return listeners_.back()->get_address();
}

void TunnelRelay::start(std::map<uint16_t, SocketAddress> threads) {
  threads_ = std::move(threads);
  thread_ = std::thread([this] { loop_.run(); });
}

Detached TunnelRelay::serve_tunnel(StreamPointer stream) {
  const ConnectionTable::ClientId client_id = get_client_id(stream->get_remote_address());
  if (!connections_.insert_stream(client_id, stream)) co_return stream->close();
  ++tunnel_count_;
  stream->set_deadline(loop_.now() + kTunnelAnswerTimeout);
  const auto tunnel = std::make_shared<TunnelStream>();
  std::optional<SocketAddress> thread_address;
  const auto socket = create_udp_socket(loop_, [&](const SocketAddress& source, ByteSpan datagram) {
    if (source != thread_address) return;
    stream->set_deadline(loop_.now() + kTunnelAnswerTimeout);
    ++downlink_datagram_count_;
    tunnel->send_datagram(datagram);
  });
  auto end = tunnel->run(stream, [&](ByteSpan datagram) {
    if (thread_address) {
      if (protocol::is_client_packet(datagram)) socket->send_datagram(*thread_address, datagram);
      return;
    }
    const auto thread =
        datagram.size() == 2 ? threads_.find(datagram[0] | datagram[1] << 8) : threads_.end();
    if (thread == threads_.end()) return tunnel->close();
    thread_address = thread->second;
  });
  co_await end;
  connections_.erase_stream(client_id, stream);
  --tunnel_count_;
}

}  // namespace cuckoo::platform
