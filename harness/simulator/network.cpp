#include "harness/simulator/network.h"

#include <algorithm>
#include <cmath>

namespace cuckoo::simulator {
namespace {
constexpr Duration kRetransmissionInterval = 200ms;
/// The receive buffer, which fills while a process is paused.
constexpr size_t kMaxQueuedDatagrams = 4096;
constexpr Duration kMinStall = 5ms;
constexpr uint16_t kPort = 7000;
constexpr uint8_t kFirstOctet = 10;
}  // namespace

Network::PartitionId Network::add_partition(HostSet sources, HostSet destinations,
                                            bool is_one_way) {
  partitions_[++partition_count_] = {std::move(sources), std::move(destinations), is_one_way};
  return partition_count_;
}

bool Network::can_reach(const Process& source, const Process& destination) const {
  return std::ranges::none_of(partitions_, [&](const auto& entry) {
    const Partition& partition = entry.second;
    const auto is_blocked = [&](const std::string& from, const std::string& to) {
      return partition.destinations.contains(to) && partition.sources.contains(from) && from != to;
    };
    return is_blocked(source.get_host(), destination.get_host()) ||
           (!partition.is_one_way && is_blocked(destination.get_host(), source.get_host()));
  });
}

std::map<std::string, Network::Traffic> Network::count_traffic() const {
  std::map<std::string, Traffic> hosts;
  for (const SocketSlot& slot : sockets_) {
    if (slot.socket != nullptr)
      hosts[slot.socket->process_.get_host()].sent_datagram_count += slot.sent_count;
  }
  for (const auto& [processes, connection] : connections_) {
    Traffic& traffic = hosts[connection.source->get_host()];
    traffic.sent_message_count += connection.sent_count;
    ++traffic.peer_count;
  }
  for (const auto& [host, byte_count] : call_byte_counts_) hosts[host].call_byte_count = byte_count;
  return hosts;
}

Time Network::find_release_time(const std::string& source_host,
                                const std::string& destination_host) {
  const Time now = world_.get_true_time();
  const auto [entry, is_new] = stalls_.try_emplace({source_host, destination_host});
  Stall& stall = entry->second;
  SeededRandom& random = stall.random;
  if (is_new) random = world_.create_random_stream("stall " + source_host + " " + destination_host);
  while (stall.end <= now) {
    const double interval_s =
        -to_seconds(stall_options_->mean_interval) * std::log(1 - random.draw_fraction());
    const double length_s = to_seconds(kMinStall) / std::sqrt(1 - random.draw_fraction());
    stall.start = stall.end + from_seconds(interval_s);
    stall.end = stall.start + std::min(stall_options_->max_length, from_seconds(length_s));
  }
  return stall.start <= now ? stall.end : now;
}

Time Network::draw_arrival_time(const Process& source, const Process& destination, Random& random) {
  Time release_time = world_.get_true_time();
  if (stall_options_) {
    const std::string& from = source.get_host();
    const std::string& to = destination.get_host();
    release_time = std::max(
        {find_release_time(from, from), find_release_time(from, to), find_release_time(to, to)});
  }
  if (!link_delays_.empty()) {
    const auto link = link_delays_.find({source.get_host(), destination.get_host()});
    if (link != link_delays_.end()) release_time += link->second;
  }
  return release_time + 50us + Duration(random.draw_index(200'000));
}

void Network::send_message(Process& source, Process& destination, std::function<void()> deliver) {
  if (!source.is_alive() || !destination.is_alive()) return;
  Connection& connection = connections_[{&source, &destination}];
  if (connection.sent_count++ == 0) {
    connection.random = world_.create_random_stream("connection " + source.get_host() + " " +
                                                    destination.get_host());
  }
  connection.source = &source;
  connection.destination = &destination;
  connection.held_messages.emplace_back(world_.get_true_time(), std::move(deliver));
  if (connection.held_messages.size() == 1) transmit_messages(connection);
}

void Network::transmit_messages(Connection& connection) {
  const Time now = world_.get_true_time();
  if (can_reach(*connection.source, *connection.destination)) {
    connection.last_delivery_time =
        std::max(connection.last_delivery_time,
                 draw_arrival_time(*connection.source, *connection.destination, connection.random));
    for (auto& [send_time, deliver] : connection.held_messages) {
      connection.destination->schedule_at_true_time(connection.last_delivery_time,
                                                    std::move(deliver));
    }
  } else if (now - connection.held_messages.front().first < kRetransmissionLimit) {
    connection.source->schedule_after(kRetransmissionInterval,
                                      [this, &connection] { transmit_messages(connection); });
    return;
  }
  connection.held_messages.clear();
}

void Network::send_datagram(const Socket& source, const SocketAddress& destination,
                            ByteSpan datagram) {
  CUCKOO_CHECK(datagram.size() <= kMaxDatagramBytes);
  ++sockets_[source.index_].sent_count;
  const uint32_t index = destination.ip[13] << 16 | destination.ip[14] << 8 | destination.ip[15];
  if (index >= sockets_.size()) return;
  SocketSlot& slot = sockets_[index];
  if (slot.socket == nullptr || slot.queued_count == kMaxQueuedDatagrams ||
      !can_reach(source.process_, slot.socket->process_)) {
    return;
  }
  ++slot.queued_count;
  const auto handle = datagrams_.store_datagram(source.get_address(), datagram);
  const Time arrival_time =
      draw_arrival_time(source.process_, slot.socket->process_, sockets_[source.index_].random);
  slot.socket->process_.schedule_at_true_time(arrival_time, [this, index, handle] {
    --sockets_[index].queued_count;
    datagrams_.consume_datagram(handle, [&](const SocketAddress& address, ByteSpan bytes) {
      const Socket* socket = sockets_[index].socket;
      if (socket != nullptr && socket->handler_) socket->handler_(address, bytes);
    });
  });
}

Socket::Socket(Network& network, Process& process, Handler handler)
    : network_(network),
      process_(process),
      handler_(std::move(handler)),
      index_(network.sockets_.size()) {
  network.sockets_.push_back(
      {this, network.world_.create_random_stream("socket " + process.get_host())});
}

Socket::~Socket() { network_.sockets_[index_].socket = nullptr; }

SocketAddress Socket::get_address() const {
  return {
      {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, kFirstOctet, static_cast<uint8_t>(index_ >> 16),
       static_cast<uint8_t>(index_ >> 8), static_cast<uint8_t>(index_)},
      kPort};
}

SimulatedTransport::SimulatedTransport(Network& network, Process& process)
    : network_(network), process_(process) {
  start_listening();
}

void SimulatedTransport::start_listening() {
  network_.listeners_[process_.get_host()] = {&process_, this};
}

Transport::Reply SimulatedTransport::call_method(const std::string& address,
                                                 const std::string& method, std::string request,
                                                 Duration timeout) {
  CUCKOO_CHECK(request.size() <= kMaxMessageBytes);
  const auto listener = network_.listeners_[address];
  return network_.call<std::string>(
      process_, listener.first, timeout,
      [server = listener.second, method, request = std::move(request),
       &client_byte_count = call_byte_count_]() mutable {
        const auto add_bytes = [&client_byte_count,
                                &server_byte_count = server->call_byte_count_](size_t size) {
          client_byte_count += size;
          server_byte_count += size;
        };
        add_bytes(request.size());
        const Promise<Result<std::string>> reply;
        server->dispatch_request(method, std::move(request))
            .then([add_bytes, reply](Result<std::string> response) {
              if (response) add_bytes(response->size());
              reply.resolve(std::move(response));
            });
        return reply.get_future();
      });
}

Transport::Reply SimulatedTransport::dispatch_request(const std::string& method,
                                                      std::string request) {
  const auto handler = handlers_.find(method);
  if (handler != handlers_.end()) return handler->second(std::move(request));
  return make_ready_future<Result<std::string>>(
      Error{ErrorCode::kUnavailable, "no handler for " + method});
}

}  // namespace cuckoo::simulator
