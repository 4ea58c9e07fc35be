#pragma once

#include <optional>

#include "platform/stream.h"

namespace cuckoo::platform {

/// One message between nodes. The format is in docs/node-links.md.
struct RpcFrame {
  enum class Kind : uint8_t {
    kHello = 1,  ///< `body` identifies the caller, and `call_id` numbers its connections.
    kRequest,
    kReply,
    kError,  ///< `body` is one byte of ErrorCode, then the message.
    kKeepAlive,
  };

  Kind kind = Kind::kKeepAlive;
  uint64_t call_id = 0;
  std::string method;
  std::string body;
};

inline constexpr size_t kMaxMethodBytes = 255;

void append_frame(const RpcFrame& frame, std::string& output);
/// Ignores `frame.body`. The caller then appends a body of `body_size` bytes.
void append_frame_start(const RpcFrame& frame, size_t body_size, std::string& output);

/// Splits a byte stream into frames.
class RpcFrameParser {
 public:
  /// Removes bytes from the front of `input` until it is empty or a frame is complete.
  Result<std::optional<RpcFrame>> parse_frame(std::string_view& input);

 private:
  std::string header_;
  RpcFrame frame_;
};

/// Passes each frame to `handle_frame`, and calls `finish_read` after the frames, if any, of each
/// read. Returns why the stream ended.
Future<Error> read_frames(platform::StreamPointer stream,
                          std::function<void(RpcFrame)> handle_frame,
                          std::function<void()> finish_read);

}  // namespace cuckoo::platform
