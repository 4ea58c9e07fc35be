#pragma once

#include "platform/browser/test_echo_thread.h"
#include "platform/browser/test_webtransport_client.h"
#include "platform/browser/webtransport_server.h"

// Test support.
namespace cuckoo::platform {

/// A WebTransportServer and its clients on a virtual clock, 1 ms apart.
class WebTransportNetwork final : public Scheduler, private DatagramSender {
 public:
  static constexpr protocol::Key kSecret{1, 2, 3};

  [[nodiscard]] Time now() const override { return now_; }
  [[nodiscard]] WallTime get_wall_time() const override { return wall_time; }
  void schedule_at(Time time, std::function<void()> callback) override {
    timers_.emplace(time, std::move(callback));
  }

  /// Clients with the same `host` share an IP address.
  WebTransportClient& add_client(std::string request, uint8_t host = 1) {
    SocketAddress address = *parse_socket_address("192.0.2.0:0");
    address.ip.back() = host;
    address.port = clients_.size();
    return clients_.emplace_back(
        now_, *parse_socket_address("192.0.2.255:443"), std::move(request),
        [this, address](ByteSpan packet) {
          schedule_after(1ms,
                         [this, address, bytes = std::string(as_string_view(packet))]() mutable {
                           address.ip[kNatByteIndex] = nat_generation;
                           server->receive_packet(address, as_byte_span(bytes));
                         });
        });
  }

  void run_for(Duration duration) {
    for (const Time end = now_ + duration; now_ < end; now_ += 1ms) {
      while (!timers_.empty() && timers_.begin()->first <= now_)
        timers_.extract(timers_.begin()).mapped()();
      for (WebTransportClient& client : clients_) {
        polled_client = &client;
        client.poll(now_);
      }
      polled_client = nullptr;
    }
  }

  /// Like the restart of a relay process.
  void restart_server() {
    timers_.clear();
    server = create_server();
  }

  WallTime wall_time{20'000 * 24h};
  /// The server's packets to this host are lost, as with a forged source address.
  uint8_t unreachable_host = 0;
  /// Set while run_for() lets a client write its packets.
  const WebTransportClient* polled_client = nullptr;
  /// A change gives every client a new address, and ends the previous one.
  uint8_t nat_generation = 0;
  size_t server_packet_count = 0;
  size_t downlink_count = 0;
  /// The pacer's clock advances by this for each packet of the server.
  Duration cpu_time_per_packet{};
  Duration cpu_time{};
  HandshakePacer pacer{*this, [this] { return cpu_time; }};
  std::unique_ptr<MediaRouter> router = create_echo_router(*this, [this] { ++downlink_count; });
  std::unique_ptr<WebTransportServer> server = create_server();

 private:
  static constexpr size_t kNatByteIndex = 14;

  std::unique_ptr<WebTransportServer> create_server() {
    return std::make_unique<WebTransportServer>(
        *this, static_cast<DatagramSender&>(*this), *router, pacer,
        WebTransportSecrets{.certificate_seed = derive_certificate_seed(kSecret),
                            .reset_secret = {4}});
  }

  void send_datagram(const SocketAddress& destination, ByteSpan packet) override {
    ++server_packet_count;
    cpu_time += cpu_time_per_packet;
    if (destination.ip.back() == unreachable_host || destination.port >= clients_.size() ||
        destination.ip[kNatByteIndex] != nat_generation)
      return;
    schedule_after(1ms, [this, destination, bytes = std::string(as_string_view(packet))] {
      clients_[destination.port].receive_packet(now_, as_byte_span(bytes));
    });
  }

  Time now_{1h};
  std::deque<WebTransportClient> clients_;
  std::multimap<Time, std::function<void()>> timers_;
};

}  // namespace cuckoo::platform
