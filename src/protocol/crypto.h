#pragma once

#include <array>
#include <initializer_list>
#include <optional>
#include <string>

#include "base/bytes.h"

namespace cuckoo::protocol {

/// A secret, or a SHA-256 or HMAC-SHA-256 value.
using Key = std::array<uint8_t, 32>;

Key compute_sha256(ByteSpan data);

/// HMAC-SHA-256 under `key` of `label`, a zero byte, and `parts` concatenated. Serves both to
/// authenticate and to derive keys; each use has its own label.
Key compute_hmac(const Key& key, std::string_view label,
                 std::initializer_list<ByteSpan> parts = {});

bool is_equal_in_constant_time(ByteSpan left, ByteSpan right);

}  // namespace cuckoo::protocol
