#include "protocol/packet_cipher.h"

#include <openssl/evp.h>

#include <algorithm>

#include "common/check.h"

namespace cuckoo::protocol {

PacketCipher::PacketCipher(const Key& key) : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  CUCKOO_CHECK(
      EVP_CipherInit_ex2(context_.get(), EVP_aes_128_gcm(), key.data(), nullptr, 1, nullptr) == 1);
}

void PacketCipher::process(ByteSpan header, ByteSpan input, uint8_t* output, bool is_encrypting) {
  std::array<uint8_t, kMaxHeaderBytes> nonce{};
  CUCKOO_CHECK(header.size() <= nonce.size());
  std::ranges::copy(header, nonce.begin());
  int size = 0;
  CUCKOO_CHECK(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, nonce.data(), is_encrypting,
                                  nullptr) == 1);
  CUCKOO_CHECK(EVP_CipherUpdate(context_.get(), output, &size, input.data(),
                                static_cast<int>(input.size())) == 1);
}

ByteSpan PacketCipher::encrypt(MutableByteSpan buffer, size_t header_size, size_t size) {
  CUCKOO_CHECK(size + kTagBytes <= buffer.size());
  const MutableByteSpan body = buffer.subspan(header_size, size - header_size);
  process(buffer.first(header_size), body, body.data(), true);
  int final_size = 0;
  CUCKOO_CHECK(EVP_CipherFinal_ex(context_.get(), &buffer[size], &final_size) == 1);
  CUCKOO_CHECK(
      EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, &buffer[size]) == 1);
  return buffer.first(size + kTagBytes);
}

std::optional<ByteSpan> PacketCipher::decrypt(ByteSpan datagram, size_t header_size,
                                              MutableByteSpan buffer) {
  if (datagram.size() <= header_size + kTagBytes || datagram.size() > buffer.size())
    return std::nullopt;
  const ByteSpan body = datagram.subspan(header_size, datagram.size() - header_size - kTagBytes);
  process(datagram.first(header_size), body, buffer.data(), false);
  std::array<uint8_t, kTagBytes> tag;
  std::ranges::copy(datagram.last(kTagBytes), tag.begin());
  CUCKOO_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag.data()) ==
               1);
  int final_size = 0;
  if (EVP_CipherFinal_ex(context_.get(), &buffer[body.size()], &final_size) != 1)
    return std::nullopt;
  return buffer.first(body.size());
}

}  // namespace cuckoo::protocol
