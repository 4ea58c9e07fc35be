#include "platform/browser/websocket_codec.h"

#include <fmt/core.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <boost/algorithm/string/predicate.hpp>

#include "base/datagram.h"

namespace cuckoo::platform {
namespace {

constexpr uint8_t kFinalBit = 0x80;
constexpr uint8_t kMaskBit = 0x80;
constexpr size_t kMaskBytes = 4;
constexpr size_t kMaxShortLength = 125;
/// The lengths that stand for a following 16-bit and 64-bit length.
constexpr uint8_t kLength16 = 126;
constexpr uint8_t kLength64 = 127;

}  // namespace

std::optional<std::string> format_websocket_acceptance(const http::Headers& headers) {
  constexpr size_t kKeyLength = 24;
  const std::string key = http::get_header(headers, "sec-websocket-key");
  if (!boost::iequals(http::get_header(headers, "upgrade"), "websocket") ||
      http::get_header(headers, "sec-websocket-version") != "13" || key.size() != kKeyLength)
    return std::nullopt;
  const std::string text = key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
  std::array<uint8_t, SHA_DIGEST_LENGTH> digest{};
  SHA1(as_byte_span(text).data(), text.size(), digest.data());
  std::array<uint8_t, 32> base64{};
  const size_t length = EVP_EncodeBlock(base64.data(), digest.data(), digest.size());
  return fmt::format(
      "HTTP/1.1 101 Switching Protocols\r\nupgrade: websocket\r\nconnection: upgrade\r\n"
      "sec-websocket-accept: {}\r\n\r\n",
      as_string_view({base64.data(), length}));
}

void append_websocket_frame(WebSocketOpcode opcode, ByteSpan payload, std::string& bytes) {
  bytes += static_cast<char>(kFinalBit | static_cast<uint8_t>(opcode));
  if (payload.size() > kMaxShortLength) {
    bytes += static_cast<char>(kLength16);
    bytes += static_cast<char>(payload.size() >> 8);
  }
  bytes += static_cast<char>(payload.size() & 0xFF);
  bytes += as_string_view(payload);
}

bool WebSocketParser::parse_input(std::string_view bytes, const MessageHandler& handler) {
  input_ += bytes;
  ByteSpan remaining = as_byte_span(input_);
  while (remaining.size() >= 2 + kMaskBytes) {
    size_t length = remaining[1] & ~kMaskBit;
    if ((remaining[1] & kMaskBit) == 0 || length == kLength64) return false;
    const size_t mask_offset = length == kLength16 ? 4 : 2;
    if (length == kLength16) length = remaining[2] << 8 | remaining[3];
    if (length > kMaxDatagramBytes) return false;
    const size_t payload_offset = mask_offset + kMaskBytes;
    if (remaining.size() < payload_offset + length) break;
    std::array<uint8_t, kMaxDatagramBytes> payload;
    for (size_t i = 0; i < length; ++i)
      payload[i] = remaining[payload_offset + i] ^ remaining[mask_offset + i % kMaskBytes];
    if (!handle_frame(remaining[0], std::span(payload).first(length), handler)) return false;
    remaining = remaining.subspan(payload_offset + length);
  }
  input_.erase(0, input_.size() - remaining.size());
  return true;
}

bool WebSocketParser::handle_frame(uint8_t first_byte, ByteSpan payload,
                                   const MessageHandler& handler) {
  const bool is_final = (first_byte & kFinalBit) != 0;
  // A reserved bit makes the opcode unknown.
  const auto opcode = static_cast<WebSocketOpcode>(first_byte & ~kFinalBit);
  if (opcode == WebSocketOpcode::kPing || opcode == WebSocketOpcode::kPong) {
    if (!is_final || payload.size() > kMaxShortLength) return false;
    if (opcode == WebSocketOpcode::kPing) handler(opcode, payload);
    return true;
  }
  if (opcode != (message_ ? WebSocketOpcode::kContinuation : WebSocketOpcode::kBinary))
    return false;
  if (!message_) message_.emplace();
  *message_ += as_string_view(payload);
  if (message_->size() > kMaxDatagramBytes) return false;
  if (is_final) handler(WebSocketOpcode::kBinary, as_byte_span(*std::exchange(message_, {})));
  return true;
}

}  // namespace cuckoo::platform
