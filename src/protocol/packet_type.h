#pragma once

#include <array>

#include "base/datagram.h"

namespace cuckoo::protocol {

/// Of the packets between clients and mixers.
inline constexpr uint32_t kProtocolVersion = 2;
/// Counts the compatible additions to kProtocolVersion. A client that names none has revision 0.
inline constexpr uint32_t kProtocolRevision = 1;

/// A datagram's first byte. The high four bits are the version of its format.
enum class PacketType : uint8_t {
  kInvalid = 0,
  kHello = 0x21,
  kWelcome = 0x22,
  kUplink = 0x23,
  kDownlink = 0x24,
  kHeartbeat = 0x15,
  kRelay = 0x16,
};

using DatagramBuffer = std::array<uint8_t, kMaxDatagramBytes>;

inline PacketType get_packet_type(ByteSpan datagram) {
  return datagram.empty() ? PacketType::kInvalid : PacketType{datagram[0]};
}

inline bool is_client_packet(ByteSpan datagram) {
  const PacketType type = get_packet_type(datagram);
  return type == PacketType::kHello || type == PacketType::kUplink;
}

/// With a mix thread's port appended, the path of a browser's WebTransport session or WebSocket.
inline constexpr std::string_view kBrowserMediaPath = "/v1/media/";

/// Orders a room's primaries: (counter << 32) | id of the pb::MixerEndpoint.
using Epoch = uint64_t;

constexpr uint32_t get_primary_id(Epoch epoch) { return static_cast<uint32_t>(epoch); }
constexpr uint32_t get_epoch_counter(Epoch epoch) { return static_cast<uint32_t>(epoch >> 32); }
constexpr Epoch make_epoch(uint32_t counter, uint32_t primary_id) {
  return Epoch{counter} << 32 | primary_id;
}
/// The epoch with which `primary_id` takes a room from the primary of `epoch`.
constexpr Epoch make_next_epoch(Epoch epoch, uint32_t primary_id, uint32_t step = 1) {
  return make_epoch(get_epoch_counter(epoch) + step, primary_id);
}

}  // namespace cuckoo::protocol
