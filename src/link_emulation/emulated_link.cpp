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
  const PacketOutcome outcome = model.draw_outcome(profile_, entry_time);
  if (observer_) observer_(direction, entry_time, peer, datagram, outcome);
  if (outcome.is_lost) return;
  for (int copy_count = outcome.is_duplicated ? 2 : 1; copy_count > 0; --copy_count) {
    const DatagramPool::Handle handle = datagrams_.store_datagram(peer, datagram);
    scheduler_.schedule_at(entry_time + outcome.delay, [this, direction, handle] {
      datagrams_.consume_datagram(handle, [&](const SocketAddress& address, ByteSpan bytes) {
        if (direction == Direction::kUplink) return socket_.send_datagram(address, bytes);
        receiver_(address, bytes);
      });
    });
  }
}

}  // namespace cuckoo::link_emulation
