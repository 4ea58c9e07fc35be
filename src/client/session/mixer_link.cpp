#include "client/session/mixer_link.h"

#include <algorithm>

namespace cuckoo::session {
namespace {

constexpr Duration kHelloInterval = 150ms;
/// Unanswered first-round Hellos after which the other address family is tried.
constexpr int kHellosPerAddress = 3;
constexpr Duration kSessionTimeout = 2500ms;
constexpr Duration kReportInterval = 900ms;

}  // namespace

MixerLink::MixerLink(DatagramSender& socket, const pb::MixerEndpoint& endpoint, bool prefers_ipv6,
                     const protocol::Hello& identity, const protocol::Key& member_key, Time now)
    : socket_(&socket),
      member_key_(member_key),
      hello_(identity),
      last_sent_(now),
      last_received_(now),
      next_report_(now),
      acknowledged_send_time_(now - 1h) {
  hello_.mixer_id = endpoint.id();
  for (const std::string& text : endpoint.media_addresses()) {
    const auto address = parse_socket_address(text);
    if (!address) continue;
    addresses_.insert(address->is_ipv4() != prefers_ipv6 ? addresses_.begin() : addresses_.end(),
                      *address);
  }
}

bool MixerLink::is_silent(Time now) const { return now - last_received_ >= kSessionTimeout; }

void MixerLink::advance_handshake(Time now, Random& random) {
  if (is_handshaking_) {
    if (now - last_hello_sent_ < kHelloInterval) return;
    if (!is_open() && hello_.cookie == protocol::Nonce() &&
        ++hello_count_ % kHellosPerAddress == 0) {
      std::ranges::rotate(addresses_, addresses_.begin() + 1);
    }
  } else {
    if (addresses_.empty() || (is_open() && !is_silent(now))) return;
    is_handshaking_ = true;
    hello_.client_nonce = {random(), random()};
    hello_.cookie = {};
  }
  send_hello(now);
}

void MixerLink::send_hello(Time now) {
  protocol::DatagramBuffer buffer;
  socket_->send_datagram(addresses_.front(), protocol::write_hello(hello_, member_key_, buffer));
  last_hello_sent_ = now;
  has_returned_cookie_ = hello_.cookie != protocol::Nonce();
}

bool MixerLink::receive_welcome(Time now, const SocketAddress& source,
                                const protocol::Welcome& welcome) {
  if (!is_handshaking_ || welcome.client_nonce != hello_.client_nonce) return false;
  const auto answering_address = std::ranges::find(addresses_, source);
  if (answering_address != addresses_.end()) std::iter_swap(addresses_.begin(), answering_address);
  if (welcome.session_id == 0) {
    if (std::exchange(hello_.cookie, welcome.cookie) == welcome.cookie) return false;
    // The path works again. An open session gets one interval to prove that it does too.
    last_hello_sent_ = now;
    if (!is_open()) send_hello(now);
    return false;
  }
  if (welcome.cookie != hello_.cookie) return false;
  is_handshaking_ = false;
  cipher_.emplace(protocol::derive_session_key(member_key_, welcome));
  session_id_ = welcome.session_id;
  send_counter_ = 0;
  acknowledged_counter_ = 0;
  acknowledged_byte_count_ = 0;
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
  if (!packet || !replay_window_.accept_counter(header->counter)) return std::nullopt;

  last_received_ = now;
  // Once the cookie is returned the mixer may replace this session, so that handshake must finish.
  if (!has_returned_cookie_) is_handshaking_ = false;
  Reception reception{.packet = *packet,
                      .downlink_byte_count = datagram.size() + protocol::kIpHeaderBytes};
  if (header->counter != replay_window_.get_highest_counter()) return reception;

  status_ = {packet->epoch,          packet->health_rank,   packet->sequence,
             packet->save_progress,  packet->is_overloaded, packet->has_lost_etcd,
             packet->may_be_replaced};
  path_token_ = packet->path_token;
  reception.uplink_byte_count =
      static_cast<uint16_t>(packet->received_byte_count - acknowledged_byte_count_);
  acknowledged_byte_count_ = packet->received_byte_count;
  const uint32_t counter = packet->acknowledged_counter;
  if (counter > acknowledged_counter_ && send_counter_ - counter < send_times_.size()) {
    acknowledged_counter_ = counter;
    acknowledged_send_time_ = send_times_[counter % send_times_.size()];
    reception.clock_sample = {acknowledged_send_time_, packet->hold_time, packet->room_time, now};
  }
  return reception;
}

size_t MixerLink::send_uplink(Time now, protocol::UplinkPacket& packet) {
  packet.path_token = std::exchange(path_token_, std::nullopt);
  last_sent_ = send_times_[++send_counter_ % send_times_.size()] = now;
  protocol::DatagramBuffer buffer;
  const ByteSpan datagram =
      protocol::write_uplink({session_id_, send_counter_}, packet, *cipher_, buffer);
  socket_->send_datagram(addresses_.front(), datagram);
  return datagram.size();
}

bool MixerLink::take_report_turn(Time now) {
  // A standby answers a duplicated stream only at a report, and must do so before the timeout.
  if (now < next_report_ && now - last_received_ < kSessionTimeout / 2) return false;
  next_report_ = now + kReportInterval;
  return true;
}

}  // namespace cuckoo::session
