#include "platform/server/http_server.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/beast/http/status.hpp>

#include "base/log.h"
#include "platform/http_codec.h"
#include "platform/server/connection_table.h"

namespace cuckoo::platform {
namespace {

constexpr Duration kLingerTimeout = 2s;
constexpr Duration kMaxDrainPollInterval = 500ms;
constexpr size_t kMaxReadBytes = 16 << 10;

/// The part of a server that its connections keep alive.
struct HttpServerState {
  Scheduler& scheduler;
  HttpServerOptions options;
  http::Handler handler;
  ConnectionTable connections{options.max_connections};
  bool is_stopped = false;
};

/// Has the format of the API's errors. `message` must need no JSON escaping.
http::Response make_refusal(int status, std::string_view code, std::string_view message) {
  return {.status = status,
          .headers = {{"content-type", "application/json"}},
          .body = fmt::format(R"({{"error":{{"code":"{}","message":"{}"}}}})", code, message)};
}

/// A streamed body that the client may not have received yet, and whose access can end.
struct GuardedBody {
  Stream& stream;
  /// The server has written the last part.
  bool is_written = false;
};

/// `weak_body` expires with the connection, or at its next request.
Detached check_body_access(std::weak_ptr<GuardedBody> weak_body,
                           decltype(http::Response::await_access_check) await_access_check) {
  const auto is_received = [weak_body] {
    const std::shared_ptr<GuardedBody> body = weak_body.lock();
    return !body || (body->is_written && body->stream.get_send_queue_bytes() == 0);
  };
  while (true) {
    const Status status = co_await await_access_check(is_received);
    if (is_received()) co_return;
    if (status) continue;
    weak_body.lock()->stream.abort_connection();
    co_return;
  }
}

class HttpConnection {
 public:
  HttpConnection(HttpServerState& server, platform::Stream& stream)
      : server_(server), stream_(stream) {}

  /// Returns whether the connection can carry another request.
  Future<bool> serve_request() {
    const Status status = co_await read_request();
    if (status.has_error(ErrorCode::kUnknownOutcome) || server_.is_stopped) co_return false;
    guarded_body_.reset();
    if (!status) co_return co_await refuse_request(describe_bad_request(status.error()));
    const bool is_streamed = has_streamed_body();
    http::Request request{message_.method, std::move(message_.target), std::move(message_.headers)};
    request.needs_content_length = !message_.is_http_1_1;
    request.is_abandoned = [weak_stream = stream_.weak_from_this()] {
      const StreamPointer stream = weak_stream.lock();
      return !stream || stream->is_closed();
    };
    if (is_streamed) {
      request.body_reader = [this] { return read_body_part(); };
    } else {
      request.body = std::move(message_.body);
    }
    http::Response response = co_await server_.handler(std::move(request));
    if (!message_.is_complete) co_return co_await refuse_request(std::move(response));
    const bool is_written = co_await write_response(std::move(response));
    co_return is_written&& message_.keeps_alive;
  }

  /// Waits until the client has received the last guarded body, because the kernel would send the
  /// rest of it after close(), without any check.
  Future<> drain_guarded_body() {
    if (!guarded_body_) co_return Unit();
    start_timeout();
    for (Duration delay = 1ms; stream_.get_send_queue_bytes() != 0 && !stream_.is_closed();
         delay = std::min(2 * delay, kMaxDrainPollInterval))
      co_await server_.scheduler.sleep_for(delay);
    co_return Unit();
  }

  /// Discards input after the response: closing with unread input would reset the connection, and
  /// the client could lose the response. Returns false.
  Future<bool> refuse_request(http::Response response) {
    message_.keeps_alive = false;
    co_await write_response(std::move(response));
    stream_.set_deadline(server_.scheduler.now() + kLingerTimeout);
    while (true) {
      const Result<std::string_view> bytes = co_await stream_.read_some();
      if (!bytes || bytes->empty()) co_return false;
    }
  }

 private:
  [[nodiscard]] http::Response describe_bad_request(const Error& error) const {
    if (error.code != ErrorCode::kNoCapacity) {
      return make_refusal(400, "invalid_argument", error.message);
    }
    return make_refusal(413, "invalid_argument",
                        fmt::format("{}: a request has at most 16 KiB of headers and {} bytes of "
                                    "body, unless its Content-Type is audio",
                                    error.message, server_.options.max_body_bytes));
  }

  void start_timeout() { stream_.set_idle_timeout(server_.options.io_timeout); }

  [[nodiscard]] bool has_streamed_body() const {
    const std::string type = http::get_header(message_.headers, "content-type");
    return boost::istarts_with(type, "audio/") ||
           boost::istarts_with(type, http::kLyricsContentType);
  }

  /// Leaves a streamed body to read_body_part().
  Future<Status> read_request() {
    parser_.start_message(HttpParser::Kind::kRequest, std::numeric_limits<uint64_t>::max());
    start_timeout();
    Status status = co_await parser_.read_input(stream_);
    if (status && !message_.is_complete &&
        http::get_header(message_.headers, "expect") == "100-continue") {
      co_await write_bytes("HTTP/1.1 100 Continue\r\n\r\n");
    }
    start_timeout();
    while (status && !has_streamed_body()) {
      if (message_.body.size() > server_.options.max_body_bytes) {
        status = Error{ErrorCode::kNoCapacity, "body limit exceeded"};
      } else if (message_.is_complete) {
        break;
      } else {
        status = co_await parser_.read_input(stream_);
      }
    }
    stream_.set_deadline(Time::max());
    co_return status;
  }

