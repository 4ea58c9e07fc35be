// Links: cuckoo_browser_relay

#include "base/check.h"
#include "base/datagram.h"
#include "platform/browser/websocket_codec.h"

/// The messages must not depend on where the input is split.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace cuckoo;
  const std::string_view input = as_string_view({data, size});
  const auto parse_messages = [&](size_t split_offset) {
    std::string frames;
    const auto append_message = [&](platform::WebSocketOpcode opcode, ByteSpan payload) {
      CUCKOO_CHECK(payload.size() <= kMaxDatagramBytes);
      platform::append_websocket_frame(opcode, payload, frames);
    };
    platform::WebSocketParser parser;
    const bool is_valid = parser.parse_input(input.substr(0, split_offset), append_message) &&
                          parser.parse_input(input.substr(split_offset), append_message);
    return std::pair(is_valid, frames);
  };
  CUCKOO_CHECK(parse_messages(0) == parse_messages(size / 3));
  return 0;
}
