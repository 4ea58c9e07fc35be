// How MixRoom carries the packets of a member who is cut off from the primary through a standby.
// No mixer can check a member's alarm, so this affects no other member.
#include <algorithm>

#include "mixer/realtime/mix_room.h"
#include "protocol/wire.h"

namespace cuckoo::mixer {
namespace {

/// A path on which a streaming member is silent for this long is not in use.
constexpr Duration kPathSilence = 2 * kFrameDuration;
/// A slow or lossy link also raises alarms, and relayed mixes would double its downlink.
constexpr uint32_t kMinCutPacketCount = 3;
/// Outlasts the interval of the mixes on the slowest downlink.
constexpr Duration kRelayedMixTimeout = 3 * kFrameDuration;

/// Returns the number of mixers for one that is not listed.
size_t find_rank(const RoomView& view, uint32_t mixer_id) {
  return std::ranges::find(view.mixers, mixer_id, &RoomView::Mixer::id) - view.mixers.begin();
}

}  // namespace

void MixRoom::relay_uplink(const MemberSession& session, const protocol::UplinkPacket& packet,
                           bool is_newest) {
  context_.peers.send_relayed_packet(
      {.receiver_id = protocol::get_primary_id(ownership_.get_epoch()),
       .room_id = room_id_,
       .join_sequence = view_->seats[session.seat_index].join_sequence,
       .is_newest = is_newest,
       .body = packet});
}

void MixRoom::receive_relayed_packet(Time arrival_time, const RelayedPacket& packet) {
  const auto member =
      std::ranges::find(view_->seats, packet.join_sequence, &RoomView::Seat::join_sequence);
  if (member == view_->seats.end() || member->member_id == 0 ||
      find_rank(*view_, packet.sender_id) == view_->mixers.size())
    return;
  const size_t seat_index = member - view_->seats.begin();
  if (const auto* downlink = std::get_if<protocol::DownlinkPacket>(&packet.body)) {
    if (packet.sender_id == protocol::get_primary_id(ownership_.get_epoch()))
      receive_relayed_downlink(arrival_time, seat_index, *downlink);
  } else if (ownership_.is_primary()) {
    receive_relayed_uplink(arrival_time, seat_index, packet);
  }
}

void MixRoom::receive_relayed_uplink(Time arrival_time, size_t seat_index,
                                     const RelayedPacket& relayed) {
  if (!has_session(seat_index)) {
    // The member has never reached this mixer.
    std::array<uint8_t, sizeof relayed.join_sequence> bytes{};
    protocol::WireWriter(bytes).transfer(relayed.join_sequence);
    if (seats_[seat_index].hello_limit.try_consume(arrival_time))
      context_.post_notice(Notice::Kind::kRelayedMember, room_id_, {}, bytes);
    return;
  }
  MemberSession& session = *seats_[seat_index].session;
  auto packet = std::get<protocol::UplinkPacket>(relayed.body);
  MemberSession::Relay& relay = session.relay;
  // A member stops streaming to the second standby once the first sends it mixes.
  const bool is_chosen =
      session.relay_id == 0 || relay.last_time < arrival_time - kPathSilence ||
      find_rank(*view_, relayed.sender_id) <= find_rank(*view_, session.relay_id);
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
  receive_uplink(arrival_time, session, packet,
                 relayed.is_newest && is_chosen &&
                     !session.link.has_received_since(arrival_time - kPathSilence),
                 relay.cut_packet_count >= kMinCutPacketCount);
}

void MixRoom::relay_downlink(Time now, MemberSession& session,
                             const protocol::DownlinkPacket& packet) {
  if (!ownership_.is_primary() || session.relay.last_time < now - kStreamTimeout) {
    session.relay_id = 0;
    return;
  }
  if (session.relay.cut_packet_count < kMinCutPacketCount) return;
  context_.peers.send_relayed_packet(
      {.receiver_id = session.relay_id,
       .room_id = room_id_,
       .join_sequence = view_->seats[session.seat_index].join_sequence,
       .body = packet});
  ++context_.counters.relayed_mixes;
}

void MixRoom::receive_relayed_downlink(Time arrival_time, size_t seat_index,
                                       const protocol::DownlinkPacket& relayed) {
  if (!has_session(seat_index) || is_serving(arrival_time, seat_index) ||
      relayed.epoch != ownership_.get_epoch())
    return;
  MemberSession& session = *seats_[seat_index].session;
  session.relay.last_time = arrival_time;
  protocol::DownlinkPacket packet{.is_relayed = true,
                                  .save_progress = relayed.save_progress,
                                  .mix_count = relayed.mix_count,
                                  .mixes = relayed.mixes};
  send_downlink(arrival_time, session, packet);
}

bool MixRoom::is_relaying_mixes(Time now, const MemberSession& session) {
  return session.relay.last_time > now - kRelayedMixTimeout;
}

bool MixRoom::needs_relay_session(size_t seat_index, uint32_t join_sequence) const {
  return view_->seats[seat_index].join_sequence == join_sequence && !has_session(seat_index);
}

}  // namespace cuckoo::mixer
