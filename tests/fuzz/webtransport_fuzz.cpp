// Links: cuckoo_browser_relay

#include "platform/browser/test_webtransport_network.h"

namespace {

using namespace cuckoo;
using namespace cuckoo::platform;

/// May change the frames of a QUIC packet before it is encrypted.
std::function<void(MutableByteSpan)> edit_frames;

/// Each three bytes of `edits` are an offset and the byte to write there.
void apply_edits(ByteSpan edits, MutableByteSpan bytes) {
  for (; edits.size() >= 3 && !bytes.empty(); edits = edits.subspan(3))
    bytes[(edits[0] << 8 | edits[1]) % bytes.size()] = edits[2];
}

/// The low bits of `mode` choose one client's packet: an Initial, a Handshake or a 1-RTT packet.
/// The next says whether `frames` replaces or edits its content.
void send_frames(WebTransportNetwork& network, uint8_t mode, ByteSpan frames) {
  int packet_index = mode & 7;
  WebTransportClient& client =
      network.add_client(format_session_request("webtransport", kEchoTarget));
  bool is_sending_datagram = false;
  edit_frames = [&](MutableByteSpan plaintext) {
    if (!is_sending_datagram && (network.polled_client != &client || packet_index-- != 0)) return;
    if ((mode & 8) != 0) return apply_edits(frames, plaintext);
    std::ranges::fill(plaintext, 0);
    std::ranges::copy(frames.first(std::min(frames.size(), plaintext.size())), plaintext.begin());
  };
  network.run_for(10ms);
  is_sending_datagram = client.is_accepted() && !client.is_closed;
  if (is_sending_datagram) client.send_datagram(network.now(), 0, std::array<uint8_t, 1000>{});
  edit_frames = nullptr;
}

/// Each byte of `changes` chooses the address of a session's next datagram, and the time until the
/// following one.
void change_addresses(ByteSpan changes) {
  WebTransportNetwork network;
  WebTransportClient& client =
      network.add_client(format_session_request("webtransport", kEchoTarget));
  network.run_for(20ms);
  for (const uint8_t change : changes.first(std::min<size_t>(changes.size(), 32))) {
    if (client.is_closed) return;
    network.nat_generation = change % 4;
    client.send_datagram(network.now(), kSessionDatagramPrefix, as_byte_span("#uplink"));
    network.run_for((change / 4 % 8) * (change >= 224 ? 50ms : 1ms));
  }
}

}  // namespace

/// Replaces ngtcp2's function, because the fuzzer cannot forge an encrypted packet.
extern "C" int ngtcp2_crypto_encrypt_cb(uint8_t* ciphertext, const ngtcp2_crypto_aead* cipher,
                                        const ngtcp2_crypto_aead_ctx* context,
                                        const uint8_t* plaintext, size_t size, const uint8_t* nonce,
                                        size_t nonce_size, const uint8_t* header,
                                        size_t header_size) {
  std::vector<uint8_t> frames(plaintext, plaintext + size);
  if (edit_frames) edit_frames(frames);
  return ngtcp2_crypto_encrypt(ciphertext, cipher, context, frames.data(), size, nonce, nonce_size,
                               header, header_size);
}

/// Gives the input to a server as a connection's frames, as a request and as a UDP packet. Another
/// member's session must outlast all three. Another server gets it as a client's addresses.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  const ByteSpan input(data + 1, size - 1);
  change_addresses(input);
  WebTransportNetwork network;
  WebTransportClient& member =
      network.add_client(format_session_request("webtransport", kEchoTarget));
  network.add_client(std::string(as_string_view(input)));
  send_frames(network, data[0], input);

  std::vector<uint8_t> packet(input.begin(), input.end());
  network.server->receive_packet({.port = 9}, packet);
  // A shorter packet opens no connection.
  packet.resize(std::max<size_t>(size, 1200));
  network.server->receive_packet({.port = 9}, packet);
  network.run_for(50ms);

  member.send_datagram(network.now(), kSessionDatagramPrefix, as_byte_span("#uplink"));
  network.run_for(5ms);
  CUCKOO_CHECK(member.datagrams == std::vector<std::string>{"#uplink"});
  return 0;
}
