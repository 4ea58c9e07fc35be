#pragma once

#include <openssl/types.h>

#include <memory>

#include "protocol/crypto.h"

namespace cuckoo::protocol {

/// AES-128-GCM over a datagram that starts with a cleartext header. The header, zero-padded to 12
/// bytes, is the nonce: it is thereby authenticated, and must never repeat under one key.
/// Only the constructor allocates.
class PacketCipher {
 public:
  static constexpr size_t kTagBytes = 16;
  static constexpr size_t kMaxHeaderBytes = 12;

  /// Uses the first 16 bytes of `key`.
  explicit PacketCipher(const Key& key);

  /// Encrypts buffer[header_size, size) in place and appends the tag. Returns the datagram.
  ByteSpan encrypt(MutableByteSpan buffer, size_t header_size, size_t size);

  /// Returns the body, decrypted into `buffer`, or nothing if `datagram` is not authentic.
  std::optional<ByteSpan> decrypt(ByteSpan datagram, size_t header_size, MutableByteSpan buffer);

 private:
  void process(ByteSpan header, ByteSpan input, uint8_t* output, bool is_encrypting);

  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_;
};

}  // namespace cuckoo::protocol
