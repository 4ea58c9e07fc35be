#pragma once

#include "protocol/packet_cipher.h"

namespace cuckoo::mixer {

#ifdef __x86_64__

/// The cipher of libipsec-mb, which takes a third of the time of protocol::PacketCipher. Apps do
/// not link it, because the library has 12 MB and exists only for x86-64.
class SessionCipher final : public protocol::Cipher {
 public:
  /// Uses the first 16 bytes of `key`.
  explicit SessionCipher(const protocol::Key& key);

  /// Loads the keys that a datagram of `datagram_size` bytes reads on this CPU.
  void prefetch_keys(size_t datagram_size) const;

 private:
  void transform_body(Direction direction, const Nonce& nonce, ByteSpan input, uint8_t* output,
                      uint8_t* tag) const override;

  /// A gcm_key_data.
  alignas(64) std::array<std::byte, 1024> key_data_{};
};

#else
using SessionCipher = protocol::PacketCipher;
#endif

}  // namespace cuckoo::mixer
