#include "protocol/crypto.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "common/check.h"

namespace cuckoo::protocol {

Key compute_sha256(ByteSpan data) {
  Key digest;
  CUCKOO_CHECK(SHA256(data.data(), data.size(), digest.data()) != nullptr);
  return digest;
}

Key compute_hmac(const Key& key, std::string_view label, std::initializer_list<ByteSpan> parts) {
  std::string message(label);
  message.push_back('\0');
  for (const ByteSpan part : parts) message.append(as_string_view(part));
  Key digest;
  CUCKOO_CHECK(HMAC(EVP_sha256(), key.data(), key.size(), as_byte_span(message).data(),
                    message.size(), digest.data(), nullptr) != nullptr);
  return digest;
}

bool is_equal_in_constant_time(ByteSpan left, ByteSpan right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace cuckoo::protocol
