#include "platform/server/rpc_frame.h"

#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "cluster/transport.h"

namespace cuckoo::platform {
namespace {

struct FrameHeader {
  RpcFrame::Kind kind;
  uint8_t method_size;
  boost::endian::little_uint32_t body_size;
  boost::endian::little_uint64_t call_id;
};
static_assert(sizeof(FrameHeader) == 14);

/// Moves bytes from `input` to `field`, and returns whether `field` has reached `size`.
bool fill_field(std::string& field, size_t size, std::string_view& input) {
  const std::string_view part = input.substr(0, size - field.size());
  field.reserve(size);
  field += part;
  input.remove_prefix(part.size());
  return field.size() == size;
}

}  // namespace

void append_frame(const RpcFrame& frame, std::string& output) {
  output.reserve(output.size() + sizeof(FrameHeader) + frame.method.size() + frame.body.size());
  append_frame_start(frame, frame.body.size(), output);
  output += frame.body;
}

void append_frame_start(const RpcFrame& frame, size_t body_size, std::string& output) {
  const FrameHeader header{frame.kind, static_cast<uint8_t>(frame.method.size()),
                           static_cast<uint32_t>(body_size), frame.call_id};
  output.append(reinterpret_cast<const char*>(&header), sizeof(header));
  output += frame.method;
}

Result<std::optional<RpcFrame>> RpcFrameParser::parse_frame(std::string_view& input) {
  if (!fill_field(header_, sizeof(FrameHeader), input)) return {std::nullopt};
  FrameHeader header;
  std::memcpy(&header, header_.data(), sizeof(header));
  if (header.kind < RpcFrame::Kind::kHello || header.kind > RpcFrame::Kind::kKeepAlive ||
      header.body_size > Transport::kMaxMessageBytes ||
      (header.kind == RpcFrame::Kind::kError && header.body_size == 0)) {
    return Error{ErrorCode::kUnknownOutcome, "malformed frame header"};
  }
  if (!fill_field(frame_.method, header.method_size, input) ||
      !fill_field(frame_.body, header.body_size, input)) {
    return {std::nullopt};
  }
  frame_.kind = header.kind;
  frame_.call_id = header.call_id;
  header_.clear();
  return std::optional(std::exchange(frame_, {}));
}

Future<Error> read_frames(platform::StreamPointer stream,
                          std::function<void(RpcFrame)> handle_frame,
                          std::function<void()> finish_read) {
  RpcFrameParser parser;
  while (true) {
    Result<std::string_view> input = co_await stream->read_some();
    if (!input) co_return input.error();
    if (input->empty()) co_return Error{ErrorCode::kUnknownOutcome, "closed by the peer"};
    while (!input->empty()) {
      Result<std::optional<RpcFrame>> frame = parser.parse_frame(*input);
      if (!frame) co_return frame.error();
      if (*frame) handle_frame(std::move(**frame));
    }
    finish_read();
  }
}

}  // namespace cuckoo::platform
