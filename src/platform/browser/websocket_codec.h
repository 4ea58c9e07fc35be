#pragma once

#include <functional>
#include <string>

#include "base/bytes.h"
#include "base/http/http.h"

// The server's side of RFC 6455, for binary messages of at most kMaxDatagramBytes.

namespace cuckoo::platform {

enum class WebSocketOpcode : uint8_t {
  kContinuation = 0,
  kBinary = 2,
  kPing = 9,
  kPong = 10,
};

/// Returns the 101 response, or nothing if `headers` do not ask for a WebSocket.
std::optional<std::string> format_websocket_acceptance(const http::Headers& headers);

/// Appends one unmasked frame. `payload` has fewer than 65,536 bytes.
void append_websocket_frame(WebSocketOpcode opcode, ByteSpan payload, std::string& bytes);

/// Incrementally parses a client's frames.
class WebSocketParser {
 public:
  /// Receives whole kBinary messages, and kPing.
  using MessageHandler = std::function<void(WebSocketOpcode, ByteSpan payload)>;

  /// Returns false at a close frame, and at a frame that is malformed, too long or of text.
  bool parse_input(std::string_view bytes, const MessageHandler& handler);

 private:
  bool handle_frame(uint8_t first_byte, ByteSpan payload, const MessageHandler& handler);

  std::string input_;
  /// Set between the first and the last fragment of a message.
  std::optional<std::string> message_;
};

}  // namespace cuckoo::platform
