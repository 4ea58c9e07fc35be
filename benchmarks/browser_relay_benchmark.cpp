// Measures the relay's CPU time per member and tick, for each transport. Members send one
// frame per tick, spread over the tick, and a stand-in for the mix thread answers each 10 ms later.
// Usage: browser_relay_benchmark [MEMBER_COUNT]

#include <fmt/core.h>
#include <openssl/pem.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <future>

#include "base/frame.h"
#include "platform/browser/relay_supervisor.h"
#include "platform/browser/test_webtransport_client.h"
#include "platform/client_sockets.h"
#include "platform/files.h"
#include "platform/native_address.h"
#include "platform/server/certificate.h"
#include "platform/server/scheduling.h"
#include "platform/server/tunnel_relay.h"
#include "protocol/crypto.h"
#include "protocol/packet_type.h"

namespace cuckoo::platform {
namespace {

using Udp = boost::asio::ip::udp;
/// Sends one frame of a member.
using FrameSender = std::function<void()>;

constexpr uint16_t kThreadPort = 7500;
constexpr const char* kTarget = "/v1/media/7500";
const SocketAddress kAnyPort = *parse_socket_address("127.0.0.1:0");
const std::string kFrame(220, static_cast<char>(protocol::PacketType::kUplink));

/// Unlike create_udp_socket(), it has a known address and receives packets of any size.
class BoundSocket {
 public:
  BoundSocket(EventLoop& loop, DatagramHandler handler)
      : socket_(loop.get_io_context(), to_endpoint<Udp::endpoint>(kAnyPort)),
        handler_(std::move(handler)) {
    receive_next();
  }
  [[nodiscard]] SocketAddress get_address() const {
    return from_endpoint(socket_.local_endpoint());
  }
  void send_packet(const SocketAddress& destination, ByteSpan packet) {
    socket_.send_to(boost::asio::buffer(packet.data(), packet.size()),
                    to_endpoint<Udp::endpoint>(destination));
  }

 private:
  void receive_next() {
    socket_.async_receive_from(boost::asio::buffer(buffer_), source_,
                               [this](const boost::system::error_code& error, size_t size) {
                                 if (error) return;
                                 handler_(from_endpoint(source_), {buffer_.data(), size});
                                 receive_next();
                               });
  }

  Udp::socket socket_;
  DatagramHandler handler_;
  Udp::endpoint source_;
  std::array<uint8_t, 1500> buffer_{};
};

struct WebTransportMember {
  WebTransportMember(EventLoop& loop, const SocketAddress& server)
      : socket(loop,
               [this, &loop](const SocketAddress& /*source*/, ByteSpan packet) {
                 client.receive_packet(loop.now(), packet);
                 client.datagrams.clear();
                 // Like Chromium, it sends its acknowledgements in packets of their own.
                 client.poll(loop.now());
               }),
        client(loop.now(), server, format_session_request("webtransport", kTarget),
               std::bind_front(&BoundSocket::send_packet, &socket, server)) {}

