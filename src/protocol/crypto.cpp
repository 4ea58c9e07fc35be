#include "protocol/crypto.h"

#include <nettle/hmac.h>
#include <nettle/memops.h>
#include <nettle/sha2.h>

namespace cuckoo::protocol {

Key compute_sha256(ByteSpan data) {
  sha256_ctx context;
  sha256_init(&context);
  if (!data.empty()) sha256_update(&context, data.size(), data.data());
  Key digest;
  sha256_digest(&context, digest.size(), digest.data());
  return digest;
}

Key compute_hmac(const Key& key, std::string_view label, std::initializer_list<ByteSpan> parts) {
  hmac_sha256_ctx context;
  hmac_sha256_set_key(&context, key.size(), key.data());
  const auto append_bytes = [&](ByteSpan bytes) {
    if (!bytes.empty()) hmac_sha256_update(&context, bytes.size(), bytes.data());
  };
  append_bytes(as_byte_span(label));
  append_bytes(std::array<uint8_t, 1>{});
  for (const ByteSpan part : parts) append_bytes(part);
  Key digest;
  hmac_sha256_digest(&context, digest.size(), digest.data());
  return digest;
}

bool is_equal_in_constant_time(ByteSpan left, ByteSpan right) {
  return left.size() == right.size() && memeql_sec(left.data(), right.data(), left.size()) != 0;
}

}  // namespace cuckoo::protocol
