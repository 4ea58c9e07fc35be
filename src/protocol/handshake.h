#pragma once

#include "base/ids.h"
#include "protocol/crypto.h"
#include "protocol/packet_type.h"

// The two round trips that open a media session. See docs/protocol.md.

namespace cuckoo::protocol {

using Nonce = std::array<uint64_t, 2>;

struct Hello {
  static constexpr size_t kBytes = 69;

  RoomId room_id = 0;
  uint32_t mixer_id = 0;
  MemberId member_id = 0;
  uint32_t join_sequence = 0;
  Nonce client_nonce{};
  /// Zero in the first round; then the cookie of the mixer's reply.
  Nonce cookie{};
};

struct Welcome {
  Nonce client_nonce{};
  Nonce cookie{};
  /// Zero until the client has returned the cookie.
  uint32_t session_id = 0;
};

Key derive_member_key(const Key& cluster_secret, RoomId room_id, uint32_t join_sequence);
Key derive_session_key(const Key& member_key, const Welcome& welcome);

/// Binds a cookie to the sender's address and to `generation`, which the mixer changes whenever it
/// accepts a handshake for the seat, so that a replayed Hello opens no session.
Nonce compute_cookie(const Key& cookie_key, const Hello& hello, const SocketAddress& source,
                     uint64_t generation);

ByteSpan write_hello(const Hello& hello, const Key& member_key, DatagramBuffer& buffer);
ByteSpan write_welcome(const Welcome& welcome, const Key& member_key, DatagramBuffer& buffer);

/// Both return nothing if `datagram` is malformed or not authentic.
std::optional<Hello> read_hello(ByteSpan datagram, const Key& cluster_secret);
std::optional<Welcome> read_welcome(ByteSpan datagram, const Key& member_key);

}  // namespace cuckoo::protocol
