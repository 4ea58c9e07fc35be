#include "platform/http_client.h"

#include <fmt/format.h>

#include <deque>

#include "platform/http_codec.h"
#include "platform/tcp.h"

namespace cuckoo::platform {
namespace {

/// Shorter than the server's, so that a request is not sent as the server closes the connection.
constexpr Duration kIdleTimeout = 20s;
constexpr size_t kMaxIdleStreamsPerOrigin = 256;
constexpr uint64_t kMaxBufferedBodyBytes = 1 << 30;

struct ConnectionPool {
  Scheduler& scheduler;
  std::shared_ptr<Connector> connector;
  /// Null until the first https request if it trusts the system's authorities, which are slow to
  /// load.
  TlsContext tls;
  /// By origin, the most recently used last.
  std::map<std::string, std::deque<StreamPointer>> idle_streams;
};

/// One request and its response.
class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(std::shared_ptr<ConnectionPool> pool, std::string origin)
      : pool_(std::move(pool)), origin_(std::move(origin)) {}

  /// Returns the response without its body.
  Future<Result<http::Response>> send_request(http::Request request, Time deadline,
                                              uint64_t max_body_bytes) {
    const Result<http::Origin> origin = http::parse_base_url(origin_);
    if (!origin) co_return origin.error();
    request.headers.emplace("host", origin->address);
    if (request.method != "GET" || !request.body.empty()) {
      request.headers["content-length"] = std::to_string(request.body.size());
    }
    const Result<std::string> header = format_http_header(
        fmt::format("{} {}{} HTTP/1.1", request.method, origin->path_prefix, request.target),
        request.headers);
    if (!header) co_return header.error();
    const Result<StreamPointer> stream = co_await acquire_stream(*origin, deadline);
    if (!stream) co_return stream.error();

    stream_ = *stream;
    stream_->set_deadline(deadline);
    using enum HttpParser::Kind;
    const HttpParser::Kind kind = request.method == "HEAD" ? kResponseToHead : kResponse;
    Status status = co_await stream_->write_all(*header + request.body);
    HttpParser::Message& message = parser_.get_message();
    // Any number of interim responses, with a status of 1xx, can precede the final one.
    do {
      parser_.start_message(kind, max_body_bytes);
      while (status && !message.has_headers) status = co_await parser_.read_input(*stream_);
    } while (status && message.status / 100 == 1);
    if (!status) co_return describe_failure(status);
    co_return http::Response{.status = message.status, .headers = std::move(message.headers)};
  }

  Future<Result<std::string>> read_body_part(Time deadline) {
    const auto self = shared_from_this();
    HttpParser::Message& message = parser_.get_message();
    while (message.body.empty() && !message.is_complete) {
      stream_->set_deadline(deadline);
      const Status status = co_await parser_.read_input(*stream_);
      if (!status) co_return describe_failure(status);
    }
    pause_reading();
    co_return std::exchange(message.body, {});
  }

  /// Stops the timeout, and returns the stream to the pool if the response is complete.
  void pause_reading() {
    if (!stream_) return;
    stream_->set_deadline(Time::max());
    if (!parser_.get_message().is_complete || !parser_.get_message().keeps_alive) return;
    stream_->set_deadline(pool_->scheduler.now() + kIdleTimeout);
    std::deque<StreamPointer>& streams = pool_->idle_streams[origin_];
    streams.push_back(std::exchange(stream_, nullptr));
    if (streams.size() > kMaxIdleStreamsPerOrigin) streams.pop_front();
  }

  void close() {
    if (stream_) stream_->close();
  }

 private:
  Future<Result<StreamPointer>> acquire_stream(const http::Origin& origin, Time deadline) {
    for (std::deque<StreamPointer>& streams = pool_->idle_streams[origin_]; !streams.empty();) {
      const StreamPointer stream = std::move(streams.back());
      streams.pop_back();
      if (stream->is_reusable()) return make_ready_future<Result<StreamPointer>>(stream);
    }
    if (origin.uses_tls && !pool_->tls) pool_->tls = *create_client_tls_context({});
    return pool_->connector->connect(origin.address, origin.uses_tls ? pool_->tls : nullptr,
                                     deadline);
  }

  [[nodiscard]] Error describe_failure(const Status& status) const {
    return {ErrorCode::kUnknownOutcome,
            fmt::format("no complete response from {}: {}", origin_, status.error().message)};
  }

  std::shared_ptr<ConnectionPool> pool_;
  std::string origin_;
  StreamPointer stream_;
  HttpParser parser_;
};

class HttpClient final : public http::Client {
 public:
  explicit HttpClient(ConnectionPool pool)
      : pool_(std::make_shared<ConnectionPool>(std::move(pool))) {}

  Future<Result<http::Response>> send_request(std::string origin, http::Request request,
                                              Duration timeout) override {
    const Time deadline = pool_->scheduler.now() + timeout;
    const auto exchange = std::make_shared<Exchange>(pool_, std::move(origin));
    Result<http::Response> response =
        co_await exchange->send_request(std::move(request), deadline, kMaxBufferedBodyBytes);
    while (response) {
      const Result<std::string> part = co_await exchange->read_body_part(deadline);
      if (!part) co_return part.error();
      if (part->empty()) break;
      response->body += *part;
    }
    co_return response;
  }

  Future<Result<http::Response>> open_stream(std::string origin, http::Request request,
                                             Duration timeout, Duration read_timeout) override {
    const Scheduler& scheduler = pool_->scheduler;
    const auto exchange = std::make_shared<Exchange>(pool_, std::move(origin));
    Result<http::Response> response =
        co_await exchange->send_request(std::move(request), scheduler.now() + timeout, UINT64_MAX);
    if (response) {
      exchange->pause_reading();
      // A pending read keeps the exchange alive, so the reader's end must close the stream.
      const std::shared_ptr<Exchange> handle(exchange.get(),
                                             [exchange](Exchange*) { exchange->close(); });
      response->body_reader = [handle, &scheduler, read_timeout] {
        return handle->read_body_part(scheduler.now() + read_timeout);
      };
    }
    co_return response;
  }

 private:
  std::shared_ptr<ConnectionPool> pool_;
};

}  // namespace

std::unique_ptr<http::Client> create_http_client(Scheduler& scheduler,
                                                 std::shared_ptr<Connector> connector,
                                                 TlsContext tls) {
  return std::make_unique<HttpClient>(
      ConnectionPool{scheduler, std::move(connector), std::move(tls)});
}

Result<std::unique_ptr<http::Client>> create_http_client(EventLoop& loop,
                                                         const std::string& ca_file) {
  const Result<TlsContext> tls =
      ca_file.empty() ? TlsContext() : create_client_tls_context({.ca_file = ca_file});
  if (!tls) return tls.error();
  return create_http_client(loop, create_tcp_connector(loop), *tls);
}

}  // namespace cuckoo::platform