  BoundSocket socket;
  WebTransportClient client;
};

FrameSender connect_webtransport(EventLoop& loop, const SocketAddress& server) {
  return [&loop, member = std::make_shared<WebTransportMember>(loop, server)] {
    member->client.poll(loop.now());
    if (member->client.is_accepted())
      member->client.send_datagram(loop.now(), kSessionDatagramPrefix, as_byte_span(kFrame));
  };
}

Detached discard_input(StreamPointer stream) {
  for (bool is_open = true; is_open;) {
    const Result<std::string_view> bytes = co_await stream->read_some();
    is_open = bytes && !bytes->empty();
  }
}

FrameSender connect_websocket(EventLoop& loop, const SocketAddress& server) {
  const auto connector = create_tcp_connector(loop);
  const StreamPointer stream = *loop.run_until_ready(connector->connect(
      format_socket_address(server), create_empty_tls_context(), loop.now() + 10s));
  CUCKOO_CHECK(loop.run_until_ready(stream->write_all(
      fmt::format("GET {} HTTP/1.1\r\nupgrade: websocket\r\nsec-websocket-version: 13\r\n"
                  "sec-websocket-key: {}\r\n\r\n",
                  kTarget, std::string(24, 'A')))));
  CUCKOO_CHECK(loop.run_until_ready(stream->read_some()));
  discard_input(stream);
  const std::string header{'\x82', '\xFE', 0, static_cast<char>(kFrame.size()), 0, 0, 0, 0};
  return [stream, message = header + kFrame] { stream->write_all(message); };
}

FrameSender connect_tunnel(EventLoop& loop, const SocketAddress& server) {
  const std::shared_ptr sockets = create_client_sockets(loop, [](auto&&...) {});
  return [=] { sockets->send_on_path({{.port = kThreadPort}, server}, as_byte_span(kFrame)); };
}

Detached send_frames(EventLoop& loop, FrameSender send_frame, Time time) {
  for (;; time += kFrameDuration) {
    co_await loop.sleep_for(time - loop.now());
    send_frame();
  }
}

/// Returns a private file with a self-signed certificate and its key.
std::filesystem::path write_identity_file() {
  const Identity identity = create_identity("benchmark", nullptr, {});
  const std::shared_ptr<BIO> text(BIO_new(BIO_s_mem()), BIO_free);
  PEM_write_bio_X509(text.get(), identity.certificate.get());
  PEM_write_bio_PrivateKey(text.get(), identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  char* bytes = nullptr;
  const size_t size = BIO_get_mem_data(text.get(), &bytes);
  auto path = std::filesystem::temp_directory_path() / fmt::format("cuckoo-{}.pem", getpid());
  CUCKOO_CHECK(write_private_file(path, {bytes, size}));
  return path;
}

/// Without a transport in `settings`, measures the tunnel.
void measure_transport(std::string_view name, decltype(connect_tunnel) connect,
                       pb::RelaySettings settings, int member_count) {
  constexpr Duration kMeasuredDuration = 5s;
  EventLoop loop;
  BoundSocket mix_thread(loop, [&](const SocketAddress& source, ByteSpan /*datagram*/) {
    loop.schedule_after(10ms,
                        [&, source] { mix_thread.send_packet(source, as_byte_span(kFrame)); });
  });
  TunnelRelay tunnels;
  SocketAddress server = *tunnels.listen(kAnyPort);
  tunnels.start({{kThreadPort, mix_thread.get_address()}});
  std::unique_ptr<RelaySupervisor> relay;
  if (connect != connect_tunnel) {
    std::vector<FileDescriptor> sockets;
    sockets.push_back(std::move(*bind_socket(
        settings.has_websocket() ? IpProtocol::kTcp : IpProtocol::kUdp, kAnyPort, false)));
    server = get_bound_address(sockets.front().get());
    (*settings.mutable_thread_addresses())[kThreadPort] =
        format_socket_address(mix_thread.get_address());
    settings.set_log_format("text");
    relay = std::move(*RelaySupervisor::start(
        {get_program_path().parent_path() / "cuckoo", "relay"}, settings, std::move(sockets)));
  }
  for (int index = 0; index < member_count; ++index) {
    // This rate is below the relay's limit on handshakes.
    loop.run_until_ready(loop.sleep_for(kFrameDuration + kFrameDuration / member_count));
    send_frames(loop, connect(loop, server), loop.now());
  }
  const auto read_counters = [&]() -> std::pair<Duration, uint64_t> {
    if (relay) {
      return {measure_process_usage(relay->get_pid()).cpu_time,
              relay->get_counters().downlink_datagram_count};
    }
    std::promise<Duration> cpu_time;
    tunnels.get_loop().post_callback([&] { cpu_time.set_value(read_cpu_time()); });
    return {cpu_time.get_future().get(), tunnels.get_downlink_datagram_count()};
  };
  const auto [start_time, start_count] = read_counters();
  loop.run_until_ready(loop.sleep_for(kMeasuredDuration));
  const auto [end_time, end_count] = read_counters();
  const auto mix_count = static_cast<double>(end_count - start_count);
  fmt::print("{}: {:.1f} us per mix, {:.0f} members\n", name,
             to_seconds(end_time - start_time) * 1e6 / mix_count,
             mix_count / (kMeasuredDuration / kFrameDuration));
}

}  // namespace
}  // namespace cuckoo::platform

int main(int argument_count, char** arguments) {
  using namespace cuckoo::platform;
  const int member_count = argument_count > 1 ? std::stoi(arguments[1]) : 200;
  raise_open_file_limit();
  cuckoo::pb::RelaySettings settings;
  measure_transport("tunnel", connect_tunnel, settings, member_count);
  const std::string key(sizeof(cuckoo::protocol::Key), 'k');
  settings.mutable_webtransport()->set_certificate_seed(key);
  settings.mutable_webtransport()->set_reset_secret(key);
  measure_transport("webtransport", connect_webtransport, settings, member_count);
  const std::filesystem::path identity_file = write_identity_file();
  settings.mutable_websocket()->set_certificate_file(identity_file);
  settings.mutable_websocket()->set_key_file(identity_file);
  measure_transport("websocket", connect_websocket, settings, member_count);
  std::filesystem::remove(identity_file);
}
