#pragma once

#include <map>
#include <set>

#include "base/datagram.h"
#include "cluster/transport.h"
#include "harness/simulator/datagram_pool.h"
#include "harness/simulator/world.h"

namespace cuckoo::simulator {

class Socket;
class SimulatedTransport;

/// A data-centre network: 50 to 250 us one way, and no loss other than partitions.
class Network {
 public:
  using HostSet = std::set<std::string>;
  using PartitionId = size_t;
  /// How long a message is retransmitted into a partition before its connection gives up.
  static constexpr Duration kRetransmissionLimit = 10s;

  struct Traffic {
    uint64_t sent_datagram_count = 0;
    uint64_t sent_message_count = 0;
    /// Sent and received: the bodies of calls between nodes, and etcd's keys and values.
    uint64_t call_byte_count = 0;
    /// The processes to which a message was ever sent.
    size_t peer_count = 0;
  };

  struct StallOptions {
    Duration mean_interval{};
    Duration max_length{};
  };

  explicit Network(World& world) : world_(world) {}
  /// By host, since the start. Datagrams of closed sockets are left out.
  [[nodiscard]] std::map<std::string, Traffic> count_traffic() const;
  /// The counter behind Traffic::call_byte_count, which lives as long as the network.
  uint64_t& get_call_byte_count(const Process& process) {
    return call_byte_counts_[process.get_host()];
  }
  World& get_world() { return world_; }

  /// Blocks traffic between the two sets of hosts or, if `is_one_way`, only towards `destinations`.
  PartitionId add_partition(HostSet sources, HostSet destinations, bool is_one_way = false);
  void heal_partition(PartitionId partition_id) { partitions_.erase(partition_id); }
  [[nodiscard]] bool can_reach(const Process& source, const Process& destination) const;

  /// Adds `delay` to all traffic from `source_host` to `destination_host`.
  void set_link_delay(const std::string& source_host, const std::string& destination_host,
                      Duration delay) {
    link_delays_[{source_host, destination_host}] = delay;
  }

  /// From now on, all traffic of each host, and each direction between two hosts, is held at random
  /// times, as on overloaded machines. Lengths follow a Pareto law of shape 2 from 5 ms.
  void enable_stalls(StallOptions options) { stall_options_ = options; }

  /// Runs `deliver` in `destination`. Like TCP, it keeps the order between two processes and
  /// delivers late what a short partition held back.
  void send_message(Process& source, Process& destination, std::function<void()> deliver);

  /// A request-response exchange: `serve` runs in `server`. Fails with kUnavailable if `server` is
  /// null or has exited, and with kUnknownOutcome after `timeout`.
  template <typename T>
  Future<Result<T>> call(Process& client, Process* server, Duration timeout,
                         std::function<Future<Result<T>>()> serve) {
    // Only the client's timer owns the promise, so killing the client destroys its coroutines.
    const auto promise = std::make_shared<Promise<Result<T>>>();
    const bool is_refused =
        server == nullptr || (server->has_exited() && can_reach(client, *server));
    client.schedule_after(is_refused ? kRefusalDelay : timeout, [promise, is_refused] {
      promise->resolve(is_refused ? Error{ErrorCode::kUnavailable, "connection refused"}
                                  : Error{ErrorCode::kUnknownOutcome, "timed out"});
    });
    if (is_refused) return promise->get_future();
    const auto reply = [this, &client, server, weak = std::weak_ptr(promise)](Result<T> result) {
      send_message(*server, client, [weak, result = std::move(result)]() mutable {
        if (const auto waiting = weak.lock()) waiting->resolve(std::move(result));
      });
    };
    send_message(client, *server, [serve = std::move(serve), reply] { serve().then(reply); });
    return promise->get_future();
  }

 private:
  friend class Socket;
  friend class SimulatedTransport;
  /// A mean round trip.
  static constexpr Duration kRefusalDelay = 300us;

  struct Partition {
    HostSet sources;
    HostSet destinations;
    bool is_one_way = false;
  };
  struct Connection {
    Process* source = nullptr;
    Process* destination = nullptr;
    SeededRandom random{0};
    Time last_delivery_time;
    uint64_t sent_count = 0;
    std::deque<std::pair<Time, std::function<void()>>> held_messages;
  };
  struct SocketSlot {
    Socket* socket = nullptr;
    SeededRandom random{0};
    size_t queued_count = 0;
    uint64_t sent_count = 0;
  };

  /// The current or next stall of a host or path.
  struct Stall {
    SeededRandom random{0};
    Time start;
    Time end;
  };

  /// When traffic that is sent now gets past the stall of that path, which is advanced if it has
  /// ended.
  Time find_release_time(const std::string& source_host, const std::string& destination_host);
  Time draw_arrival_time(const Process& source, const Process& destination, Random& random);
  void transmit_messages(Connection& connection);
  void send_datagram(const Socket& source, const SocketAddress& destination, ByteSpan datagram);

  World& world_;
  std::map<PartitionId, Partition> partitions_;
  PartitionId partition_count_ = 0;
  std::map<std::pair<Process*, Process*>, Connection> connections_;
  /// By source and destination host.
  std::map<std::pair<std::string, std::string>, Duration> link_delays_;
  std::optional<StallOptions> stall_options_;
  /// By source and destination host. The stalls of a whole host have its name twice.
  std::map<std::pair<std::string, std::string>, Stall> stalls_;
  std::vector<SocketSlot> sockets_;
  /// By host.
  std::map<std::string, uint64_t> call_byte_counts_;
  DatagramPool datagrams_;
  std::map<std::string, std::pair<Process*, SimulatedTransport*>> listeners_;
};

/// A UDP socket with an address that no other socket has had.
class Socket final : public DatagramSender {
 public:
  using Handler = std::function<void(const SocketAddress& source, ByteSpan datagram)>;

  Socket(Network& network, Process& process, Handler handler = nullptr);
  ~Socket() override;
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;

  void set_handler(Handler handler) { handler_ = std::move(handler); }
  [[nodiscard]] SocketAddress get_address() const;
  void send_datagram(const SocketAddress& destination, ByteSpan datagram) override {
    network_.send_datagram(*this, destination, datagram);
  }

 private:
  friend class Network;
  Network& network_;
  Process& process_;
  Handler handler_;
  uint32_t index_;
};

/// Listens at the process's host name. Kill the process before destroying it.
class SimulatedTransport final : public Transport {
 public:
  SimulatedTransport(Network& network, Process& process);

  /// Takes the address back from a later process on the same host.
  void start_listening();

  Reply call_method(const std::string& address, const std::string& method, std::string request,
                    Duration timeout) override;
  void set_method_handler(const std::string& method, Handler handler) override {
    handlers_[method] = std::move(handler);
  }

 private:
  Reply dispatch_request(const std::string& method, std::string request);

  Network& network_;
  Process& process_;
  uint64_t& call_byte_count_ = network_.get_call_byte_count(process_);
  std::map<std::string, Handler> handlers_;
};

}  // namespace cuckoo::simulator
