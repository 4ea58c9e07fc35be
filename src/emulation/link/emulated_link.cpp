#include "emulation/link/emulated_link.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/frame.h"

namespace cuckoo::emulation {
namespace {
constexpr size_t kUdpHeaderBytes = 28;
}

EmulatedLink::EmulatedLink(Scheduler& scheduler, DatagramSender& socket, Receiver receiver,
                           LinkProfile profile, uint64_t seed)
    : scheduler_(scheduler),
      socket_(socket),
      receiver_(std::move(receiver)),
      profile_(std::move(profile)),
      uplink_(Direction::kUplink, seed),
      downlink_(Direction::kDownlink, seed) {}

void EmulatedLink::send_datagram(const SocketAddress& destination, ByteSpan datagram) {
  forward_datagram(Direction::kUplink, scheduler_.now(), destination, datagram);
}

void EmulatedLink::receive_datagram(Time arrival_time, const SocketAddress& source,
                                    ByteSpan datagram) {
  forward_datagram(Direction::kDownlink, arrival_time, source, datagram);
}

std::optional<Duration> EmulatedLink::pass_bottleneck(Direction direction, Time entry_time,
                                                      size_t byte_count) {
  const bool is_uplink = direction == Direction::kUplink;
  const double kbit_s = is_uplink ? profile_.uplink_kbit_s : profile_.downlink_kbit_s;
  if (kbit_s == 0) return Duration();
  BottleneckPair& bottlenecks = profile_.is_shared ? *shared_bottlenecks_ : own_bottlenecks_;
  Bottleneck& bottleneck = is_uplink ? bottlenecks.uplink : bottlenecks.downlink;
  const Duration stall = uplink_.get_remaining_stall(profile_, entry_time);
  bottleneck.stall_until(entry_time, entry_time + stall);
  const auto delay =
      bottleneck.enqueue_packet(entry_time, byte_count, kbit_s, profile_.queue_bytes);
  // The link model adds the stall.
  return delay ? std::optional(*delay - stall) : std::nullopt;
}

PacketOutcome EmulatedLink::draw_outcome(Direction direction, Time entry_time,
                                         size_t datagram_size) {
  LinkModel& model = direction == Direction::kUplink ? uplink_ : downlink_;
  PacketOutcome outcome = model.draw_outcome(profile_, entry_time);
  const auto queue_delay = pass_bottleneck(direction, entry_time, datagram_size + kUdpHeaderBytes);
  outcome.is_lost |= !queue_delay;
  outcome.is_held |= queue_delay > 2 * kFrameDuration;
  outcome.delay += queue_delay.value_or(Duration());
  return outcome;
}

void EmulatedLink::forward_datagram(Direction direction, Time entry_time, const SocketAddress& peer,
                                    ByteSpan datagram) {
  const Transit transit{direction, ++transit_count_, entry_time,
                        draw_outcome(direction, entry_time, datagram.size())};
  const PacketOutcome& outcome = transit.outcome;
  if (observer_) observer_(transit, datagram);
  if (outcome.is_lost) return;
  CUCKOO_CHECK(datagram.size() <= kMaxDatagramBytes);
  Scheduler& scheduler = direction == Direction::kUplink ? *uplink_scheduler_ : scheduler_;
  for (int copy_index = 0; copy_index < (outcome.is_duplicated ? 2 : 1); ++copy_index) {
    Packet& packet = acquire_packet();
    packet.transit = transit;
    packet.transit.is_duplicate = copy_index > 0;
    packet.peer = peer;
    packet.size = datagram.size();
    std::copy_n(datagram.data(), datagram.size(), packet.bytes.data());
    scheduler.schedule_at(entry_time + outcome.delay, [this, &packet] { deliver_packet(packet); });
  }
}

EmulatedLink::Packet& EmulatedLink::acquire_packet() {
  if (first_free_packet_ == nullptr) return *packets_.emplace_back(std::make_unique<Packet>());
  return *std::exchange(first_free_packet_, first_free_packet_->next_free);
}

void EmulatedLink::deliver_packet(Packet& packet) {
  current_transit_ = packet.transit;
  const ByteSpan datagram(packet.bytes.data(), packet.size);
  if (packet.transit.direction == Direction::kDownlink) {
    receiver_(packet.peer, datagram);
  } else {
    socket_.send_datagram(packet.peer, datagram);
  }
  packet.next_free = std::exchange(first_free_packet_, &packet);
}

void EmulatedLink::list_working_set(WorkingSet& working_set) const {
  constexpr size_t kTypicalDatagramBytes = 256;
  if (first_free_packet_ == nullptr) return;
  working_set.add_range(*first_free_packet_, first_free_packet_->bytes[kTypicalDatagramBytes]);
}

}  // namespace cuckoo::emulation
