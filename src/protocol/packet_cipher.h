#pragma once

#include <nettle/aes.h>

#include "protocol/crypto.h"

namespace cuckoo::protocol {

/// AES-128-GCM over a datagram that starts with a cleartext header. The header, zero-padded to 12
/// bytes, is the nonce: it is thereby authenticated, and must never repeat under one key.
/// Holds only the round keys: deriving the hash key for each packet costs less than the cache
/// misses of a stored 4 kB context.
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
  aes128_ctx round_keys_{};
};

}  // namespace cuckoo::protocol
