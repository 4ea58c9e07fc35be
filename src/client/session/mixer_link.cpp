#include "client/session/mixer_link.h"

#include <algorithm>

namespace cuckoo::session {
namespace {

constexpr Duration kHelloInterval = 150ms;
/// Covers one lost packet of a handshake. A mixer that is slower gets no more Hellos than usual.
constexpr Duration kUrgentHelloPeriod = 250ms;
/// Without an answer for this long, other paths are probed.
constexpr Duration kHandshakePathTimeout = 250ms;
constexpr Duration kPrimaryPathTimeout = 500ms;
constexpr Duration kStandbyPathTimeout = 1s;
constexpr Duration kSessionTimeout = 2500ms;
constexpr Duration kReportInterval = 900ms;

}  // namespace

MixerLink::MixerLink(PathSender& socket, const pb::MixerEndpoint& endpoint, bool prefers_ipv6,
                     const protocol::Hello& identity, const protocol::Key& member_key, Time now)
    : socket_(&socket),
      paths_(endpoint, prefers_ipv6),
      member_key_(member_key),
      hello_(identity),
      last_sent_(now),
      last_received_(now),
      next_report_(now),
      acknowledged_send_time_(now - 1h) {
  hello_.mixer_id = endpoint.id();
}

bool MixerLink::is_silent(Time now) const { return now - last_received_ >= kSessionTimeout; }

void MixerLink::advance_handshake(Time now, Random& random, std::optional<Duration> round_trip) {
  if (is_handshaking_) {
    const bool is_urgent = round_trip && !is_open() && now - last_received_ < kUrgentHelloPeriod;
    const Duration interval =
        is_urgent ? std::min(*round_trip + kFrameDuration, kHelloInterval) : kHelloInterval;
    if (now - last_hello_sent_ < interval) return;
  } else {
    if (!paths_.has_path() || (is_open() && !is_silent(now))) return;
    is_handshaking_ = true;
    hello_.client_nonce = {random(), random()};
    hello_.cookie = {};
  }
  send_hello(now);
}

void MixerLink::maintain_path(Time now, bool is_primary) {
  const Duration open_timeout = is_primary ? kPrimaryPathTimeout : kStandbyPathTimeout;
  const bool has_changed = paths_.poll(now, is_open() ? open_timeout : kHandshakePathTimeout,
                                       [this](const Path& path) { send_probe(path); });
  if (!has_changed) return;
  // A session follows its packets to the new path, but a cookie is bound to the old one.
  if (is_handshaking_) send_hello(now);
  last_sent_ = std::min(last_sent_, now - kSessionTimeout);
}

// A mixer answers a Hello without a cookie whatever its state, and the nonce names the socket.
void MixerLink::send_probe(const Path& path) {
  protocol::Hello probe = hello_;
  probe.client_nonce[1] += path.socket_id;
  probe.cookie = {};
  protocol::DatagramBuffer buffer;
  socket_->send_on_path(path, protocol::write_hello(probe, member_key_, buffer));
}

void MixerLink::send_hello(Time now) {
  protocol::DatagramBuffer buffer;
  socket_->send_on_path(paths_.get_path(), protocol::write_hello(hello_, member_key_, buffer));
  paths_.record_request(now);
  last_hello_sent_ = now;
  has_returned_cookie_ = hello_.cookie != protocol::Nonce();
}

bool MixerLink::receive_welcome(Time now, const protocol::Welcome& welcome) {
  if (welcome.client_nonce[0] != hello_.client_nonce[0]) return false;
  if (const uint64_t socket_id = welcome.client_nonce[1] - hello_.client_nonce[1]) {
    paths_.record_probe_answer(now, socket_id);
    return false;
  }
  if (!is_handshaking_) return false;
  if (welcome.session_id == 0) {
    if (std::exchange(hello_.cookie, welcome.cookie) == welcome.cookie) return false;
    // The path works again. An open session gets one interval to prove that it does too.
    paths_.record_answer(last_hello_sent_);
    last_hello_sent_ = now;
    if (!is_open()) send_hello(now);
    return false;
  }
  if (welcome.cookie != hello_.cookie) return false;
  paths_.record_answer(last_hello_sent_);
  is_handshaking_ = false;
  cipher_.emplace(protocol::derive_session_key(member_key_, welcome));
  session_id_ = welcome.session_id;
  send_counter_ = 0;
  acknowledged_counter_ = 0;
  sent_byte_count_ = acknowledged_byte_count_ = lost_byte_count_ = 0;
  other_byte_count_ = acknowledged_other_byte_count_ = 0;
  replay_window_ = {};
  path_token_.reset();
  last_received_ = now;
  return true;
}

std::optional<protocol::DownlinkPacket> MixerLink::decrypt_downlink(
    ByteSpan datagram, protocol::DatagramBuffer& buffer) {
  const auto header = protocol::read_media_header(datagram);
  if (!cipher_ || !header || header->session_id != session_id_) return std::nullopt;
  return protocol::read_downlink(datagram, *cipher_, buffer);
}

std::optional<MixerLink::Reception> MixerLink::receive_downlink(Time now, ByteSpan datagram,
                                                                protocol::DatagramBuffer& buffer) {
  const auto header = protocol::read_media_header(datagram);
  const auto packet = decrypt_downlink(datagram, buffer);
  const uint32_t previous_counter = replay_window_.get_highest_counter();
  if (!packet || !replay_window_.accept_counter(header->counter)) return std::nullopt;

