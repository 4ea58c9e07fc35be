#include "protocol/packet_cipher.h"

#include <nettle/gcm.h>
#include <nettle/memops.h>
#include <nettle/nettle-meta.h>

#include <algorithm>

#include "base/check.h"

namespace cuckoo::protocol {
namespace {

void start_packet(gcm_aes128_ctx& context, const aes128_ctx& round_keys, ByteSpan header) {
  std::array<uint8_t, PacketCipher::kMaxHeaderBytes> nonce{};
  CUCKOO_CHECK(header.size() <= nonce.size());
  std::ranges::copy(header, nonce.begin());
  context.cipher = round_keys;
  gcm_set_key(&context.key, &context.cipher, nettle_aes128.encrypt);
  gcm_aes128_set_iv(&context, nonce.size(), nonce.data());
}

}  // namespace

PacketCipher::PacketCipher(const Key& key) { aes128_set_encrypt_key(&round_keys_, key.data()); }

ByteSpan PacketCipher::encrypt(MutableByteSpan buffer, size_t header_size, size_t size) {
  CUCKOO_CHECK(size + kTagBytes <= buffer.size());
  gcm_aes128_ctx context;
  start_packet(context, round_keys_, buffer.first(header_size));
  gcm_aes128_encrypt(&context, size - header_size, &buffer[header_size], &buffer[header_size]);
  gcm_aes128_digest(&context, kTagBytes, &buffer[size]);
  return buffer.first(size + kTagBytes);
}

std::optional<ByteSpan> PacketCipher::decrypt(ByteSpan datagram, size_t header_size,
                                              MutableByteSpan buffer) {
  if (datagram.size() <= header_size + kTagBytes || datagram.size() > buffer.size()) {
    return std::nullopt;
  }
  const size_t body_size = datagram.size() - header_size - kTagBytes;
  gcm_aes128_ctx context;
  start_packet(context, round_keys_, datagram.first(header_size));
  gcm_aes128_decrypt(&context, body_size, buffer.data(), &datagram[header_size]);
  std::array<uint8_t, kTagBytes> tag;
  gcm_aes128_digest(&context, tag.size(), tag.data());
  if (memeql_sec(tag.data(), datagram.last(kTagBytes).data(), kTagBytes) == 0) return std::nullopt;
  return buffer.first(body_size);
}

}  // namespace cuckoo::protocol
