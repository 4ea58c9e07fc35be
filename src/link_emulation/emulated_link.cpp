#include "link_emulation/emulated_link.h"

namespace cuckoo::link_emulation {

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
  for (int copy_index = 0; copy_index < (outcome.is_duplicated ? 2 : 1); ++copy_index) {
    const DatagramPool::Handle handle = datagrams_.store_datagram(peer, datagram);
    if (handle == transits_.size()) transits_.emplace_back();
    transits_[handle] = transit;
    transits_[handle].is_duplicate = copy_index > 0;
    scheduler_.schedule_at(entry_time + outcome.delay, [this, handle] {
      current_transit_ = transits_[handle];
      datagrams_.consume_datagram(handle, [&](const SocketAddress& address, ByteSpan bytes) {
        if (current_transit_.direction == Direction::kDownlink) return receiver_(address, bytes);
        socket_.send_datagram(address, bytes);
      });
    });
  }
}

}  // namespace cuckoo::link_emulation
