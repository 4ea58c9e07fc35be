#include "protocol/handshake.h"

#include "protocol/wire.h"

namespace cuckoo::protocol {
namespace {

void transfer_hello(auto& wire, auto& hello) {
  wire.transfer(hello.room_id, hello.mixer_id, hello.member_id, hello.join_sequence,
                hello.client_nonce, hello.cookie);
}

void transfer_welcome(auto& wire, auto& welcome) {
  wire.transfer(welcome.client_nonce, welcome.cookie, welcome.session_id);
}

Nonce truncate_digest(const Key& digest) {
  Nonce prefix{};
  WireReader(digest).transfer(prefix);
  return prefix;
}

Nonce compute_mac(const Key& member_key, ByteSpan content) {
  return truncate_digest(compute_hmac(member_key, "cuckoo handshake 1", {content}));
}

/// True if all that `reader` has left of `datagram` is the code of what it has read.
bool verify_mac(const WireReader& reader, ByteSpan datagram, const Key& member_key) {
  if (!reader.is_valid() || reader.get_remaining().size() != sizeof(Nonce)) return false;
  const Nonce expected = compute_mac(member_key, datagram.first(datagram.size() - sizeof(Nonce)));
  return is_equal_in_constant_time(get_object_bytes(expected), reader.get_remaining());
}

}  // namespace

Key derive_member_key(const Key& cluster_secret, RoomId room_id, uint32_t join_sequence) {
  return compute_hmac(cluster_secret, "cuckoo member 1",
                      {get_object_bytes(room_id), get_object_bytes(join_sequence)});
}

Key derive_session_key(const Key& member_key, const Welcome& welcome) {
  return compute_hmac(member_key, "cuckoo session 1",
                      {get_object_bytes(welcome.client_nonce), get_object_bytes(welcome.cookie)});
}

Nonce compute_cookie(const Key& cookie_key, const Hello& hello, const SocketAddress& source,
                     uint64_t generation) {
  return truncate_digest(
      compute_hmac(cookie_key, "cuckoo cookie 1",
                   {get_object_bytes(hello.join_sequence), get_object_bytes(hello.client_nonce),
                    get_object_bytes(source), get_object_bytes(generation)}));
}

ByteSpan write_hello(const Hello& hello, const Key& member_key, DatagramBuffer& buffer) {
  WireWriter writer(buffer);
  writer.transfer(PacketType::kHello);
  transfer_hello(writer, hello);
  writer.transfer(compute_mac(member_key, writer.get_written()));
  return writer.get_written();
}

ByteSpan write_welcome(const Welcome& welcome, const Key& member_key, DatagramBuffer& buffer) {
  WireWriter writer(buffer);
  writer.transfer(PacketType::kWelcome);
  transfer_welcome(writer, welcome);
  writer.transfer(compute_mac(member_key, writer.get_written()));
  return writer.get_written();
}

std::optional<Hello> read_hello(ByteSpan datagram, const Key& cluster_secret) {
  if (get_packet_type(datagram) != PacketType::kHello) return std::nullopt;
  WireReader reader(datagram.subspan(1));
  Hello hello;
  transfer_hello(reader, hello);
  const Key member_key = derive_member_key(cluster_secret, hello.room_id, hello.join_sequence);
  return verify_mac(reader, datagram, member_key) ? std::optional(hello) : std::nullopt;
}

std::optional<Welcome> read_welcome(ByteSpan datagram, const Key& member_key) {
  if (get_packet_type(datagram) != PacketType::kWelcome) return std::nullopt;
  WireReader reader(datagram.subspan(1));
  Welcome welcome;
  transfer_welcome(reader, welcome);
  return verify_mac(reader, datagram, member_key) ? std::optional(welcome) : std::nullopt;
}

}  // namespace cuckoo::protocol
