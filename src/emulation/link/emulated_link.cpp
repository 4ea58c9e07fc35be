#include "emulation/link/emulated_link.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace cuckoo::emulation {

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

void EmulatedLink::forward_datagram(Direction direction, Time entry_time, const SocketAddress& peer,
                                    ByteSpan datagram) {
  LinkModel& model = direction == Direction::kUplink ? uplink_ : downlink_;
  const Transit transit{direction, ++transit_count_, entry_time,
                        model.draw_outcome(profile_, entry_time)};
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
