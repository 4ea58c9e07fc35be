#pragma once

#include <optional>

#include "base/bytes.h"

namespace cuckoo::platform {

/// Removes a variable-length integer (RFC 9000, section 16). Returns nothing if it is incomplete.
std::optional<uint64_t> consume_quic_integer(ByteSpan& bytes);

/// Replaces each NEW_CONNECTION_ID in a decrypted packet by PING and PADDING, because ngtcp2 0.12
/// aborts at some sequences of them. A connection needs only the peer's first id. Returns false if
/// a frame is unknown or incomplete.
bool remove_connection_id_frames(MutableByteSpan frames);

}  // namespace cuckoo::platform
