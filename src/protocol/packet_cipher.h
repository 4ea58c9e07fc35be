#pragma once

#include <nettle/aes.h>

#include "base/prefetch.h"
#include "protocol/crypto.h"

namespace cuckoo::protocol {

/// AES-128-GCM over a datagram that starts with a cleartext header. The header, zero-padded to 12
/// bytes, is the nonce: it is thereby authenticated, and must never repeat under one key.
class Cipher {
 public:
  static constexpr size_t kTagBytes = 16;
  static constexpr size_t kMaxHeaderBytes = 12;

  /// Encrypts buffer[header_size, size) in place and appends the tag. Returns the datagram.
  ByteSpan encrypt(MutableByteSpan buffer, size_t header_size, size_t size);

  /// Returns the body, decrypted into `buffer`, or nothing if `datagram` is not authentic.
  std::optional<ByteSpan> decrypt(ByteSpan datagram, size_t header_size, MutableByteSpan buffer);

 protected:
  enum class Direction { kEncrypt, kDecrypt };
  using Nonce = std::array<uint8_t, kMaxHeaderBytes>;

  ~Cipher() = default;

 private:
  /// Writes input.size() bytes to `output`, which may equal input.data(), and kTagBytes to `tag`.
  virtual void transform_body(Direction direction, const Nonce& nonce, ByteSpan input,
                              uint8_t* output, uint8_t* tag) const = 0;
};

/// The implementation for any CPU. Holds only the round keys: deriving the hash key for each packet
/// costs less than the cache misses of a stored 4 kB context.
class PacketCipher final : public Cipher {
 public:
  /// Uses the first 16 bytes of `key`.
  explicit PacketCipher(const Key& key);

  void prefetch_keys(size_t /*datagram_size*/) const { prefetch_object(*this); }

 private:
  void transform_body(Direction direction, const Nonce& nonce, ByteSpan input, uint8_t* output,
                      uint8_t* tag) const override;

  aes128_ctx round_keys_{};
};

}  // namespace cuckoo::protocol
