#pragma once

#include "base/token_bucket.h"
#include "mixer/realtime/save_window.h"
#include "mixer/realtime/session_cipher.h"
#include "protocol/media_packets.h"

namespace cuckoo::mixer {

/// A mixer's encrypted session with one client: authentication, replay and rate limits, and the
/// client's address. Built by the control thread, then used only by a mix thread.
class MemberLink {
 public:
  MemberLink(uint32_t session_id, const protocol::Key& session_key, const SocketAddress& address,
             const protocol::Key& path_token_key);

  /// Returns nothing if `datagram` is not authentic, is a replay, or exceeds the packet rate.
  std::optional<protocol::UplinkPacket> receive_uplink(Time arrival_time,
                                                       const SocketAddress& source,
                                                       uint32_t counter, ByteSpan datagram,
                                                       protocol::DatagramBuffer& buffer);

  /// Fills in the acknowledgement and the path token, and sends what the address is allowed.
  void send_downlink(Time now, protocol::DownlinkPacket& packet, DatagramSender& socket);

  [[nodiscard]] uint32_t get_session_id() const { return session_id_; }
  [[nodiscard]] uint32_t get_highest_counter() const {
    return replay_window_.get_highest_counter();
  }

  [[nodiscard]] bool has_received_since(Time time) const {
    return get_highest_counter() != 0 && newest_arrival_ > time;
  }

  void prefetch_state() const { prefetch_range(this, &unvalidated_byte_budget_); }
  void prefetch_keys(size_t datagram_size) const { cipher_.prefetch_keys(datagram_size); }

 private:
  void follow_address(const SocketAddress& source, size_t datagram_size,
                      std::optional<uint64_t> path_token);

  const uint32_t session_id_;
  uint32_t send_counter_ = 0;
  uint16_t received_byte_count_ = 0;
  protocol::ReplayWindow replay_window_;
  /// The burst admits what a stalled link releases at once.
  TokenBucket packet_limit_{200, 500};
  Time newest_arrival_;

  SocketAddress address_;
  SocketAddress validated_address_;
  /// Bytes received from `address_` and not yet answered, while it is not validated.
  size_t unvalidated_byte_budget_ = 0;
  uint64_t path_token_ = 0;
  uint32_t address_change_count_ = 0;
  /// Generates path tokens. The client does not know it.
  protocol::Key path_token_key_;
  SessionCipher cipher_;
};

}  // namespace cuckoo::mixer
