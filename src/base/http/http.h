#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/future.h"
#include "base/time.h"

namespace cuckoo::http {

inline constexpr const char* kLyricsContentType = "text/x-lrc";

/// Names are lower case, as are the received values that consist of tokens: Accept,
/// Accept-Encoding, Content-Type, Expect and Range. Repeated fields are joined with ", ".
using Headers = std::map<std::string, std::string>;

/// Returns the next part of a streamed body, or an empty string at its end. The next call is made
/// only after the last one has resolved. Destroying the reader abandons the stream.
using BodyReader = std::function<Future<Result<std::string>>()>;

struct Request {
  std::string method = "GET";
  /// Path and query, percent-encoded.
  std::string target = "/";
  Headers headers;
  std::string body;
  /// A server sets this instead of `body` for audio and lyrics. It reads nothing ahead, and
  /// is valid until the handler has answered.
  BodyReader body_reader;
  /// True once the client has closed the connection, so that nobody waits for the response.
  std::function<bool()> is_abandoned = [] { return false; };
  /// True for HTTP/1.0, in which a body without a length looks complete wherever it is cut.
  bool needs_content_length = false;
};

struct Response {
  int status = 200;
  Headers headers;
  std::string body;
  /// If set, replaces `body`. A server reads the next part when the last is written, uses chunked
  /// encoding unless `headers` has content-length, and closes the connection on an error.
  BodyReader body_reader;
  /// Waits until a check of the client's access is due, and makes it unless `is_received()`. A
  /// server repeats the call until the client has received the streamed body. If it fails, the
  /// server resets the connection, which discards what the kernel has yet to send.
  std::function<Future<Status>(std::function<bool()> is_received)> await_access_check;
};

/// Returns an empty string if the header is absent.
std::string get_header(const Headers& headers, const std::string& name);

/// Returns the token of "Authorization: Bearer TOKEN", or an empty string.
std::string get_bearer_token(const Headers& headers);

/// For tokens, which ignore the case of ASCII letters in any locale.
std::string to_lower_case(std::string text);

/// Answers one request. The server omits the body of a response to HEAD.
using Handler = std::function<Future<Response>(Request)>;

/// `origin` is a URL for parse_base_url(). Any HTTP status is a success. A call
/// fails with kUnavailable if the request certainly was not sent, with kInvalidArgument if it is
/// malformed, and otherwise with kUnknownOutcome.
class Client {
 public:
  virtual ~Client() = default;

  /// Resolves within `timeout`, with the whole body.
  virtual Future<Result<Response>> send_request(std::string origin, Request request,
                                                Duration timeout) = 0;

  /// Resolves within `timeout`, with a body_reader whose calls each time out after `read_timeout`.
  virtual Future<Result<Response>> open_stream(std::string origin, Request request,
                                               Duration timeout, Duration read_timeout) = 0;
};

struct Origin {
  bool uses_tls = false;
  /// "HOST:PORT", with an IPv6 host in brackets.
  std::string address;
  /// Precedes every request's target, as behind a reverse proxy. It has no trailing slash.
  std::string path_prefix;
};

/// Parses "http[s]://HOST[:PORT][/PATH]". The scheme can have any letter case.
Result<Origin> parse_base_url(std::string_view text);
/// As parse_base_url(), but refuses a path.
Result<Origin> parse_origin(std::string_view text);
/// Returns `url` ready for a path to be appended.
std::string remove_trailing_slashes(std::string_view url);

}  // namespace cuckoo::http
