#include "protocol/packet_cipher.h"

#include <nettle/gcm.h>
#include <nettle/memops.h>
#include <nettle/nettle-meta.h>

#include <algorithm>

#include "base/check.h"

namespace cuckoo::protocol {

ByteSpan Cipher::encrypt(MutableByteSpan buffer, size_t header_size, size_t size) {
  CUCKOO_CHECK(header_size <= kMaxHeaderBytes && size + kTagBytes <= buffer.size());
  Nonce nonce{};
  std::copy_n(buffer.begin(), header_size, nonce.begin());
  const MutableByteSpan body = buffer.subspan(header_size, size - header_size);
  transform_body(Direction::kEncrypt, nonce, body, body.data(), &buffer[size]);
  return buffer.first(size + kTagBytes);
}

std::optional<ByteSpan> Cipher::decrypt(ByteSpan datagram, size_t header_size,
                                        MutableByteSpan buffer) {
  CUCKOO_CHECK(header_size <= kMaxHeaderBytes);
  if (datagram.size() <= header_size + kTagBytes || datagram.size() > buffer.size()) {
    return std::nullopt;
  }
  Nonce nonce{};
  std::copy_n(datagram.begin(), header_size, nonce.begin());
  const ByteSpan body = datagram.subspan(header_size, datagram.size() - header_size - kTagBytes);
  std::array<uint8_t, kTagBytes> tag;
  transform_body(Direction::kDecrypt, nonce, body, buffer.data(), tag.data());
  if (memeql_sec(tag.data(), datagram.last(kTagBytes).data(), kTagBytes) == 0) return std::nullopt;
  return buffer.first(body.size());
}

PacketCipher::PacketCipher(const Key& key) { aes128_set_encrypt_key(&round_keys_, key.data()); }

void PacketCipher::transform_body(Direction direction, const Nonce& nonce, ByteSpan input,
                                  uint8_t* output, uint8_t* tag) const {
  gcm_aes128_ctx context;
  context.cipher = round_keys_;
  gcm_set_key(&context.key, &context.cipher, nettle_aes128.encrypt);
  gcm_aes128_set_iv(&context, nonce.size(), nonce.data());
  const auto transform = direction == Direction::kEncrypt ? gcm_aes128_encrypt : gcm_aes128_decrypt;
  transform(&context, input.size(), output, input.data());
  gcm_aes128_digest(&context, kTagBytes, tag);
}

}  // namespace cuckoo::protocol
