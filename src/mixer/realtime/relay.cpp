#include "mixer/realtime/relay.h"

#include <algorithm>

#include "mixer/realtime/downlink.h"
#include "mixer/realtime/uplink.h"
#include "protocol/wire.h"

namespace cuckoo::mixer {
namespace {

/// A path on which a streaming member is silent for this long is not in use.
constexpr Duration kPathSilence = 2 * kFrameDuration;

/// Returns the number of mixers for one that is not listed.
size_t find_rank(const RoomView& view, uint32_t mixer_id) {
  return std::ranges::find(view.mixers, mixer_id, &RoomView::Mixer::id) - view.mixers.begin();
}

void receive_relayed_uplink(RoomContext& room, Time arrival_time, RoomSeat& seat,
                            const RelayedPacket& relayed) {
  if (!seat.has_session()) {
    // The member has never reached this mixer.
    std::array<uint8_t, sizeof relayed.join_sequence> bytes{};
    protocol::WireWriter(bytes).transfer(relayed.join_sequence);
    if (seat.hello_limit.try_consume(arrival_time))
      room.thread.post_notice(Notice::Kind::kRelayedMember, room.get_id(), {}, bytes);
    return;
  }
  MemberSession& session = *seat.session;
  auto packet = std::get<protocol::UplinkPacket>(relayed.body);
  MemberSession::Relay& relay = session.relay;
  const RoomView& view = room.get_view();
  // A member stops streaming to the second standby once the first sends it mixes.
  const bool is_chosen = session.relay_id == 0 || relay.last_time < arrival_time - kPathSilence ||
                         find_rank(view, relayed.sender_id) <= find_rank(view, session.relay_id);
  if (relayed.is_newest && is_chosen) {
    const bool is_new = std::exchange(session.relay_id, relayed.sender_id) == 0;
    const bool shows_cut =
        packet.is_alarm_confirmed ||
        !session.link.has_received_since(is_new ? arrival_time - kPathSilence : relay.last_time);
    relay = {arrival_time, shows_cut ? (is_new ? 0 : relay.cut_packet_count) + 1 : 0};
  }
  // These are evidence for standbys.
  packet.alarm_time.reset();
  packet.is_alarm_confirmed = false;
  // A burst of loss also raises an alarm. The frames that it replays are late, but the link is not.
  receive_uplink(room, arrival_time, session, packet,
                 relayed.is_newest && is_chosen &&
                     !session.link.has_received_since(arrival_time - kPathSilence),
                 relay.is_direct_path_cut());
}

void receive_relayed_downlink(const RoomContext& room, Time arrival_time, size_t seat_index,
                              const protocol::DownlinkPacket& relayed) {
  const RoomSeat& seat = room.table.seats[seat_index];
  if (!seat.has_session() || room.is_serving(arrival_time, seat_index) ||
      relayed.epoch != room.ownership.get_epoch())
    return;
  seat.session->relay.last_time = arrival_time;
  protocol::DownlinkPacket packet{.is_relayed = true,
                                  .save_progress = relayed.save_progress,
                                  .mix_count = relayed.mix_count,
                                  .mixes = relayed.mixes};
  send_downlink(room, arrival_time, *seat.session, packet);
}

}  // namespace

void receive_relayed_packet(RoomContext& room, Time arrival_time, const RelayedPacket& packet) {
  const RoomView& view = room.get_view();
  const auto member =
      std::ranges::find(view.seats, packet.join_sequence, &RoomView::Seat::join_sequence);
  if (member == view.seats.end() || member->member_id == 0 ||
      find_rank(view, packet.sender_id) == view.mixers.size())
    return;
  const size_t seat_index = member - view.seats.begin();
  if (const auto* downlink = std::get_if<protocol::DownlinkPacket>(&packet.body)) {
    if (packet.sender_id == protocol::get_primary_id(room.ownership.get_epoch()))
      receive_relayed_downlink(room, arrival_time, seat_index, *downlink);
  } else if (room.ownership.is_primary()) {
    receive_relayed_uplink(room, arrival_time, room.table.seats[seat_index], packet);
  }
}

}  // namespace cuckoo::mixer
