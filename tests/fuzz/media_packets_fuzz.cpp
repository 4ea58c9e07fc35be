// Links: cuckoo_protocol
#include "protocol/announcement_log.h"
#include "protocol/handshake.h"
#include "protocol/media_packets.h"
#include "protocol/room_state.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace cuckoo;
  using namespace cuckoo::protocol;
  const google::protobuf::LogSilencer silencer;
  const ByteSpan input(data, size);
  read_hello(input, {});
  read_welcome(input, {});

  pb::RoomState state;
  pb::RoomEvent event;
  for (ByteSpan bytes = input; !read_announcement(bytes, event).empty();) {
    event.set_sequence(state.sequence() + 1);
    apply_event(state, event);
  }

  // Encrypting the input lets it reach the parsers, as an authenticated peer's packet would.
  constexpr size_t kHeaderBytes = 9;
  if (size <= kHeaderBytes || size + PacketCipher::kTagBytes > kMaxDatagramBytes) return 0;
  static PacketCipher cipher(Key{});
  DatagramBuffer encrypted;
  DatagramBuffer decrypted;
  std::ranges::copy(input, encrypted.begin());
  const ByteSpan datagram = cipher.encrypt(encrypted, kHeaderBytes, size);
  read_uplink(datagram, cipher, decrypted);
  read_downlink(datagram, cipher, decrypted);
  return 0;
}