  last_received_ = now;
  // Once the cookie is returned the mixer may replace this session, so that handshake must finish.
  if (!has_returned_cookie_) is_handshaking_ = false;
  Reception reception{.packet = *packet,
                      .downlink_byte_count = datagram.size() + protocol::kIpHeaderBytes};
  const bool is_newest = header->counter > previous_counter;
  // A reordered packet was counted as lost.
  const int lost_count =
      is_newest ? static_cast<int>(std::min(header->counter - previous_counter - 1, 1000U)) : -1;
  reception.lost_downlink_byte_count = lost_count * static_cast<int>(reception.downlink_byte_count);
  if (!is_newest) return reception;

  status_ = {packet->epoch,           packet->health_rank,   packet->sequence,
             packet->save_progress,   packet->is_overloaded, packet->has_lost_etcd,
             packet->may_be_replaced, packet->is_relayed};
  path_token_ = packet->path_token;
  reception.uplink_byte_count =
      static_cast<uint16_t>(packet->received_byte_count - acknowledged_byte_count_);
  acknowledged_byte_count_ = packet->received_byte_count;
  const uint32_t counter = packet->acknowledged_counter;
  if (counter > acknowledged_counter_ && send_counter_ - counter < sent_packets_.size()) {
    acknowledged_counter_ = counter;
    const SentPacket& sent = sent_packets_[counter % sent_packets_.size()];
    acknowledged_send_time_ = sent.time;
    const auto lost_byte_count = static_cast<uint16_t>(sent.byte_count - acknowledged_byte_count_);
    reception.lost_uplink_byte_count =
        static_cast<int16_t>(lost_byte_count - std::exchange(lost_byte_count_, lost_byte_count));
    reception.other_uplink_byte_count =
        static_cast<uint16_t>(sent.other_byte_count -
                              std::exchange(acknowledged_other_byte_count_, sent.other_byte_count));
    paths_.record_answer(acknowledged_send_time_);
    reception.clock_sample = {acknowledged_send_time_, packet->hold_time, packet->room_time, now};
  }
  return reception;
}

size_t MixerLink::send_uplink(Time now, protocol::UplinkPacket& packet) {
  packet.path_token = std::exchange(path_token_, std::nullopt);
  packet.is_best_effort |= uses_tunnel();
  // A standby answers a stream only at an alarm or a report.
  if (!packet.is_streaming || packet.alarm_time || packet.report ||
      protocol::get_primary_id(packet.epoch) == get_mixer_id())
    paths_.record_request(now);
  stream_start_ = get_stream_start(now);
  last_sent_ = now;
  ++send_counter_;
  protocol::DatagramBuffer buffer;
  const ByteSpan datagram =
      protocol::write_uplink({session_id_, send_counter_}, packet, *cipher_, buffer);
  sent_byte_count_ += datagram.size() + protocol::kIpHeaderBytes;
  sent_packets_[send_counter_ % sent_packets_.size()] = {now, sent_byte_count_, other_byte_count_};
  socket_->send_on_path(paths_.get_path(), datagram);
  return datagram.size();
}

bool MixerLink::take_report_turn(Time now) {
  // A standby answers a duplicated stream only at a report, and must do so before the timeout.
  if (now < next_report_ && now - last_received_ < kSessionTimeout / 2) return false;
  next_report_ = now + kReportInterval;
  return true;
}

}  // namespace cuckoo::session