  Future<Result<std::string>> read_body_part() {
    Status status;
    start_timeout();
    if (message_.body.empty() && !message_.is_complete)
      status = co_await parser_.read_input(stream_);
    stream_.set_deadline(Time::max());
    if (!status) co_return status.error();
    co_return std::exchange(message_.body, {});
  }

  Future<bool> write_bytes(std::string bytes) {
    start_timeout();
    const Status status = co_await stream_.write_all(std::move(bytes));
    stream_.set_deadline(Time::max());
    co_return static_cast<bool>(status);
  }

  Future<bool> write_response(http::Response response) {
    const bool has_content = response.status != 204 && response.status != 304;
    if (has_content && !response.body_reader) {
      response.headers.emplace("content-length", std::to_string(response.body.size()));
    }
    const bool is_chunked =
        has_content && message_.is_http_1_1 && !response.headers.contains("content-length");
    if (is_chunked) response.headers["transfer-encoding"] = "chunked";
    const auto wall_time = std::chrono::system_clock::to_time_t(server_.scheduler.get_wall_time());
    response.headers["date"] = fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(wall_time));
    if (!message_.keeps_alive) response.headers["connection"] = "close";
    const std::string_view reason =
        obsolete_reason(boost::beast::http::int_to_status(response.status));
    Result<std::string> bytes = platform::format_http_header(
        fmt::format("HTTP/1.1 {} {}", response.status, reason), response.headers);
    if (!bytes) {
      log_error("cannot send a response: {}", bytes.error().message);
      co_return false;
    }
    const bool sends_body = has_content && message_.method != "HEAD";
    if (sends_body && !response.body_reader) *bytes += response.body;
    const bool is_written = co_await write_bytes(std::move(*bytes));
    if (!is_written || !sends_body || !response.body_reader) co_return is_written;
    if (response.await_access_check) {
      guarded_body_ = std::make_shared<GuardedBody>(GuardedBody{stream_});
      check_body_access(guarded_body_, std::move(response.await_access_check));
    }
    const bool is_body_written =
        co_await write_streamed_body(std::move(response.body_reader), is_chunked);
    if (guarded_body_) guarded_body_->is_written = true;
    co_return is_body_written;
  }

  Future<bool> write_streamed_body(http::BodyReader read_part, bool is_chunked) {
    while (!server_.is_stopped) {
      Result<std::string> part = co_await read_part();
      if (!part) break;
      const bool is_last = part->empty();
      if (is_chunked) *part = fmt::format("{:x}\r\n{}\r\n", part->size(), *part);
      const bool is_written = co_await write_bytes(std::move(*part));
      if (!is_written || is_last) co_return is_written;
    }
    co_return false;
  }

  HttpServerState& server_;
  platform::Stream& stream_;
  HttpParser parser_;
  HttpParser::Message& message_ = parser_.get_message();
  /// Of the last response, until the next request.
  std::shared_ptr<GuardedBody> guarded_body_;
};

Detached serve_http_stream(std::shared_ptr<HttpServerState> server,
                           platform::StreamPointer stream) {
  HttpConnection connection(*server, *stream);
  stream->set_max_read_bytes(kMaxReadBytes);
  const ConnectionTable::ClientId client_id = get_client_id(stream->get_remote_address());
  if (!server->connections.insert_stream(client_id, stream)) {
    http::Response response = make_refusal(503, "unavailable", "too many open connections");
    response.headers["retry-after"] = "1";
    co_await connection.refuse_request(std::move(response));
    co_return;
  }
  for (bool is_open = true; is_open;) is_open = co_await connection.serve_request();
  co_await connection.drain_guarded_body();
  stream->close();
  server->connections.erase_stream(client_id, stream);
}

class HttpServer final : public platform::Listener {
 public:
  HttpServer(std::shared_ptr<HttpServerState> state, std::unique_ptr<Listener> listener)
      : state_(std::move(state)), listener_(std::move(listener)) {}

  ~HttpServer() override {
    state_->is_stopped = true;
    state_->connections.close_streams();
  }

  [[nodiscard]] SocketAddress get_address() const override { return listener_->get_address(); }

 private:
  std::shared_ptr<HttpServerState> state_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace

Result<std::unique_ptr<platform::Listener>> start_http_server(platform::EventLoop& loop,
                                                              const HttpServerOptions& options,
                                                              http::Handler handler) {
  const auto state =
      std::make_shared<HttpServerState>(HttpServerState{loop, options, std::move(handler)});
  auto listener = platform::listen_tcp(loop, options.address, options.tls,
                                       std::bind_front(serve_http_stream, state));
  if (listener) *listener = std::make_unique<HttpServer>(state, std::move(*listener));
  return listener;
}

}  // namespace cuckoo::platform
