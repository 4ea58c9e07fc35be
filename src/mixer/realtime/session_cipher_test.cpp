#include "mixer/realtime/session_cipher.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "protocol/media_packets.h"

namespace cuckoo::mixer {
namespace {

TEST(SessionCipherTest, MatchesThePortableCipherAndRejectsAFlippedBitAtEverySize) {
  constexpr size_t kHeaderBytes = 9;
  std::mt19937 random(1);
  for (size_t size = kHeaderBytes + 1; size + SessionCipher::kTagBytes <= kMaxDatagramBytes;
       ++size) {
    SCOPED_TRACE(size);
    protocol::Key key;
    protocol::DatagramBuffer plaintext;
    std::ranges::generate(key, std::ref(random));
    std::ranges::generate(plaintext, std::ref(random));
    SessionCipher cipher(key);
    protocol::DatagramBuffer expected = plaintext;
    protocol::PacketCipher(key).encrypt(expected, kHeaderBytes, size);
    protocol::DatagramBuffer encrypted = plaintext;
    const ByteSpan datagram = cipher.encrypt(encrypted, kHeaderBytes, size);
    ASSERT_EQ(encrypted, expected);

    protocol::DatagramBuffer buffer;
    const std::optional<ByteSpan> body = cipher.decrypt(datagram, kHeaderBytes, buffer);
    ASSERT_TRUE(body);
    ASSERT_TRUE(std::ranges::equal(*body, std::span(plaintext).first(size).subspan(kHeaderBytes)));
    encrypted[random() % datagram.size()] ^= 1U << random() % 8;
    ASSERT_FALSE(cipher.decrypt(datagram, kHeaderBytes, buffer));
  }
}

}  // namespace
}  // namespace cuckoo::mixer
