#include "emulation/link/emulated_link.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/frame.h"

namespace cuckoo::emulation {
namespace {
constexpr size_t kUdpHeaderBytes = 28;
/// IPv4, TCP with timestamps, a TLS record and the length.
constexpr size_t kTunnelHeaderBytes = 76;
}  // namespace

EmulatedLink::EmulatedLink(Scheduler& scheduler, PathSender& socket, Receiver receiver,
                           LinkProfile profile, uint64_t seed)
    : scheduler_(scheduler),
      socket_(socket),
      receiver_(std::move(receiver)),
      profile_(std::move(profile)),
      uplink_(Direction::kUplink, seed),
      downlink_(Direction::kDownlink, seed) {}

void EmulatedLink::send_on_path(const Path& path, ByteSpan datagram) {
  forward_datagram(Direction::kUplink, scheduler_.now(), path, datagram);
}

void EmulatedLink::receive_datagram(Time arrival_time, const Path& path, ByteSpan datagram) {
  forward_datagram(Direction::kDownlink, arrival_time, path, datagram);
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

bool EmulatedLink::is_blocked(const Path& path, size_t datagram_size) const {
  const bool is_too_large = profile_.max_udp_bytes != 0 && datagram_size > profile_.max_udp_bytes;
  if (!path.tunnel && (profile_.blocks_udp || is_too_large)) return true;
  return (profile_.blocks_ipv4 && path.is_ipv4()) || (profile_.blocks_ipv6 && !path.is_ipv4()) ||
         broken_socket_ids_.contains(path.socket_id);
}

void EmulatedLink::apply_tcp(Direction direction, Time entry_time, uint64_t socket_id,
                             PacketOutcome& outcome) {
  const Duration round_trip = from_milliseconds(2 * profile_.delay_ms);
  const Duration handshake = direction == Direction::kUplink ? 2 * round_trip : Duration();
  Time& delivery_time =
      tunnel_delivery_times_
          .try_emplace({socket_id, direction}, entry_time + outcome.delay + handshake)
          .first->second;
  // The acknowledgement of the next segment reveals the loss.
  const Duration recovery = outcome.is_lost ? kFrameDuration + round_trip * 5 / 4 : Duration();
  delivery_time = std::max(delivery_time, entry_time + outcome.delay + recovery);
  const Duration delay = delivery_time - entry_time;
  outcome = {.delay = delay, .is_held = outcome.is_held || delay > outcome.delay + 1ms};
}

PacketOutcome EmulatedLink::draw_outcome(Direction direction, Time entry_time, const Path& path,
                                         size_t datagram_size) {
  if (is_blocked(path, datagram_size)) return {.is_lost = true};
  LinkModel& model = direction == Direction::kUplink ? uplink_ : downlink_;
  PacketOutcome outcome = model.draw_outcome(profile_, entry_time);
  const auto queue_delay = pass_bottleneck(
      direction, entry_time, datagram_size + (path.tunnel ? kTunnelHeaderBytes : kUdpHeaderBytes));
  outcome.is_lost |= !queue_delay;
  outcome.is_held |= queue_delay > 2 * kFrameDuration;
  outcome.delay += queue_delay.value_or(Duration());
  if (path.tunnel && profile_.loss_percent < 100)
    apply_tcp(direction, entry_time, path.socket_id, outcome);
  return outcome;
}

void EmulatedLink::forward_datagram(Direction direction, Time entry_time, const Path& path,
                                    ByteSpan datagram) {
  const Transit transit{direction, ++transit_count_, entry_time,
                        draw_outcome(direction, entry_time, path, datagram.size())};
  const PacketOutcome& outcome = transit.outcome;
  if (observer_) observer_(transit, datagram);
  if (outcome.is_lost) return;
  CUCKOO_CHECK(datagram.size() <= kMaxDatagramBytes);
  Scheduler& scheduler = direction == Direction::kUplink ? *uplink_scheduler_ : scheduler_;
  for (int copy_index = 0; copy_index < (outcome.is_duplicated ? 2 : 1); ++copy_index) {
    Packet& packet = packet_pool_->acquire_packet();
    packet.transit = transit;
    packet.transit.is_duplicate = copy_index > 0;
    packet.path = path;
    packet.size = datagram.size();
    std::copy_n(datagram.data(), datagram.size(), packet.bytes.data());
    scheduler.schedule_at(entry_time + outcome.delay, [this, &packet] { deliver_packet(packet); });
  }
}

void EmulatedLink::deliver_packet(Packet& packet) {
  current_transit_ = packet.transit;
  const ByteSpan datagram(packet.bytes.data(), packet.size);
  if (packet.transit.direction == Direction::kDownlink) {
    receiver_(packet.path.address, datagram);
  } else {
    socket_.send_on_path(packet.path, datagram);
  }
  packet_pool_->release_packet(packet);
}

}  // namespace cuckoo::emulation
