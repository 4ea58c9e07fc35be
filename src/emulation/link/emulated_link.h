#pragma once

#include <functional>
#include <set>

#include "base/path_sender.h"
#include "base/scheduler.h"
#include "base/working_set.h"
#include "emulation/link/bottleneck.h"
#include "emulation/link/packet_pool.h"

namespace cuckoo::emulation {

/// Sits between a client and its socket, and delays, drops and duplicates datagrams in both
/// directions. It must live for as long as `scheduler` runs.
class EmulatedLink final : public PathSender {
 public:
  using Receiver = std::function<void(const SocketAddress& source, ByteSpan datagram)>;
  /// Told of each datagram as it enters the link, before any delay.
  using Observer = std::function<void(const Transit& transit, ByteSpan datagram)>;

  EmulatedLink(Scheduler& scheduler, PathSender& socket, Receiver receiver, LinkProfile profile,
               uint64_t seed);
  /// Gives the uplink's timers to `scheduler`, whose clock must be that of the link's.
  void set_uplink_scheduler(Scheduler& scheduler) { uplink_scheduler_ = &scheduler; }

  /// Uplink: passes `datagram` to the socket after the link's delay.
  void send_on_path(const Path& path, ByteSpan datagram) override;
  /// Downlink: passes `datagram` to the receiver at `arrival_time` plus the link's delay.
  void receive_datagram(Time arrival_time, const Path& path, ByteSpan datagram);

  [[nodiscard]] const LinkProfile& get_profile() const { return profile_; }
  void set_profile(LinkProfile profile) { profile_ = std::move(profile); }
  void stall_until(Time end) {
    uplink_.stall_until(end);
    downlink_.stall_until(end);
  }
  /// From now on, nothing passes to or from that socket.
  void break_socket(uint64_t socket_id) { broken_socket_ids_.insert(socket_id); }
  /// The queues for profiles with `is_shared`. They must outlive the link.
  void set_shared_bottlenecks(BottleneckPair& bottlenecks) { shared_bottlenecks_ = &bottlenecks; }
  /// Queues other traffic than datagrams. Returns its delay, or nothing if the queue is full.
  std::optional<Duration> pass_bottleneck(Direction direction, Time entry_time, size_t byte_count);
  /// Describes the datagram that is being passed to the socket or the receiver.
  [[nodiscard]] const Transit& get_current_transit() const { return current_transit_; }
  void set_observer(Observer observer) { observer_ = std::move(observer); }
  /// Call before the first datagram. `pool` must outlive the link, and serve only its thread.
  void set_packet_pool(PacketPool& pool) { packet_pool_ = &pool; }
  /// Adds what a datagram touches when it leaves the uplink.
  void list_departure_working_set(WorkingSet& working_set) const {
    working_set.add_range(*this, receiver_);
  }

 private:
  using Packet = PacketPool::Packet;

  PacketOutcome draw_outcome(Direction direction, Time entry_time, const Path& path,
                             size_t datagram_size);
  [[nodiscard]] bool is_blocked(const Path& path, size_t datagram_size) const;
  /// Turns a loss into a retransmission, behind which later datagrams wait.
  void apply_tcp(Direction direction, Time entry_time, uint64_t socket_id, PacketOutcome& outcome);
  void deliver_packet(Packet& packet);
  void forward_datagram(Direction direction, Time entry_time, const Path& path, ByteSpan datagram);

  Scheduler& scheduler_;
  Scheduler* uplink_scheduler_ = &scheduler_;
  PathSender& socket_;
  PacketPool* packet_pool_ = &own_packet_pool_;
  Transit current_transit_;
  Receiver receiver_;
  Observer observer_;
  LinkProfile profile_;
  LinkModel uplink_;
  LinkModel downlink_;
  BottleneckPair own_bottlenecks_;
  BottleneckPair* shared_bottlenecks_ = &own_bottlenecks_;
  std::set<uint64_t> broken_socket_ids_;
  /// When each direction of each tunnel can next deliver.
  std::map<std::pair<uint64_t, Direction>, Time> tunnel_delivery_times_;
  uint64_t transit_count_ = 0;
  PacketPool own_packet_pool_;
};

}  // namespace cuckoo::emulation
