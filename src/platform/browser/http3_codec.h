#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/result.h"

// The part of HTTP/3 (RFC 9114) that opens one WebTransport session, which carries only datagrams.

namespace cuckoo::platform {

/// The flow control window of each stream, which is never extended.
inline constexpr size_t kMaxHttp3StreamBytes = 4096;
/// The stream of a connection's only request.
inline constexpr int64_t kSessionStreamId = 0;
/// Starts each datagram (RFC 9297): kSessionStreamId divided by four.
inline constexpr uint8_t kSessionDatagramPrefix = 0;

/// The content of the server's control stream. It is static.
ByteSpan get_server_control_stream();
/// The HEADERS frame that accepts a session. It is static.
ByteSpan get_session_acceptance();

/// Returns the :path of the request at the start of a stream, or nothing while its HEADERS frame is
/// incomplete. Fails if the request is malformed or does not ask for a WebTransport session.
Result<std::optional<std::string>> parse_session_request(ByteSpan bytes);

}  // namespace cuckoo::platform
