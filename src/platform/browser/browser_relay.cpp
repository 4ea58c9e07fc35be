#include "platform/browser/browser_relay.h"

#include <sys/prctl.h>
#include <sys/socket.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <csignal>
#include <fstream>
#include <list>

#include "base/check.h"
#include "base/log.h"
#include "platform/browser/relay_counters.h"
#include "platform/browser/reloading_tls_context.h"
#include "platform/browser/websocket_server.h"
#include "platform/browser/webtransport_server.h"
#include "platform/native_address.h"
#include "platform/sandbox/sandbox.h"
#include "platform/tcp.h"

namespace cuckoo::platform {
namespace {

class QuicListener final : public DatagramSender {
 public:
  QuicListener(EventLoop& loop, int descriptor, MediaRouter& router, HandshakePacer& pacer,
               const WebTransportSecrets& secrets)
      : socket_(loop.get_io_context(),
                get_bound_address(descriptor).is_ipv4() ? Udp::v4() : Udp::v6(), descriptor),
        server_(loop, *this, router, pacer, secrets) {
    // All browsers share the socket. The kernel limits this to net.core.rmem_max.
    constexpr int kReceiveBufferBytes = 4 << 20;
    socket_.set_option(Udp::socket::receive_buffer_size(kReceiveBufferBytes));
    socket_.non_blocking(true);
    loop.post_callback([this] { receive_next(); });
  }

  void send_datagram(const SocketAddress& destination, ByteSpan packet) override {
    boost::system::error_code ignored;
    socket_.send_to(boost::asio::buffer(packet.data(), packet.size()),
                    to_endpoint<Udp::endpoint>(destination), 0, ignored);
  }

  [[nodiscard]] size_t get_connection_count() const { return server_.get_connection_count(); }

 private:
  using Udp = boost::asio::ip::udp;

  void receive_next() {
    socket_.async_receive_from(boost::asio::buffer(buffer_), source_,
                               [this](const boost::system::error_code& error, size_t size) {
                                 if (error == boost::asio::error::operation_aborted) return;
                                 if (!error)
                                   server_.receive_packet(from_endpoint(source_),
                                                          {buffer_.data(), size});
                                 receive_next();
                               });
  }

  boost::asio::basic_datagram_socket<Udp, boost::asio::io_context::executor_type> socket_;
  Udp::endpoint source_;
  std::array<uint8_t, 1500> buffer_{};
  WebTransportServer server_;
};

protocol::Key copy_key(const std::string& bytes) {
  protocol::Key key{};
  CUCKOO_CHECK(bytes.size() == key.size());
  std::ranges::copy(bytes, key.begin());
  return key;
}

std::map<uint16_t, SocketAddress> parse_thread_addresses(const pb::RelaySettings& settings) {
  std::map<uint16_t, SocketAddress> threads;
  for (const auto& [port, address] : settings.thread_addresses())
    threads[port] = *parse_socket_address(address);
  return threads;
}

class BrowserRelay {
 public:
  BrowserRelay(const pb::RelaySettings& settings, RelayCounters& counters)
      : settings_(settings),
        counters_(counters),
        router_(std::bind_front(create_udp_socket, std::ref(loop_)),
                parse_thread_addresses(settings),
                [&counters] { ++counters.downlink_datagram_count; }) {}

  Status run_webtransport() {
    const protocol::Key reset_secret = copy_key(settings_.webtransport().reset_secret());
    for (const int descriptor : settings_.socket_descriptors()) {
      // With a common secret, one listener would reset the connections of the other.
      const protocol::Key listener_secret = protocol::compute_hmac(
          reset_secret, "cuckoo quic listener 1", {get_object_bytes(descriptor)});
      quic_listeners_.emplace_back(
          loop_, descriptor, router_, handshake_pacer_,
          WebTransportSecrets{copy_key(settings_.webtransport().certificate_seed()),
                              listener_secret});
    }
    // The first message starts the log's thread, which the sandbox would refuse.
    log_info("the WebTransport relay is process {}", getpid());
    if (Status status = enter_sandbox(SandboxProfile::kUdpRelay); !status) return status;
    return run_loop();
  }

  Status run_websocket() {
    if (!settings_.websocket().certificate_file().empty()) {
      tls_ = std::make_unique<ReloadingTlsContext>();
      receive_identities();
    }
    for (const int descriptor : settings_.socket_descriptors()) {
      websocket_listeners_.push_back(
          accept_tcp(loop_, descriptor, tls_ ? tls_->get_context() : nullptr,
                     std::bind_front(&WebSocketServer::serve_stream, &websocket_server_),
                     std::bind_front(&HandshakePacer::schedule_step, &handshake_pacer_)));
    }
    log_info("the WebSocket relay is process {}", getpid());
    if (Status status = enter_sandbox(SandboxProfile::kTcpRelay); !status) return status;
    return run_loop();
  }

 private:
  void receive_identities() {
    const int descriptor = settings_.websocket().identity_descriptor();
    for (ssize_t size = 0; (size = recv(descriptor, identity_buffer_.data(),
                                        identity_buffer_.size(), MSG_DONTWAIT)) > 0;) {
      const Status status =
          tls_->load_identity({identity_buffer_.data(), static_cast<size_t>(size)});
      if (!status) log_warning("keeping the previous certificate: {}", status.error().message);
    }
  }

  Status run_loop() {
    while (true) {
      if (tls_) receive_identities();
      size_t connection_count = websocket_server_.get_connection_count();
      for (const QuicListener& listener : quic_listeners_)
        connection_count += listener.get_connection_count();
      counters_.connection_count = connection_count;
      ++counters_.heartbeat_count;
      loop_.run_until_ready(loop_.sleep_for(kRelayHeartbeatInterval));
    }
  }

  const pb::RelaySettings& settings_;
  RelayCounters& counters_;
  EventLoop loop_;
  MediaRouter router_;
  HandshakePacer handshake_pacer_{loop_};
  WebSocketServer websocket_server_{loop_, router_};
  std::unique_ptr<ReloadingTlsContext> tls_;
  std::vector<char> identity_buffer_ = std::vector<char>(kMaxTlsIdentityBytes);
  std::vector<std::unique_ptr<Listener>> websocket_listeners_;
  std::list<QuicListener> quic_listeners_;
};

}  // namespace

Status run_browser_relay(const pb::RelaySettings& settings) {
  prctl(PR_SET_NAME, "cuckoo-relay");
  // systemd sends SIGTERM to all of a service's processes, and browsers sing on during the drain.
  for (const int signal_number : {SIGTERM, SIGPIPE})
    std::ignore = std::signal(signal_number, SIG_IGN);
  // When memory runs out, the kernel kills this process before the mixer.
  std::ofstream("/proc/self/oom_score_adj") << 1000;
  // A core dump at each abort would delay the restart and fill the disk.
  prctl(PR_SET_DUMPABLE, 0);
  const auto counters = map_relay_counters(FileDescriptor(settings.counters_descriptor()));
  if (!counters) return counters.error();
  BrowserRelay relay(settings, **counters);
  return settings.has_webtransport() ? relay.run_webtransport() : relay.run_websocket();
}

}  // namespace cuckoo::platform
