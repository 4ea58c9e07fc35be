#pragma once

#include "base/http/http.h"
#include "platform/stream.h"

namespace cuckoo::platform {

/// Incrementally parses the HTTP/1.1 messages of one connection.
class HttpParser {
 public:
  enum class Kind { kRequest, kResponse, kResponseToHead };

  struct Message {
    std::string method;
    std::string target;
    int status = 0;
    bool is_http_1_1 = false;
    bool keeps_alive = false;
    http::Headers headers;
    /// Grows as input is parsed. The caller may empty it.
    std::string body;
    bool has_headers = false;
    bool is_complete = false;
  };

  /// Begins the next message, keeping input that the last one did not use.
  void start_message(Kind kind, uint64_t max_body_bytes);
  /// Parses the kept input and `bytes` up to the end of the message. Fails with kNoCapacity if the
  /// headers or the body are too long, and with kInvalidArgument if they are malformed.
  Status parse_input(std::string_view bytes);
  /// Parses input from `stream` until the headers end, the body grows or the message ends.
  Future<Status> read_input(Stream& stream);

  Message& get_message() { return message_; }

 private:
  /// Returns the number of bytes used. An empty input means the end of the stream.
  std::function<Result<size_t>(std::string_view input, Message&)> parse_step_;
  std::string input_;
  Message message_;
};

/// Returns `start_line`, the fields and the empty line after them. Fails with kInvalidArgument if
/// any of them contains a line break.
Result<std::string> format_http_header(std::string_view start_line, const http::Headers& headers);

}  // namespace cuckoo::platform
