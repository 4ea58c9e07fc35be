#include "mixer/realtime/hello_filter.h"

#include "protocol/handshake.h"

namespace cuckoo::mixer {

bool HelloFilter::admit_hello(const RoomContext& room, Time arrival_time, ByteSpan datagram) {
  const RoomView& view = room.get_view();
  for (const protocol::Key& secret : room.thread.secrets) {
    const std::optional<protocol::Hello> hello = protocol::read_hello(datagram, secret);
    if (!hello || hello->mixer_id != room.thread.own_id) continue;
    for (const size_t index : room.announced.get_occupied_seats()) {
      if (view.seats[index].join_sequence == hello->join_sequence)
        return room.table.seats[index].hello_limit.try_consume(arrival_time);
    }
    return hello->join_sequence > view.sequence && early_hello_limit_.try_consume(arrival_time);
  }
  return false;
}

}  // namespace cuckoo::mixer
