#pragma once

#include <algorithm>
#include <cstring>

#include "base/bytes.h"

namespace cuckoo::history {

/// A fast checksum that shares no code with the system under test. Not cryptographic.
inline uint32_t hash_payload(ByteSpan payload) {
  uint64_t hash = payload.size();
  const auto add_word = [&](uint64_t word) {
    hash = (hash ^ word) * 0x9e3779b97f4a7c15;
    hash ^= hash >> 32;
  };
  for (; payload.size() >= sizeof(uint64_t); payload = payload.subspan(sizeof(uint64_t))) {
    uint64_t word = 0;
    std::memcpy(&word, payload.data(), sizeof(word));
    add_word(word);
  }
  std::ranges::for_each(payload, add_word);
  return static_cast<uint32_t>(hash);
}

}  // namespace cuckoo::history
